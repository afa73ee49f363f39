#include "payout/payout_name.hpp"

#include <locale>
#include <set>

#include "crypto/hash.hpp"

namespace proofledger {
namespace {

constexpr HashDomain name_domain("proofledger payout name");
/// The time to hash all edits of a name is quadratic in its size.
constexpr size_t edited_name_size_max = 256;
constexpr size_t year_digit_count = 4;
constexpr std::string_view digits = "0123456789";

/// Returns true if two normalized names first differ in a number that has grown or was appended, or in a last letter
/// that is the next of the alphabet. 2072 does not follow 2027, nor 011 01.
bool is_later_in_sequence(std::string_view name, std::string_view earlier_name) {
  const size_t common_size = std::ranges::mismatch(name, earlier_name).in1 - name.begin();
  if (name.size() == earlier_name.size() && common_size + 1 == name.size() && name.back() == earlier_name.back() + 1)
    return true;
  // The only consecutive months whose English abbreviations differ in one letter. Also covers juni and junio.
  if (name.substr(0, common_size + 1).ends_with("jul") && earlier_name.substr(0, common_size + 1).ends_with("jun"))
    return true;
  const size_t number_offset = name.substr(0, common_size).find_last_not_of(digits) + 1;
  const auto split_number = [&](std::string_view text) {
    const size_t end_offset = std::min(text.find_first_not_of(digits, number_offset), text.size());
    return std::pair(std::string(text.substr(number_offset, end_offset - number_offset)), text.substr(end_offset));
  };
  const auto [number, suffix] = split_number(name);
  const auto [earlier_number, earlier_suffix] = split_number(earlier_name);
  if (number == earlier_number) return earlier_suffix.empty() && suffix.starts_with('-');
  if (earlier_number.empty()) return suffix.empty() && earlier_suffix.empty();
  const bool may_be_year = earlier_number.size() == year_digit_count && earlier_number.starts_with("20");
  if (number.size() != earlier_number.size())
    return number.size() == earlier_number.size() + 1 && !number.starts_with('0') && !may_be_year;
  return number > earlier_number && (!may_be_year || std::stoi(number) - std::stoi(earlier_number) < 10);
}

/// Returns the offset of each UTF-8 character, and then the size of `text`.
std::vector<size_t> list_character_offsets(const std::string& text) {
  std::vector<size_t> offsets;
  for (size_t offset = 0; offset <= text.size(); ++offset) {
    if ((static_cast<uint8_t>(text[offset]) & 0xC0U) != 0x80U) offsets.push_back(offset);
  }
  return offsets;
}

/// Inserts and substitutes printable ASCII and the characters of `name`.
std::vector<std::string> list_single_edits(const std::string& name) {
  const std::vector<size_t> offsets = list_character_offsets(name);
  const size_t character_count = offsets.size() - 1;
  const auto get_character = [&](size_t index) {
    return name.substr(offsets[index], offsets[index + 1] - offsets[index]);
  };
  std::set<std::string> replacements{""};
  for (char character = ' '; character <= '~'; ++character) replacements.emplace(1, character);
  for (size_t index = 0; index < character_count; ++index) replacements.insert(get_character(index));

  std::vector<std::string> edits;
  const auto add_edit = [&](size_t first_index, size_t end_index, const std::string& replacement) {
    edits.push_back(name.substr(0, offsets[first_index]) + replacement + name.substr(offsets[end_index]));
  };
  for (size_t index = 0; index <= character_count; ++index) {
    for (const std::string& replacement : replacements) {
      add_edit(index, index, replacement);
      if (index < character_count) add_edit(index, index + 1, replacement);
    }
    if (index + 1 < character_count) add_edit(index, index + 2, get_character(index + 1) + get_character(index));
  }
  return edits;
}

}  // namespace

std::string normalize_payout_name(const std::string& name) {
  const std::locale& locale = std::locale::classic();
  std::string normalized;
  bool follows_separator = false;
  for (const char character : name) {
    const bool is_separator = std::string_view(" \t\r\n-_./").find(character) != std::string_view::npos;
    if (std::exchange(follows_separator, is_separator) && std::isdigit(character, locale) && !normalized.empty() &&
        std::isdigit(normalized.back(), locale)) {
      normalized += '-';
    }
    if (!is_separator) normalized += std::tolower(character, locale);
  }
  return normalized.empty() ? name : normalized;
}

PayoutKey compute_name_key(const std::string& name) {
  PayoutKey key;
  std::copy_n(hash_values(name_domain, name).bytes.begin(), key.bytes.size(), key.bytes.begin());
  return key;
}

std::map<PayoutKey, std::string> list_similar_names(const std::string& name) {
  std::map<PayoutKey, std::string> names;
  if (name.size() > edited_name_size_max) return names;
  const std::string normalized_name = normalize_payout_name(name);
  for (const std::string& edit : list_single_edits(name)) {
    const std::string normalized_edit = normalize_payout_name(edit);
    if (is_later_in_sequence(normalized_name, normalized_edit)) continue;
    names.try_emplace(compute_name_key(normalized_edit), normalized_edit);
    // Entries of earlier versions have the hash of the name as it was typed.
    names.try_emplace(compute_name_key(edit), edit);
  }
  return names;
}

}  // namespace proofledger
