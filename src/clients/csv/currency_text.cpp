#include "csv/currency_text.hpp"

#include <algorithm>
#include <array>
#include <boost/locale/utf.hpp>
#include <map>

#include "csv/column_name.hpp"
#include "csv/csv_reader.hpp"

namespace proofledger {
namespace {

/// The values have the form of CurrencyMention::codes.
using CodeTable = std::map<std::string_view, std::string_view>;

constexpr std::string_view dollar_codes = "USD AUD CAD HKD NZD SGD TWD";
constexpr std::string_view homonym_codes = "ALL BAM BOB COP CUP GEL MAD MOP PEN RON RUB SOS TOP TRY";
constexpr size_t mention_size_max = 24;

const CodeTable& get_symbols() {
  static const CodeTable symbols{{"$", "USD AUD CAD CLP COP HKD MXN NZD SGD ARS TWD"},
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
  return symbols;
}

/// The keys are singular and in upper case, without spaces.
const CodeTable& get_names() {
  static const CodeTable names{{"DOLLAR", dollar_codes},
                               {"USDOLLAR", "USD"},
                               {"UNITEDSTATESDOLLAR", "USD"},
                               {"AMERICANDOLLAR", "USD"},
                               {"AUSTRALIANDOLLAR", "AUD"},
                               {"CANADIANDOLLAR", "CAD"},
                               {"HONGKONGDOLLAR", "HKD"},
                               {"NEWZEALANDDOLLAR", "NZD"},
                               {"SINGAPOREDOLLAR", "SGD"},
                               {"CAYMANISLANDSDOLLAR", "KYD"},
                               {"SOLOMONISLANDSDOLLAR", "SBD"},
                               {"FALKLANDISLANDSPOUND", "FKP"},
                               {"SARAND", "ZAR"},
                               {"SOUTHAFRICARAND", "ZAR"},
                               {"EURO", "EUR"},
                               {"POUND", "GBP EGP"},
                               {"STERLING", "GBP"},
                               {"YEN", "JPY"},
                               {"YUAN", "CNY"},
                               {"RENMINBI", "CNY"},
                               {"RMB", "CNY"},
                               {"PESO", "PHP MXN ARS CLP COP DOP UYU"},
                               {"RUPEE", "INR PKR LKR NPR MUR"},
                               {"RUPIAH", "IDR"},
                               {"FRANC", "CHF XAF XOF"},
                               {"NAIRA", "NGN"},
                               {"BAHT", "THB"},
                               {"RINGGIT", "MYR"},
                               {"REAIS", "BRL"},
                               {"RUBLE", "RUB"},
                               {"LIRA", "TRY"},
                               {"WON", "KRW"},
                               {"DONG", "VND"},
                               {"RAND", "ZAR"},
                               {"ZLOTY", "PLN"},
                               {"TAKA", "BDT"},
                               {"DIRHAM", "AED MAD"},
                               {"RIYAL", "SAR QAR"},
                               {"DINAR", "KWD BHD JOD IQD TND DZD RSD"},
                               {"SHILLING", "KES TZS UGX"}};
  return names;
}

/// Maps the word before a currency's name to the currencies of that country.
const CodeTable& get_qualifiers() {
  static const CodeTable qualifiers{
      {"AFRICAN", "ZAR"},     {"ALGERIAN", "DZD"},   {"AMERICAN", "USD"},     {"ARGENTINE", "ARS"},
      {"AU", "AUD"},          {"AUSTRALIAN", "AUD"}, {"BAHRAINI", "BHD"},     {"BANGLADESH", "BDT"},
      {"BANGLADESHI", "BDT"}, {"BRAZILIAN", "BRL"},  {"BRITAIN", "GBP"},      {"BRITISH", "GBP"},
      {"BURUNDI", "BIF"},     {"BURUNDIAN", "BIF"},  {"CA", "CAD"},           {"CANADIAN", "CAD"},
      {"CARIBBEAN", "XCD"},   {"CFA", "XAF XOF"},    {"CFP", "XPF"},          {"CHILEAN", "CLP"},
      {"CHINA", "CNY"},       {"CHINESE", "CNY"},    {"COLOMBIAN", "COP"},    {"COMORIAN", "KMF"},
      {"CONGOLESE", "CDF"},   {"DJIBOUTI", "DJF"},   {"DJIBOUTIAN", "DJF"},   {"DOMINICAN", "DOP"},
      {"EGYPT", "EGP"},       {"EGYPTIAN", "EGP"},   {"GB", "GBP"},           {"GIBRALTAR", "GIP"},
      {"GUINEA", "GNF"},      {"GUINEAN", "GNF"},    {"HK", "HKD"},           {"INDIAN", "INR"},
      {"INDONESIAN", "IDR"},  {"IRAQI", "IQD"},      {"JAMAICAN", "JMD"},     {"JAPAN", "JPY"},
      {"JAPANESE", "JPY"},    {"JORDANIAN", "JOD"},  {"KENYAN", "KES"},       {"KINGDOM", "GBP"},
      {"KONG", "HKD"},        {"KOREA", "KRW"},      {"KOREAN", "KRW"},       {"KUWAITI", "KWD"},
      {"LANKA", "LKR"},       {"LANKAN", "LKR"},     {"LEBANESE", "LBP"},     {"LEBANON", "LBP"},
      {"MALAYSIAN", "MYR"},   {"MAURITIAN", "MUR"},  {"MEXICAN", "MXN"},      {"MOROCCAN", "MAD"},
      {"NEPALESE", "NPR"},    {"NIGERIAN", "NGN"},   {"NT", "TWD"},           {"NZ", "NZD"},
      {"PAKISTANI", "PKR"},   {"PHILIPPINE", "PHP"}, {"POLISH", "PLN"},       {"POUND", "GBP"},
      {"POUNDS", "GBP"},      {"QATARI", "QAR"},     {"RENMINBI", "CNY"},     {"RUSSIAN", "RUB"},
      {"RWANDA", "RWF"},      {"RWANDAN", "RWF"},    {"SAUDI", "SAR"},        {"SERBIAN", "RSD"},
      {"SG", "SGD"},          {"SINGAPORE", "SGD"},  {"SUDANESE", "SDG SSP"}, {"SWISS", "CHF"},
      {"SWITZERLAND", "CHF"}, {"SYRIA", "SYP"},      {"SYRIAN", "SYP"},       {"TAIWAN", "TWD"},
      {"TANZANIAN", "TZS"},   {"THAI", "THB"},       {"TOBAGO", "TTD"},       {"TUNISIAN", "TND"},
      {"TURKEY", "TRY"},      {"TURKISH", "TRY"},    {"UAE", "AED"},          {"UGANDAN", "UGX"},
      {"UK", "GBP"},          {"URUGUAYAN", "UYU"},  {"US", "USD"},           {"VIETNAM", "VND"},
      {"VIETNAMESE", "VND"},  {"YUAN", "CNY"},       {"ZEALAND", "NZD"}};
  return qualifiers;
}

std::string convert_to_upper_case(std::string_view text) {
  std::string result(text);
  for (char& byte : result) byte = byte >= 'a' && byte <= 'z' ? static_cast<char>(byte - 'a' + 'A') : byte;
  return result;
}

/// Returns the size of the symbol that `text` starts with, or 0. Up to three letters before a dollar sign belong to it.
size_t measure_symbol(std::string_view text) {
  const size_t prefix_size = text.substr(0, 4).find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ");
  if (prefix_size != std::string_view::npos && text[prefix_size] == '$') return prefix_size + 1;
  const char* cursor = text.begin();
  const uint32_t code = boost::locale::utf::utf_traits<char>::decode(cursor, text.end());
  constexpr std::array<uint32_t, 13> scattered_symbols{U'¢',   U'£',   U'¥',  0x58F, 0x60B, U'৳', U'฿',
                                                       0x17DB, 0xFDFC, U'￠', U'￡', U'￥', U'￦'};
  const bool is_symbol = (code >= 0x20A0 && code <= 0x20CF) || std::ranges::count(scattered_symbols, code) != 0;
  return is_symbol ? cursor - text.begin() : 0;
}

CurrencyMention look_up_symbol(std::string_view symbol) {
  if (is_currency_code(symbol.substr(0, 3))) return {std::string(symbol.substr(0, 3))};
  const auto entry = get_symbols().find(symbol);
  return {std::string(entry == get_symbols().end() ? "" : entry->second)};
}

/// Moves the symbols of `text` to `symbols`, and returns the rest.
std::string extract_symbols(std::string_view text, std::vector<CurrencyMention>& symbols) {
  std::string rest;
  while (!text.empty()) {
    const size_t size = measure_symbol(text);
    if (size != 0) symbols.push_back(look_up_symbol(text.substr(0, size)));
    const auto is_letter = [](uint8_t byte) { return byte < 0x80 && std::isalpha(byte) != 0; };
    const size_t word_size = std::max<size_t>(std::ranges::find_if_not(text, is_letter) - text.begin(), 1);
    rest += size != 0 ? " " : text.substr(0, word_size);
    text.remove_prefix(size != 0 ? size : word_size);
  }
  return rest;
}

std::optional<CurrencyMention> look_up_name(std::string name) {
  std::erase_if(name, [](char byte) { return byte == ' ' || byte == '.'; });
  if (!get_names().contains(name) && name.ends_with('S')) name.pop_back();
  const auto entry = get_names().find(name);
  if (entry == get_names().end()) return std::nullopt;
  return CurrencyMention{std::string(entry->second), true};
}

/// Reads "NZ" or "CAD" before "DOLLARS". Returns nothing unless both upper-case words are known.
std::optional<CurrencyMention> look_up_qualified_name(const std::string& qualifier, const std::string& name) {
  const std::optional<CurrencyMention> mention = look_up_name(name);
  if (!mention) return std::nullopt;
  if (is_currency_code(qualifier) && qualifier != "ALL" && qualifier != "BOB" && qualifier != "RON")
    return CurrencyMention{qualifier};
  const auto entry = get_qualifiers().find(qualifier);
  if (entry == get_qualifiers().end()) return std::nullopt;
  // The South African rand shares its qualifier with the West and Central African francs.
  return CurrencyMention{qualifier == "AFRICAN" && name.starts_with("FRANC") ? "XAF XOF" : std::string(entry->second),
                         true};
}

/// Returns true if the upper-case `word` before a currency's name does not select a country.
bool is_neutral_qualifier(const std::string& word) {
  static const std::vector<std::string> neutral_words = split_words(
      "ACTUAL ALL AMOUNT AMOUNTS BONUS CURRENT DECIMAL EXACT FULL GROSS IN NEAREST NET NOMINAL OF ROUNDED TAX TOTAL "
      "WHOLE");
  return std::isdigit(static_cast<uint8_t>(word.front())) != 0 || std::ranges::count(neutral_words, word) != 0;
}

/// A name with an unknown qualifier matches no currency, because it may be that of any country.
std::optional<CurrencyMention> parse_qualified_name(std::string_view upper_case_text) {
  constexpr std::array<std::string_view, 10> surnames{"DONG",     "FRANC", "LIRA", "POUND", "RAND",
                                                      "STERLING", "TAKA",  "WON",  "YEN",   "YUAN"};
  const std::vector<std::string> words = split_words(upper_case_text);
  if (words.size() < 2) return std::nullopt;
  const std::string& qualifier = words[words.size() - 2];
  if (auto mention = look_up_qualified_name(qualifier, words.back())) return mention;
  std::optional<CurrencyMention> mention = look_up_name(words.back());
  if (!mention || words.size() > 2) return std::nullopt;
  if (is_neutral_qualifier(qualifier)) return mention;
  if (std::ranges::count(surnames, words.back()) != 0) return std::nullopt;
  return CurrencyMention{"", true};
}

/// Returns the currency that the first one to three of `words` name.
std::optional<CurrencyMention> parse_leading_mention(std::span<const std::string> words) {
  for (size_t word_count = std::min<size_t>(words.size(), 3); word_count > 0; --word_count) {
    if (auto mention = parse_currency_mention(fmt::to_string(fmt::join(words.first(word_count), " ")))) return mention;
  }
  return std::nullopt;
}

}  // namespace

bool is_currency_code(std::string_view text) {
  static const std::vector<std::string> sorted_codes = split_words(
      "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP BYN BZD CAD CDF CHF "
      "CLF CLP "
      "CNY COP CRC CUC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HRK "
      "HTG "
      "HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL "
      "MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR "
      "RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SLL SOS SRD SSP STN SVC SYP SZL THB TJS TMT TND TOP TRY TTD TWD "
      "TZS "
      "UAH UGX USD UYU UZS VED VES VND VUV WST XAF XAG XAU XCD XCG XDR XOF XPF YER ZAR ZMW ZWG ZWL");
  return text.size() == 3 && std::ranges::binary_search(sorted_codes, text, std::less<>());
}

bool is_code_or_symbol(std::string_view text, std::string_view code) {
  return convert_to_upper_case(text) == code ||
         (!text.empty() && measure_symbol(text) == text.size() && look_up_symbol(text).includes_currency(code));
}

std::optional<CurrencyMention> parse_currency_mention(std::string_view text) {
  if (text.empty() || text.size() > mention_size_max) return std::nullopt;
  if (measure_symbol(text) == text.size()) return look_up_symbol(text);
  const std::string upper_case_text = convert_to_upper_case(text);
  if (is_currency_code(upper_case_text)) {
    const bool is_homonym = homonym_codes.find(upper_case_text) != std::string_view::npos;
    if (is_homonym && text != upper_case_text) return std::nullopt;
    return CurrencyMention{upper_case_text, is_homonym};
  }
  if (auto mention = look_up_name(upper_case_text)) return mention;
  return text.find(' ') == std::string_view::npos ? std::nullopt : parse_qualified_name(upper_case_text);
}

std::optional<CurrencyMention> parse_introduced_name(std::span<const std::string> words) {
  for (size_t index = 1; index < std::min<size_t>(words.size(), 3); ++index) {
    if (const auto mention = look_up_name(convert_to_upper_case(words[index])))
      return is_neutral_qualifier(convert_to_upper_case(words[index - 1])) ? *mention : CurrencyMention{"", true};
  }
  return std::nullopt;
}

std::vector<CurrencyMention> list_currency_symbols(std::string_view text) {
  std::vector<CurrencyMention> symbols;
  extract_symbols(text, symbols);
  return symbols;
}

std::string remove_currency_symbols(std::string_view text) {
  std::vector<CurrencyMention> symbols;
  return extract_symbols(text, symbols);
}

std::vector<CurrencyMention> list_title_currencies(std::string_view title) {
  constexpr std::array<std::string_view, 6> introductions{"IN", "CURRENCY", "CCY", "AMOUNT", "AMOUNTS", "UNIT"};
  std::vector<CurrencyMention> mentions;
  const std::vector<std::string> words = split_words(extract_symbols(title, mentions));
  for (size_t index = 0; index < words.size(); ++index) {
    const std::string& word = words[index];
    const std::string previous_word = index > 0 ? convert_to_upper_case(words[index - 1]) : "";
    if (words.size() == 1 || std::ranges::count(introductions, previous_word) != 0) {
      const auto remaining_words = std::span(words).subspan(index);
      std::optional<CurrencyMention> mention = parse_leading_mention(remaining_words);
      if (!mention && (previous_word == "IN" || previous_word == "CURRENCY" || previous_word == "CCY"))
        mention = parse_introduced_name(remaining_words);
      if (mention) mentions.push_back(*mention);
    }
    if (is_currency_code(word) && word != "ALL" && word != "BOB" && word != "TOP") mentions.push_back({word});
    if (index == 0) continue;
    if (auto mention = look_up_qualified_name(previous_word, convert_to_upper_case(word)))
      mentions.push_back(std::move(*mention));
  }
  if (const size_t offset = title.rfind('('); offset != std::string_view::npos) {
    const std::string_view rest = title.substr(offset + 1);
    if (const auto mention = parse_currency_mention(rest.substr(0, rest.find(')')))) mentions.push_back(*mention);
  }
  return mentions;
}

Status check_title_currency(std::string_view title, std::string_view code) {
  for (const CurrencyMention& mention : list_title_currencies(title)) {
    if (mention.includes_currency(code)) continue;
    return make_error("currency_mismatch", "the title row {} names {}, but the wallets have {}", quote_field(title),
                      mention.codes.size() == 3 ? "the currency " + mention.codes : "another currency", code);
  }
  return {};
}

Status check_title_scale(std::string_view title) {
  const std::string text = convert_to_upper_case(fmt::format(" {} ", fmt::join(split_words(title), " ")));
  for (const char* unit : {" CENTS ", " CENTAVOS ", " IN PENCE ", " MINOR UNIT", " IN THOUSANDS ", " IN MILLIONS "}) {
    if (text.find(unit) == std::string::npos) continue;
    return make_error("currency_mismatch", "the title row {} names another unit than that of the currency",
                      quote_field(title));
  }
  return {};
}

}  // namespace proofledger
