#include "csv/text_stream.hpp"

#include <iconv.h>

#include <fstream>
#include <optional>
#include <system_error>

#include "base/assert.hpp"
#include "csv/spreadsheet_row.hpp"

namespace proofledger {
namespace {

constexpr size_t block_size = size_t{64} << 10;

class Utf16Decoder {
 public:
  Utf16Decoder() : descriptor_(iconv_open("UTF-8", "UTF-16")) {
    PROOFLEDGER_ASSERT(reinterpret_cast<intptr_t>(descriptor_) != -1, "iconv does not support UTF-16");
  }
  Utf16Decoder(const Utf16Decoder&) = delete;
  Utf16Decoder& operator=(const Utf16Decoder&) = delete;
  ~Utf16Decoder() { iconv_close(descriptor_); }

  /// Replaces `block` by its UTF-8 form. An incomplete last character is kept for the next call.
  bool decode_block(std::string& block) {
    input_ += block;
    block.resize(2 * input_.size());
    char* input = input_.data();
    char* output = block.data();
    size_t input_size = input_.size();
    size_t output_size = block.size();
    const bool is_valid = iconv(descriptor_, &input, &input_size, &output, &output_size) != SIZE_MAX || errno == EINVAL;
    block.resize(block.size() - output_size);
    input_.erase(0, input_.size() - input_size);
    return is_valid;
  }

  bool has_incomplete_character() const { return !input_.empty(); }

 private:
  iconv_t descriptor_;
  std::string input_;
};

}  // namespace

Status stream_text_file(const std::filesystem::path& path, const TextBlockHandler& on_block) {
  std::ifstream file(path, std::ios::binary);
  std::optional<Utf16Decoder> decoder;
  std::string block;
  for (bool is_first = true; file; is_first = false) {
    block.resize(block_size);
    block.resize(file.read(block.data(), block_size).gcount());
    if (file.bad()) break;
    if (is_first && (block.starts_with("\xFF\xFE") || block.starts_with("\xFE\xFF"))) decoder.emplace();
    if (is_first && block.starts_with(utf8_byte_order_mark)) block.erase(0, utf8_byte_order_mark.size());
    if (decoder && (!decoder->decode_block(block) || (file.eof() && decoder->has_incomplete_character()))) {
      return make_error("csv_invalid", "{} has a UTF-16 byte order mark, but is not valid UTF-16", path.string());
    }
    PROOFLEDGER_RETURN_IF_ERROR(on_block(block));
  }
  if (file.eof() && !file.bad()) return {};
  return make_error("file_unreadable", "cannot read {}: {}", path.string(), std::generic_category().message(errno));
}

}  // namespace proofledger
