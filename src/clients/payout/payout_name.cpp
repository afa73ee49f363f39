#include "payout/payout_name.hpp"

#include <unicode/locid.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include <locale>
#include <map>
#include <set>

#include "base/assert.hpp"
#include "crypto/hash.hpp"

namespace proofledger {
namespace {

constexpr HashDomain name_domain("proofledger payout name");
/// Bounds the spellings for each separator and normalization form. Further ones count as new names.
constexpr size_t spelling_count_max = 1024;
/// Set in a numeral grouping if one of its separators may end a word instead of a number.
constexpr unsigned uncertain_grouping_flag = 2048;
/// The largest prime below the flag.
constexpr unsigned grouping_modulus = 2039;
/// The separators that normalize_payout_name() keeps, each with the one that then ends the name.
constexpr std::array<std::pair<std::string_view, std::string_view>, 14> kept_separators{{{":", ""},
                                                                                         {",", ""},
                                                                                         {";", ""},
                                                                                         {"|", ""},
                                                                                         {"\\", ""},
                                                                                         {"\u00A0", ""},
                                                                                         {"\u00B7", ""},
                                                                                         {"\u2010", ""},
                                                                                         {"\u2011", ""},
                                                                                         {"\u2013", ""},
                                                                                         {"\u2014", ""},
                                                                                         {"\u3000", ""},
                                                                                         {"(", ")"},
                                                                                         {"[", "]"}}};

std::string convert_to_utf8(const icu::UnicodeString& text) {
  std::string result;
  return text.toUTF8String(result);
}

std::vector<icu::UnicodeString> split_name(const std::string& name) {
  const icu::UnicodeString text = icu::UnicodeString::fromUTF8(name);
  const icu::UnicodeString separators = u"./:,;|\\·()[]";
  std::vector<icu::UnicodeString> words(1);
  for (int32_t offset = 0; offset < text.length(); ++offset) {
    const char16_t character = text[offset];
    if (separators.indexOf(character) >= 0 ||
        (U_GET_GC_MASK(character) & (U_GC_Z_MASK | U_GC_PD_MASK | U_GC_PC_MASK)) != 0) {
      words.emplace_back();
    } else {
      words.back() += character;
    }
  }
  std::erase_if(words, [](const icu::UnicodeString& word) { return word.isEmpty() != 0; });
  return words;
}

/// Returns `word` as it is, and in lower, upper and title case, without those that differ only in ASCII case.
std::set<std::string> list_cases(const icu::UnicodeString& word, const icu::Normalizer2& normalizer) {
  const icu::Locale& locale = icu::Locale::getRoot();
  const icu::UnicodeString lower_case_word = icu::UnicodeString(word).toLower(locale);
  const icu::UnicodeString title_case_word =
      icu::UnicodeString(lower_case_word, 0, 1).toUpper(locale) + lower_case_word.tempSubString(1);
  std::set<std::string> cases;
  for (const auto& variant : {word, lower_case_word, icu::UnicodeString(word).toUpper(locale), title_case_word}) {
    UErrorCode error = U_ZERO_ERROR;
    cases.insert(normalize_payout_name(convert_to_utf8(normalizer.normalize(variant, error))));
  }
  return cases;
}

/// Returns the concatenations of one of `prefixes` and one of `suffixes`.
std::vector<std::string> append_each(const std::vector<std::string>& prefixes, const std::set<std::string>& suffixes) {
  std::vector<std::string> results;
  for (const std::string& suffix : suffixes) {
    for (const std::string& prefix : prefixes) {
      if (results.size() < spelling_count_max) results.push_back(prefix + suffix);
    }
  }
  return results;
}

bool has_numeric_value(UChar32 character) {
  return u_getIntPropertyValue(character, UCHAR_NUMERIC_TYPE) != U_NT_NONE;
}

/// Returns true if `text` has a letter without case or numeric value, as most CJK characters are.
bool has_caseless_word(const icu::UnicodeString& text) {
  for (int32_t offset = 0; offset < text.length(); offset = text.moveIndex32(offset, 1)) {
    const UChar32 character = text.char32At(offset);
    if (u_charType(character) == U_OTHER_LETTER && !has_numeric_value(character)) return true;
  }
  return false;
}

/// Describes the pairs of consecutive numerals that are not both ASCII, and are both decimal digits or both not.
struct NumeralSeparators {
  /// One bit for each numeral, which is set if it ends a separated pair. Modulo grouping_modulus.
  unsigned residue = 0;
  bool has_pair = false;
  bool has_separator = false;
  bool separates_non_digits = false;
};

NumeralSeparators find_numeral_separators(const std::string& name) {
  NumeralSeparators separators;
  UChar32 previous = 0;
  for (const icu::UnicodeString& word : split_name(name)) {
    for (int32_t offset = 0; offset < word.length(); offset = word.moveIndex32(offset, 1)) {
      const UChar32 character = word.char32At(offset);
      if (has_numeric_value(character)) {
        const bool ends_pair = has_numeric_value(previous) && u_isdigit(previous) == u_isdigit(character) &&
                               std::max(previous, character) >= 0x80;
        const bool follows_separator = ends_pair && offset == 0;
        separators.has_pair |= ends_pair;
        separators.has_separator |= follows_separator;
        separators.separates_non_digits |= follows_separator && u_isdigit(character) == 0;
        separators.residue = (2 * separators.residue + (follows_separator ? 1 : 0)) % grouping_modulus;
      }
      previous = character;
    }
  }
  return separators;
}

/// Returns true if the name of `batch`, the first with its key, may be one with `grouping`.
bool may_have_grouping(const PayoutBatch& batch, uint16_t grouping) {
  return !batch.records_skips || batch.numeral_grouping == grouping ||
         std::max(batch.numeral_grouping, grouping) >= uncertain_grouping_flag;
}

/// Normalization removes the space, so no other name has this key.
PayoutKey compute_grouped_key(const std::string& normalized_name, uint16_t grouping) {
  return compute_name_key(fmt::format("{} \n{}", normalized_name, grouping));
}

// The log has only hashes, and their definition cannot change, or an earlier version would miss a payout. So the other
// spellings of `name` are enumerated.
std::set<PayoutKey> compute_spelling_keys(const std::string& name, uint16_t grouping) {
  UErrorCode error = U_ZERO_ERROR;
  const std::array normalizers{icu::Normalizer2::getNFCInstance(error), icu::Normalizer2::getNFDInstance(error)};
  PROOFLEDGER_ASSERT(U_SUCCESS(error), "ICU has no normalization data: {}", u_errorName(error));
  const std::vector<icu::UnicodeString> words = split_name(name);
  std::set<std::string> spellings;
  for (const icu::Normalizer2* normalizer : normalizers) {
    for (const auto& [separator, closing_separator] : kept_separators) {
      std::vector<std::string> prefixes(words.empty() ? 0 : 1);
      for (const icu::UnicodeString& word : words) {
        if (&word != &words.front()) prefixes = append_each(prefixes, {" ", std::string(separator)});
        prefixes = append_each(prefixes, list_cases(word, *normalizer));
      }
      for (const std::string& spelling : append_each(prefixes, {"", std::string(closing_separator)}))
        spellings.insert(normalize_payout_name(spelling));
    }
  }
  std::set<PayoutKey> keys;
  for (const std::string& spelling : spellings)
    keys.insert({compute_name_key(spelling), compute_grouped_key(spelling, grouping)});
  return keys;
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

uint16_t compute_numeral_grouping(const std::string& name) {
  const NumeralSeparators separators = find_numeral_separators(name);
  if (!separators.has_separator) return 0;
  // In a name with CJK words, a numeral such as the 三 of 张三 may be part of one.
  const bool is_uncertain = separators.separates_non_digits && has_caseless_word(icu::UnicodeString::fromUTF8(name));
  return static_cast<uint16_t>(separators.residue + 1 + (is_uncertain ? uncertain_grouping_flag : 0));
}

PayoutKey compute_name_key(const std::string& name) {
  return truncate_hash<PayoutKey>(hash_values(name_domain, name));
}

PayoutKey resolve_name_key(const PayoutLog& log, const std::string& name) {
  const uint16_t grouping = compute_numeral_grouping(name);
  // By key: whether its first batch may have `grouping`.
  std::map<PayoutKey, bool> is_compatible;
  for (const PayoutBatch& batch : log.batches)
    is_compatible.try_emplace(batch.file.key, may_have_grouping(batch, grouping));
  const auto is_recorded = [&](const PayoutKey& key) { return is_compatible.contains(key) && is_compatible.at(key); };
  const std::string normalized_name = normalize_payout_name(name);
  const PayoutKey normalized_key = compute_name_key(normalized_name);
  const PayoutKey grouped_key = compute_grouped_key(normalized_name, grouping);
  if (log.batches.empty()) return normalized_key;
  for (const PayoutKey& key : {compute_name_key(name), normalized_key, grouped_key}) {
    if (is_recorded(key)) return key;
  }
  std::vector<PayoutKey> recorded_keys;
  std::ranges::copy_if(compute_spelling_keys(name, grouping), std::back_inserter(recorded_keys), is_recorded);
  if (recorded_keys.size() == 1) return recorded_keys.front();
  return is_compatible.contains(normalized_key) ? grouped_key : normalized_key;
}

bool is_name_ambiguous(const PayoutLog& log, const std::string& name) {
  if (!find_numeral_separators(name).has_pair) return false;
  const PayoutKey key = resolve_name_key(log, name);
  // Version 0.1.0 hashed the separators too.
  if (key == compute_name_key(name) && name != normalize_payout_name(name)) return false;
  const auto batch = std::ranges::find(log.batches, key, [](const PayoutBatch& entry) { return entry.file.key; });
  return batch != log.batches.end() &&
         (!batch->records_skips || batch->numeral_grouping != compute_numeral_grouping(name));
}

}  // namespace proofledger
