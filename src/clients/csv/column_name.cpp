#include "csv/column_name.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/join.hpp>

namespace proofledger {
namespace {

/// Bounds the recursion of std::regex.
constexpr size_t name_size_max = 200;

}  // namespace

std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words(1);
  for (const unsigned char byte : text) {
    const bool is_separator = byte < 0x80 && std::isalnum(byte) == 0;
    const bool follows_lower_case =
        !words.back().empty() && std::islower(static_cast<uint8_t>(words.back().back())) != 0;
    if (is_separator || (follows_lower_case && std::isupper(byte) != 0)) words.emplace_back();
    if (!is_separator) words.back() += static_cast<char>(byte);
  }
  std::erase(words, "");
  return words;
}

std::string normalize_column_name(std::string_view name) {
  return boost::to_lower_copy(boost::join(split_words(name.substr(0, name_size_max)), ""), std::locale::classic());
}

}  // namespace proofledger
