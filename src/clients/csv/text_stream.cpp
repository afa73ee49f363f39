#include "csv/text_stream.hpp"

#include <iconv.h>

#include <fstream>
#include <optional>
#include <system_error>

#include "csv/spreadsheet_row.hpp"

namespace proofledger {
namespace {

constexpr size_t block_size = size_t{64} << 10;

class TextDecoder {
 public:
  explicit TextDecoder(const std::string& encoding) : descriptor_(iconv_open("UTF-8", encoding.c_str())) {}
  TextDecoder(const TextDecoder&) = delete;
  TextDecoder& operator=(const TextDecoder&) = delete;
  ~TextDecoder() {
    if (is_supported()) iconv_close(descriptor_);
  }

  bool is_supported() const { return reinterpret_cast<intptr_t>(descriptor_) != -1; }

  /// Replaces `block` by its UTF-8 form. An incomplete last character is kept for the next call.
  bool decode_block(std::string& block) {
    input_ += block;
    block.resize(4 * input_.size());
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

Status stream_text_file(const std::filesystem::path& path, const TextBlockHandler& on_block, std::string encoding) {
  std::ifstream file(path, std::ios::binary);
  std::optional<TextDecoder> decoder;
  std::string block;
  for (bool is_first = true; file; is_first = false) {
    block.resize(block_size);
    block.resize(file.read(block.data(), block_size).gcount());
    if (file.bad()) break;
    if (is_first) {
      if (block.starts_with("\xFF\xFE") || block.starts_with("\xFE\xFF")) encoding = "UTF-16";
      if (block.starts_with(utf8_byte_order_mark)) {
        block.erase(0, utf8_byte_order_mark.size());
      } else if (!encoding.empty() && !decoder.emplace(encoding).is_supported()) {
        return make_error("usage_invalid", "the encoding {:?} is unknown; `iconv --list` prints the names", encoding);
      }
    }
    if (decoder && (!decoder->decode_block(block) || (file.eof() && decoder->has_incomplete_character()))) {
      return make_error("csv_invalid", "{} is not valid {}", path.string(), encoding);
    }
    PROOFLEDGER_RETURN_IF_ERROR(on_block(block));
  }
  if (file.eof() && !file.bad()) return {};
  return make_error("file_unreadable", "cannot read {}: {}", path.string(), std::generic_category().message(errno));
}

}  // namespace proofledger
