#include "csv/unit_vocabulary.hpp"

#include <unicode/locid.h>
#include <unicode/ucurr.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <map>
#include <span>
#include <unordered_map>

#include "base/assert.hpp"
#include "csv/column_name.hpp"

namespace proofledger {
namespace {

using Vocabulary = std::unordered_map<std::string, UnitWord>;

struct Language {
  const char* locale;
  /// True for "dollar canadien", and false for "Canadian dollar".
  bool has_unit_first;
};

constexpr std::array<Language, 8> languages{{{"en", false},
                                             {"de", false},
                                             {"nl", false},
                                             {"fr", true},
                                             {"es", true},
                                             {"pt", true},
                                             {"it", true},
                                             {"pl", true}}};

constexpr std::string_view homonym_codes = "ALL BAM BOB COP CUP GEL MAD MOP PEN RON RUB SOS TOP TRY";
constexpr std::string_view homonyms =
    "balboa bolívar colón córdoba dram franco frank jen jena kina kip lari lei leone lev libra livre livres mark marks "
    "pond pula real sol soles som tala won fils penny sen minor b k m mm mn lac mil mille miles";
/// The words of currencies' and countries' names that identify neither.
constexpr std::string_view generic_words =
    "central east islands new north nouveau nouveaux novo novos nowego nowy nowych nuevo nuevos nuovi nuovo republic "
    "saint south sum sums united west";
constexpr std::string_view fractions =
    "cent centavo centavos centesimi centime centimes cents céntimo céntimos fils gbx groszach groszy hundredths "
    "kobo kopecks minor paisa paise pence pennies penny rappen satang sen subunit subunits thousandths öre øre";
constexpr std::string_view multiples =
    "b billion billions bn crore crores duizend duizenden hundreds k lac lacs lakh lakhs m migliaia mil milhares "
    "milhões milioni miljoen miljoenen mille miles milliarden milliards millier milliers million millionen millions "
    "millones mio mln mm mn mrd tausend tausenden thous thousand thousands ths tsd tys tysiącach 万 亿 億 千 萬";
/// These describe a scale without naming it, as in "last three zeros omitted" and "two implied decimals".
constexpr std::string_view scale_descriptions =
    "ceros divide divided implied multiplied multiply nullen scaled zeri zeroes zeros zéros";
/// Words that are a code after k, m or t.
constexpr std::string_view prefixed_code_homonyms = "kang kern mall mars maud tall tang tern";

const std::vector<std::string>& list_currency_codes() {
  static const std::vector<std::string> sorted_codes = split_words(
      "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP BYN BZD CAD CDF "
      "CHF CLF CLP CNY COP CRC CUC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ "
      "GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR "
      "LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK "
      "PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SLL SOS SRD SSP STN SVC SYP SZL THB TJS "
      "TMT TND TOP TRY TTD TWD TZS UAH UGX USD UYU UZS VED VES VND VUV WST XAF XAG XAU XCD XCG XDR XOF XPF YER ZAR "
      "ZMW ZWG ZWL ");
  return sorted_codes;
}

void add_code(std::string& codes, std::string_view code) {
  if (!is_listed_word(codes, code)) codes.append(codes.empty() ? "" : " ").append(code);
}

/// Returns the case-folded words of `name`, up to a parenthesis and without the generic ones.
std::vector<std::string> split_name(icu::UnicodeString name) {
  std::string text;
  name.foldCase().toUTF8String(text);
  std::vector<std::string> words = split_words(text.substr(0, text.find('(')));
  std::erase_if(words, [](const std::string& word) { return is_listed_word(generic_words, word); });
  return words;
}

void add_country_words(Vocabulary& vocabulary, std::span<const std::string> words, std::string_view code) {
  for (const std::string& word : words) {
    if (word.size() > 3) add_code(vocabulary[word].country_codes, code);
  }
}

void add_unit_word(Vocabulary& vocabulary, const std::string& word, std::string_view code, bool is_homonym) {
  UnitWord& entry = vocabulary[word];
  entry.is_homonym = is_homonym && (entry.kind == UnitKind::none || entry.is_homonym);
  entry.kind = UnitKind::currency;
  add_code(entry.codes, code);
}

void add_currency_names(Vocabulary& vocabulary, const Language& language, const std::string& code) {
  icu::UnicodeString wide_code = icu::UnicodeString::fromUTF8(code);
  // The translations of rarer currencies collide with many words and names.
  const bool is_homonym = &language != &languages.front() && !is_listed_word("CHF EUR GBP INR JPY RUB USD", code);
  for (const char* plural_category : {"one", "many", "other"}) {
    UErrorCode error = U_ZERO_ERROR;
    int32_t size = 0;
    const UChar* name =
        ucurr_getPluralName(wide_code.getTerminatedBuffer(), language.locale, nullptr, plural_category, &size, &error);
    PROOFLEDGER_ASSERT(U_SUCCESS(error), "ICU has no name for {}: {}", code, u_errorName(error));
    std::vector<std::string> words = split_name({name, size});
    if (words.empty()) continue;
    if (language.has_unit_first) std::ranges::reverse(words);
    add_unit_word(vocabulary, words.back(), code, is_homonym);
    add_country_words(vocabulary, std::span(words).first(words.size() - 1), code);
  }
}

/// Returns an empty code if `country` has no currency.
std::string look_up_country_currency(const icu::Locale& country) {
  std::array<UChar, 4> wide_code{};
  UErrorCode error = U_ZERO_ERROR;
  if (ucurr_forLocale(country.getName(), wide_code.data(), wide_code.size(), &error) != 3) return {};
  return {wide_code.begin(), wide_code.begin() + 3};
}

/// Maps each case-folded symbol that the English locale of a country has for its currency to the codes.
std::map<std::string, std::string> load_local_abbreviations() {
  std::map<std::string, std::string> abbreviations;
  for (const char* const* country_code = icu::Locale::getISOCountries(); *country_code != nullptr; ++country_code) {
    const icu::Locale country("en", *country_code);
    const std::string code = look_up_country_currency(country);
    if (code.empty()) continue;
    icu::UnicodeString wide_code = icu::UnicodeString::fromUTF8(code);
    for (const UCurrNameStyle style : {UCURR_SYMBOL_NAME, UCURR_NARROW_SYMBOL_NAME}) {
      UErrorCode error = U_ZERO_ERROR;
      int32_t size = 0;
      const UChar* symbol =
          ucurr_getName(wide_code.getTerminatedBuffer(), country.getName(), style, nullptr, &size, &error);
      PROOFLEDGER_ASSERT(U_SUCCESS(error), "ICU has no symbol for {}: {}", code, u_errorName(error));
      std::string text;
      add_code(abbreviations[icu::UnicodeString(symbol, size).foldCase().toUTF8String(text)], code);
    }
  }
  return abbreviations;
}

void add_country(Vocabulary& vocabulary, const char* country_code) {
  const icu::Locale country("en", country_code);
  const std::string code = look_up_country_currency(country);
  if (code.empty()) return;
  add_code(vocabulary[country_code].country_codes, code);
  for (const Language& language : languages) {
    icu::UnicodeString name;
    add_country_words(vocabulary, split_name(country.getDisplayCountry(language.locale, name)), code);
  }
}

/// The keys are case-folded, except for countries' codes.
Vocabulary load_vocabulary() {
  Vocabulary vocabulary;
  for (const std::string& code : list_currency_codes()) {
    // The names of these are "gold", "rights" and the like.
    if (is_listed_word("CLF VED XAG XAU XDR", code)) continue;
    for (const Language& language : languages) add_currency_names(vocabulary, language, code);
  }
  for (const char* const* country = icu::Locale::getISOCountries(); *country != nullptr; ++country)
    add_country(vocabulary, *country);
  for (const auto& [word, code] : std::map<std::string, std::string>{
           {"UK", "GBP"}, {"britain", "GBP"}, {"great", "GBP"}, {"american", "USD"}, {"usa", "USD"}, {"uae", "AED"}})
    add_code(vocabulary[word].country_codes, code);
  for (const auto& [word, code] : std::multimap<std::string, std::string>{
           {"sterling", "GBP"}, {"stg", "GBP"}, {"quid", "GBP"}, {"renminbi", "CNY"}, {"rmb", "CNY"}, {"cnh", "CNY"},
           {"元", "CNY"},       {"元", "TWD"},  {"円", "JPY"},   {"руб", "RUB"},      {"zł", "PLN"},  {"kč", "CZK"},
           {"nis", "ILS"},      {"kr", "DKK"},  {"kr", "ISK"},   {"kr", "NOK"},       {"kr", "SEK"},  {"rs", "INR"},
           {"rs", "LKR"},       {"rs", "PKR"},  {"rs", "NPR"},   {"rs", "MUR"}})
    add_unit_word(vocabulary, word, code, false);
  for (const std::string& word : split_words(fractions)) vocabulary[word] = {UnitKind::fraction};
  for (const std::string& word : split_words(multiples)) vocabulary[word] = {UnitKind::multiple};
  for (const std::string& word : split_words(scale_descriptions)) vocabulary[word] = {UnitKind::multiple};
  for (const std::string& word : split_words(homonyms)) vocabulary[word].is_homonym = true;
  return vocabulary;
}

/// Returns true for a word such as TEUR or USDm. `word` is in upper case.
bool is_scaled_code(std::string_view word) {
  if (word.size() < 4) return false;
  const std::string_view unprefixed = word.substr(1);
  return (is_currency_code(word.substr(0, 3)) && is_listed_word("K M MM MN BN", word.substr(3))) ||
         (is_listed_word("K M T", word.substr(0, 1)) && (is_currency_code(unprefixed) || unprefixed == "EURO"));
}

}  // namespace

bool is_currency_code(std::string_view text) {
  return text.size() == 3 && std::ranges::binary_search(list_currency_codes(), text, std::less<>());
}

std::string_view look_up_currency_symbol(std::string_view symbol) {
  static const std::map<std::string_view, std::string_view> symbols{
      {"$", "USD AUD CAD CLP COP HKD MXN NZD SGD ARS TWD"},
      {"US$", "USD"},
      {"A$", "AUD"},
      {"AU$", "AUD"},
      {"C$", "CAD NIO"},
      {"CA$", "CAD"},
      {"HK$", "HKD"},
      {"MX$", "MXN"},
      {"NT$", "TWD"},
      {"NZ$", "NZD"},
      {"R$", "BRL"},
      {"S$", "SGD"},
      {"€", "EUR"},
      {"£", "GBP"},
      {"¥", "JPY CNY"},
      {"￥", "JPY CNY"},
      {"₹", "INR"},
      {"₩", "KRW"},
      {"₱", "PHP"},
      {"₦", "NGN"},
      {"₫", "VND"},
      {"₺", "TRY"},
      {"₽", "RUB"},
      {"₴", "UAH"},
      {"₪", "ILS"},
      {"฿", "THB"},
      {"৳", "BDT"},
      {"₵", "GHS"},
      {"₸", "KZT"},
      {"₾", "GEL"},
      {"₡", "CRC"},
      {"₲", "PYG"},
      {"₨", "PKR LKR NPR MUR"}};
  if (is_currency_code(symbol.substr(0, 3))) return symbol.substr(0, 3);
  const auto entry = symbols.find(symbol);
  return entry == symbols.end() ? "" : entry->second;
}

std::string look_up_local_abbreviation(std::string_view word) {
  static const std::map<std::string, std::string> abbreviations = load_local_abbreviations();
  const auto entry = abbreviations.find(fold_case(word));
  return entry == abbreviations.end() ? "" : entry->second;
}

UnitWord look_up_unit_word(std::string_view word) {
  if (is_listed_word("GBp ILa USc ZAc", word)) return {UnitKind::fraction};
  // Longer words are no codes, even with a scale.
  const std::string upper_case_word =
      word.size() <= 5 ? boost::to_upper_copy(std::string(word), std::locale::classic()) : "";
  if (is_currency_code(upper_case_word))
    return {UnitKind::currency, upper_case_word, is_listed_word(homonym_codes, upper_case_word)};
  static const Vocabulary vocabulary = load_vocabulary();
  const std::string folded_word = fold_case(word);
  auto entry = vocabulary.find(folded_word);
  if (entry == vocabulary.end() && word.size() == 2) entry = vocabulary.find(std::string(word));
  if (entry != vocabulary.end()) return entry->second;
  const bool is_multiple = is_scaled_code(upper_case_word) && !is_listed_word(prefixed_code_homonyms, folded_word);
  return {is_multiple ? UnitKind::multiple : UnitKind::none};
}

std::string fold_case(std::string_view text) {
  std::string result(text);
  if (std::ranges::all_of(text, [](uint8_t byte) { return byte < 0x80; })) {
    for (char& byte : result) byte = byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte - 'A' + 'a') : byte;
    return result;
  }
  result.clear();
  return icu::UnicodeString::fromUTF8(text).foldCase().toUTF8String(result);
}

bool is_listed_word(std::string_view list, std::string_view word) {
  for (size_t offset = list.find(word); !word.empty() && offset != std::string_view::npos;
       offset = list.find(word, offset + 1)) {
    const size_t end = offset + word.size();
    if ((offset == 0 || list[offset - 1] == ' ') && (end == list.size() || list[end] == ' ')) return true;
  }
  return false;
}

}  // namespace proofledger
