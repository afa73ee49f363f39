#include "csv/amount_suffix.hpp"

#include <unicode/uchar.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>

#include "csv/currency_text.hpp"

namespace proofledger {
namespace {

constexpr std::u32string_view spaces = U" \u00A0\u202F";
/// Spaces, and the punctuation that may end an amount, as in 250.- and 250/=.
constexpr std::u32string_view terminator_characters = U" \u00A0\u202F.:/=*-\u2010\u2011\u2012\u2013\u2014\u2015\u2212";

bool is_letter(char32_t character) {
  return u_isalpha(static_cast<UChar32>(character)) != 0;
}

bool is_upper_case(char32_t character) {
  return u_isupper(static_cast<UChar32>(character)) != 0;
}

bool is_space(char32_t character) {
  return spaces.find(character) != std::u32string_view::npos;
}

std::u32string decode_text(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char32_t>(text.begin(), text.end());
}

/// Returns true for a separator and then a word, except in an identifier such as "123-b", "123/AB" or "123 INV-5".
bool starts_with_separate_word(std::u32string_view suffix) {
  const std::u32string_view separator(suffix.begin(), std::ranges::find_if(suffix, is_letter));
  const std::u32string_view word(separator.end(), std::find_if(separator.end(), suffix.end(), is_space));
  if (separator.empty() || word.empty() || suffix.find_first_of(U"0123456789%") < separator.size() + word.size())
    return false;
  if (separator == U"/") return !std::ranges::all_of(word, is_upper_case);
  return separator != U"-" && separator != U"_";
}

/// The unit of 12,50 € need not be the sender's. "Ft" and "Fr." are forints and francs.
bool is_unit(std::string_view suffix) {
  return is_unit_name(suffix) || is_currency_abbreviation(suffix) ||
         std::ranges::count(std::array{" Ft", " Fr", " Fr."}, suffix) != 0;
}

/// Returns true if `suffix` is a unit of up to three words and further text, as in " USD per hour" or "€/h".
bool starts_with_unit(std::u32string_view suffix) {
  constexpr std::u32string_view word_delimiters = U" \u00A0\u202F/(+,;:";
  constexpr size_t word_count_max = 3;
  size_t end = 0;
  for (size_t word_count = 0; word_count < word_count_max; ++word_count) {
    end = suffix.find_first_of(word_delimiters, suffix.find_first_not_of(word_delimiters, end));
    if (end == std::u32string_view::npos || end > suffix.find_first_of(U"0123456789")) break;
    if (is_unit(boost::locale::conv::utf_to_utf<char>(std::u32string(suffix.substr(0, end))))) return true;
  }
  return false;
}

/// Returns true for " EUR-Miete", "EUR_2027" and "€2027", but not for "-PHP-1", "cad-4f0" or " $50 vouchers".
bool starts_with_compound_unit(std::u32string_view suffix) {
  if (u_charType(static_cast<UChar32>(suffix.front())) == U_CURRENCY_SYMBOL) return true;
  const std::u32string_view word = suffix.substr(0, suffix.find_first_of(U"_-\u2010\u2011\u2013\u2014"));
  if (word.empty() || word == suffix || word.find_first_of(U"0123456789") != std::u32string_view::npos) return false;
  return (is_space(word.front()) || std::ranges::all_of(word, is_upper_case)) &&
         is_unit_name(boost::locale::conv::utf_to_utf<char>(std::u32string(word)));
}

/// Returns true for " + 19% VAT", " (2 invoices)", " INV-5" and " #1002", but not for " %", " - 200" or " / 2027".
bool starts_with_remark(std::u32string_view suffix) {
  const size_t offset = suffix.find_first_not_of(spaces);
  if (offset == std::u32string_view::npos) return false;
  if (suffix[offset] == U'+' || suffix[offset] == U'(') return true;
  if (offset == 0 || suffix.find_first_of(U"0123456789%") == offset) return false;
  return terminator_characters.find(suffix[offset]) == std::u32string_view::npos ||
         std::ranges::any_of(suffix, is_letter);
}

}  // namespace

bool is_proper_name(std::string_view suffix) {
  const std::u32string text = decode_text(suffix);
  const size_t space_offset = text.find(U' ', 1);
  return text.starts_with(U' ') && space_offset < text.size() - 1 && is_upper_case(text[1]) &&
         is_upper_case(text[space_offset + 1]);
}

SuffixKind classify_suffix(std::string_view suffix, bool follows_group) {
  if (suffix.empty()) return SuffixKind::none;
  const std::u32string text = decode_text(suffix);
  std::u32string marks = text.substr(0, text.find_first_not_of(terminator_characters));
  if (marks == text)
    return suffix.find_first_not_of(".*") == std::string_view::npos ? SuffixKind::ordinal : SuffixKind::unit;
  std::erase_if(marks, is_space);
  const bool has_terminator = marks.size() >= 2 && (marks[0] == U'.' || marks[0] == U'/');
  if ((follows_group && has_terminator) || starts_with_unit(text) || starts_with_compound_unit(text))
    return SuffixKind::unit;
  // A further number before any word is part of the value, as in "1.-15. Jan" or "5 000".
  const bool continues_number =
      text.find_first_of(U"0123456789") < static_cast<size_t>(std::ranges::find_if(text, is_letter) - text.begin());
  if (!continues_number && is_unit(suffix)) return SuffixKind::unit;
  if (follows_group && starts_with_remark(text)) return SuffixKind::words;
  if (continues_number) return SuffixKind::name;
  if (has_terminator) return SuffixKind::ordinal;
  return starts_with_separate_word(text) ? SuffixKind::words : SuffixKind::name;
}

}  // namespace proofledger
