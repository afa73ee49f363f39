#include "payout/unit_check.hpp"

#include <unicode/uchar.h>
#include <unicode/ucurr.h>
#include <unicode/uenum.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

namespace proofledger {

/// A run of letters and currency symbols, or a number with its separators.
struct UnitCheck::Word {
  std::string text;
  std::string folded_text;
  bool is_number = false;
  bool is_capitalized = false;
  bool has_symbol = false;
  bool is_quoted = false;

  /// From 100, with any separators.
  bool is_power_of_ten() const {
    return text.starts_with('1') && text.find_first_not_of("0.,'", 1) == std::string::npos &&
           std::ranges::count(text, '0') >= 2;
  }

  /// Also matches the plural.
  bool is_any_of(std::initializer_list<std::string_view> names) const {
    return std::ranges::any_of(names, [&](std::string_view name) {
      return folded_text == name ||
             (folded_text.ends_with('s') && folded_text.starts_with(name) && folded_text.size() == name.size() + 1);
    });
  }
};

std::vector<UnitCheck::Word> UnitCheck::split_words(std::string_view text, bool splits_camel_case) {
  const icu::UnicodeString characters = icu::UnicodeString::fromUTF8(text).findAndReplace(u"U.S.", u"US ");
  const auto is_symbol = [](UChar32 character) { return u_charType(character) == U_CURRENCY_SYMBOL; };
  // A byte of another encoding has become U+FFFD.
  const auto is_letter = [&](UChar32 character) {
    return u_isalpha(character) != 0 || is_symbol(character) || character == 0xFFFD;
  };
  const auto is_number_part = [](UChar32 character) {
    return u_isdigit(character) != 0 || character == '.' || character == ',' || character == '\'';
  };
  std::vector<Word> words;
  bool is_quoted = false;
  for (int32_t offset = 0; offset < characters.length();) {
    const int32_t start = offset;
    const UChar32 first = characters.char32At(offset);
    Word word{.is_number = u_isdigit(first) != 0, .is_capitalized = u_isupper(first) != 0, .is_quoted = is_quoted};
    for (; offset < characters.length(); offset = characters.moveIndex32(offset, 1)) {
      const UChar32 character = characters.char32At(offset);
      if (!(word.is_number ? is_number_part(character) : is_letter(character))) break;
      // The first letter of "kUSD" is no word.
      if (splits_camel_case && offset > start + 1 && u_isupper(character) != 0 &&
          u_islower(characters.char32At(offset - 1)) != 0)
        break;
      word.has_symbol |= is_symbol(character);
    }
    if (offset == start) {
      is_quoted ^= first == '"';
      offset = characters.moveIndex32(offset, 1);
      continue;
    }
    icu::UnicodeString part(characters, start, offset - start);
    part.toUTF8String(word.text);
    part.foldCase().toUTF8String(word.folded_text);
    words.push_back(std::move(word));
  }
  return words;
}

void UnitCheck::load_currencies() {
  UErrorCode error = U_ZERO_ERROR;
  const icu::LocalUEnumerationPointer currencies(ucurr_openISOCurrencies(UCURR_COMMON | UCURR_NON_DEPRECATED, &error));
  while (const char* code = uenum_next(currencies.getAlias(), nullptr, &error)) {
    codes_.insert(code);
    for (const std::string_view plural_form : {"one", "other"}) {
      int32_t size = 0;
      UBool is_choice_format = 0;
      const UChar* name = ucurr_getPluralName(icu::UnicodeString(code).getTerminatedBuffer(), "en", &is_choice_format,
                                              std::string(plural_form).c_str(), &size, &error);
      std::string text;
      const std::vector<Word> words = split_words(icu::UnicodeString(name, size).toUTF8String(text));
      if (words.empty()) continue;
      if (code == get_currency_code(currency_)) {
        for (const Word& word : words) own_words_.insert(word.folded_text);
        continue;
      }
      // A singular alone, such as "mark" or "real", is more often another word.
      if (words.size() == 1 || plural_form == "other") other_names_.insert(words.back().folded_text);
      if (words.size() > 1) other_names_.insert(words[words.size() - 2].folded_text + ' ' + words.back().folded_text);
    }
  }
  codes_.emplace(get_currency_code(currency_));
}

bool UnitCheck::is_own_currency(const Word& word) const {
  return parser_.names_currency(word.text) || own_words_.contains(word.folded_text);
}

bool UnitCheck::is_other_unit(const Word& word, const Word& previous) const {
  constexpr std::string_view scale_letters = "kKmMT";
  const std::string& text = word.text;
  // "$'000" and "2027 (000)", but not "2 000".
  if (text == "000") return !previous.is_number || previous.text.size() > text.size();
  // "x 1000", "in 1,000 USD" and "1,000s".
  if (word.is_number)
    return previous.folded_text == "x" ? text.starts_with('1')
                                       : word.is_power_of_ten() && previous.is_any_of({"in", "unit"});
  if (text == "s" && previous.is_power_of_ten()) return true;
  if (other_names_.contains(previous.folded_text + ' ' + word.folded_text)) return true;
  if (is_own_currency(word)) return false;
  // Quotation marks enclose the name of a company.
  if (word.has_symbol || codes_.contains(text) || (!word.is_quoted && other_names_.contains(word.folded_text)))
    return true;
  // "kUSD", "USDm" and "USD m".
  const auto is_scale = [&](char letter) { return scale_letters.find(letter) != std::string_view::npos; };
  if (is_scale(text.front()) && (text.size() == 1 ? is_own_currency(previous) : codes_.contains(text.substr(1))))
    return true;
  if (is_scale(text.back()) && codes_.contains(text.substr(0, text.size() - 1))) return true;
  // The CLDR has no names of subunits, and no plurals of scales.
  return word.is_any_of({"cent", "pence", "minor", "thousand", "million"});
}

std::optional<std::string> UnitCheck::find_other_unit(std::string_view text, bool is_column_name) {
  if (text == "amount") return std::nullopt;
  if (codes_.empty()) load_currencies();
  std::vector<Word> words = split_words(text, /*splits_camel_case=*/is_column_name);
  // "amount_eur" and "eur_amount". Elsewhere, a code in lower case is more often a word, such as "top" or "all".
  for (size_t index = 0; is_column_name && index < words.size(); ++index) {
    const std::string code = boost::to_upper_copy(words[index].text, std::locale::classic());
    const bool follows_amount = index != 0 && words[index - 1].is_any_of({"amount"});
    if (codes_.contains(code) &&
        (follows_amount || index + 1 == words.size() || words[index + 1].is_any_of({"amount"})))
      words[index].text = code;
  }
  // "in 1 000 USD".
  for (size_t index = 2; index < words.size(); ++index) {
    if (words[index - 2].is_any_of({"in", "unit"}) && words[index - 1].text == "1" && words[index].text == "000")
      return "1 000";
  }
  const bool describes_amounts =
      std::ranges::any_of(words, [](const Word& word) { return word.is_any_of({"amount"}); });
  const bool names_own_currency = std::ranges::any_of(words, [&](const Word& word) { return is_own_currency(word); });
  const Word no_word;
  const Word* previous = &no_word;
  for (const Word& word : words) {
    // Where a unit stands, any unknown word is one. Only "in March" or "in Berlin" is none.
    const bool is_unit_position = (previous->folded_text == "in" && (describes_amounts || !word.is_capitalized)) ||
                                  (previous->is_any_of({"currency", "ccy"}) && !names_own_currency);
    if (is_other_unit(word, *previous) || (is_unit_position && !word.is_number && !is_own_currency(word)))
      return word.text;
    previous = &word;
  }
  return std::nullopt;
}

}  // namespace proofledger
