#include "cli/result_file.hpp"

#include <utility>

#include "chain/genesis.hpp"
#include "csv/record_parser.hpp"
#include "csv/text_stream.hpp"
#include "files/credentials.hpp"
#include "files/output_file.hpp"
#include "files/text_file.hpp"
#include "payout/payout_results.hpp"

namespace proofledger {

// Only the content decides, since a copy of a key can have any name and mode.
Status check_replaceable_content(const std::filesystem::path& path) {
  std::error_code ignored_error;
  if (std::filesystem::is_regular_file(path, ignored_error)) {
    bool is_first_block = true;
    PROOFLEDGER_RETURN_IF_ERROR(stream_text_file(path, [&](std::string_view block) -> Status {
      if (!std::exchange(is_first_block, false)) return {};
      if (trim_white_space(block).starts_with('{') && read_text_file(path).and_then(parse_genesis_json))
        return make_error("usage_invalid", "the output {} would overwrite a genesis", path.string());
      if (!has_credentials(trim_white_space(block))) return {};
      return make_error("usage_invalid", "the output {} would overwrite a key or a token", path.string());
    }));
  }
  return check_output_access(path);
}

Status check_result_file(const std::filesystem::path& path) {
  PROOFLEDGER_RETURN_IF_ERROR(check_replaceable_content(path));
  if (!is_payout_results_file(path)) return {};
  return make_error("file_exists", "{} has the results of a payout, which its next run needs; name another file",
                    path.string());
}

Status write_result_file(const std::filesystem::path& path, std::string_view content) {
  PROOFLEDGER_RETURN_IF_ERROR(check_result_file(path));
  return write_output_file(path, [&](std::ostream& stream) {
    stream << content;
    return Status();
  });
}

}  // namespace proofledger
