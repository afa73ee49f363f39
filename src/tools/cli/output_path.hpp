#pragma once

#include "cli/result_file.hpp"
#include "cli/wallet_session.hpp"

namespace proofledger {

/// The part of check_output_file() that also applies to the results file of a payout.
inline Status check_output_path(const std::filesystem::path& path,
                                const std::vector<std::filesystem::path>& input_files) {
  std::error_code ignored_error;
  const bool is_input = std::ranges::any_of(input_files, [&](const std::filesystem::path& input_file) {
    return std::filesystem::equivalent(path, input_file, ignored_error);
  });
  if (is_input) return make_error(usage_error_code, "the output {} would overwrite an input", path.string());
  return check_replaceable_content(path);
}

}  // namespace proofledger
