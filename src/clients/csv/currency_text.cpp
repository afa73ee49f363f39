#include "csv/currency_text.hpp"

#include <unicode/unistr.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <regex>
#include <set>

#include "csv/column_name.hpp"
#include "csv/csv_reader.hpp"
#include "csv/text_tokens.hpp"

namespace proofledger {
namespace {

/// A homonym after one of these is a unit.
constexpr std::string_view introducers = "amount amounts ccy currency em en in unit units w währung";
/// These may precede a name that several currencies have. Any other word may be a country that the CLDR lacks.
constexpr std::string_view neutral_words =
    "actual all are bonus current decimal exact full gross nearest net nominal of rounded tax total whole";
constexpr std::string_view amount_labels =
    "amount amounts balances beträge figures importes montants sums valores values";
constexpr std::string_view currency_labels = "ccy currency währung";
constexpr std::string_view prepositions = "em en in";
/// "Paid in RM" states a unit, and "Staff in NY" does not.
constexpr std::string_view payment_words = "betrag importe montant paid payable payment payments valor";
/// These have the form of a currency's abbreviation.
constexpr std::string_view ordinary_short_words =
    "adj apr aug avg base bank cash cr dec dr due est feb fee fees fy jan jul july jun june mar may mtd new nov "
    "oct out paid pay qtd sep sept tip tips vat ytd";
constexpr std::string_view surnames = "dong franc lira pound rand sterling taka won yen yuan";
constexpr int32_t abbreviation_length_max = 4;
constexpr size_t unit_name_size_max = 32;
/// Bounds the recursion of std::regex.
constexpr size_t factor_size_max = 16;

struct Word : TextToken {
  std::string folded_text;
  UnitWord meaning;

  bool is_in(std::string_view list) const { return is_listed_word(list, folded_text); }
  bool is_code() const { return meaning.codes.size() == 3 && boost::iequals(text, meaning.codes); }
};

Word look_up_token(const TextToken& token) {
  Word word{token, fold_case(token.text)};
  if (token.kind == TokenKind::word) word.meaning = look_up_unit_word(token.text);
  if (token.kind == TokenKind::symbol)
    word.meaning = {UnitKind::currency, std::string(look_up_currency_symbol(token.text))};
  return word;
}

std::vector<Word> look_up_words(std::string_view text) {
  std::vector<Word> words;
  std::ranges::transform(split_tokens(text), std::back_inserter(words), look_up_token);
  return words;
}

bool may_be_in_unit_name(const Word& word) {
  return word.kind == TokenKind::number || word.meaning.kind != UnitKind::none || !word.meaning.country_codes.empty() ||
         word.is_in(introducers) || word.is_in(neutral_words) || word.is_in("islands new south sri united");
}

UnitMention make_unknown_mention(const Word& word) {
  return {word.text, UnitKind::currency, look_up_local_abbreviation(word.text), /*is_homonym=*/true};
}

/// Adds what follows "Amounts in" or "Currency:", unless that phrase has a known unit. It is then an unknown one.
void add_unknown_units(std::span<const Word> words, std::vector<UnitMention>& mentions) {
  bool follows_amounts = false;
  for (auto word = words.begin(); words.end() - word >= 2; ++word) {
    follows_amounts = (follows_amounts && !word->starts_phrase) || word->is_in(amount_labels);
    const bool is_declaration =
        (word[1].starts_phrase && word->is_in(currency_labels)) || (follows_amounts && word->is_in(prepositions));
    if (!is_declaration) continue;
    follows_amounts = false;
    const auto end = std::ranges::find_if(word + 2, words.end(), &Word::starts_phrase);
    if (std::all_of(word + 1, end, [](const Word& other) { return other.meaning.kind == UnitKind::none; }))
      mentions.push_back(make_unknown_mention(word[1]));
  }
}

/// Returns true for a short, unknown word with a capital. Lower-case ones, as in "paid in kind", are ordinary.
bool may_be_abbreviation(const Word& word) {
  return word.kind == TokenKind::word && word.meaning.kind == UnitKind::none && word.text != word.folded_text &&
         icu::UnicodeString::fromUTF8(word.text).countChar32() <= abbreviation_length_max && !word.is_in(introducers) &&
         !word.is_in(neutral_words) && !word.is_in(ordinary_short_words);
}

/// Returns true for "Sent", and false for "Rp" and "KSh".
bool is_capitalized_word(const Word& word) {
  return word.text.size() >= 3 &&
         std::ranges::all_of(word.text.substr(1), [](uint8_t byte) { return std::islower(byte) != 0; });
}

/// Adds each abbreviation that ends a phrase, in the position of a unit. An unknown one needs a declaration or a unit
/// label. One of a known currency may also follow "in", or be a phrase of its own.
void add_abbreviations(std::span<const Word> words, bool is_unit_label, std::vector<UnitMention>& mentions) {
  const Word boundary;
  const bool has_known_unit = !mentions.empty();
  for (size_t index = 0; index < words.size(); ++index) {
    const Word& word = words[index];
    if ((index + 1 < words.size() && !words[index + 1].starts_phrase) || !may_be_abbreviation(word)) continue;
    const Word& previous = index >= 1 ? words[index - 1] : boundary;
    const Word& second_previous = index >= 2 ? words[index - 2] : boundary;
    const bool follows_preposition = previous.is_in(prepositions);
    const bool is_declared =
        previous.is_in(currency_labels) || (previous.is_in("unit") && previous.starts_phrase && word.starts_phrase) ||
        (previous.is_in("code") && second_previous.is_in(currency_labels)) ||
        (follows_preposition && (second_previous.is_in(payment_words) || second_previous.is_in(amount_labels)));
    const bool is_label_suffix = is_unit_label && index >= 1 && !has_known_unit &&
                                 (word.starts_phrase || follows_preposition || previous.is_in(amount_labels));
    UnitMention mention = make_unknown_mention(word);
    // AR and VT are more often US states than the ariary and the vatu.
    const bool is_known = word.text.size() >= 2 && !mention.codes.empty() && !word.is_in("ar vt");
    if (mention.codes.empty()) mention.codes = word.meaning.country_codes;
    if (((is_declared || is_label_suffix) && !is_capitalized_word(word)) ||
        (is_known && (is_unit_label || follows_preposition || word.starts_phrase)))
      mentions.push_back(std::move(mention));
  }
}

bool share_currency(std::string_view left_codes, std::string_view right_codes) {
  return std::ranges::any_of(split_words(left_codes),
                             [&](const std::string& code) { return is_listed_word(right_codes, code); });
}

/// Returns true for the 000 of "$'000", and for the power of ten in "x 1,000", "1/100" and "1000s".
bool is_factor(const Word& previous, const Word& number, const Word& next) {
  static const std::regex zeros("000([^0-9]*000)*");
  static const std::regex power_of_ten("1[^0-9]*00([^0-9]*0)*");
  if (number.text.size() > factor_size_max) return false;
  return std::regex_match(number.text, zeros) ||
         (std::regex_match(number.text, power_of_ten) &&
          (previous.is_in("1 em en in per unit units x") || next.is_in("s er")));
}

/// Returns true if the homonym `word` stands where a unit does.
bool has_unit_position(const Word& previous, const Word& word, const Word& next, bool is_unit_label) {
  const bool is_introduced = is_unit_label || previous.is_in(introducers);
  if (word.is_code() && word.text != word.meaning.codes) return is_introduced && next.starts_phrase;
  if (is_introduced || (word.starts_phrase && next.starts_phrase) || (word.is_code() && !word.is_in("all bob top")))
    return true;
  return std::ranges::any_of(std::array{&previous, &next}, [&](const Word* neighbour) {
    if (word.meaning.kind == UnitKind::currency)
      return share_currency(neighbour->meaning.country_codes, word.meaning.codes);
    return (neighbour->meaning.kind == UnitKind::currency && !neighbour->meaning.is_homonym) ||
           neighbour->is_in("unit units");
  });
}

/// Adds the words that may narrow `name`, which several currencies have, to one of them.
void add_qualifiers(std::span<const Word> words, const Word& previous, const Word& name,
                    std::vector<UnitMention>& mentions) {
  const auto is_qualifier = [&](const Word& word) {
    return word.meaning.kind == UnitKind::none && share_currency(word.meaning.country_codes, name.meaning.codes);
  };
  for (const Word& word : words) {
    if (is_qualifier(word)) mentions.push_back({word.text, UnitKind::currency, word.meaning.country_codes});
  }
  if (name.kind == TokenKind::word && !name.starts_phrase && previous.kind == TokenKind::word &&
      previous.meaning.kind == UnitKind::none && !is_qualifier(previous) && !previous.is_in(introducers) &&
      !previous.is_in(neutral_words)) {
    mentions.push_back({previous.text});
  }
}

}  // namespace

bool is_code_or_symbol(std::string_view text, std::string_view code) {
  return boost::iequals(text, code, std::locale::classic()) ||
         ((text.size() <= 3 || text.substr(3) == "$") && is_listed_word(look_up_currency_symbol(text), code));
}

std::vector<UnitMention> list_unit_mentions(std::string_view text, bool is_unit_label) {
  const std::vector<Word> words = look_up_words(text);
  const Word boundary{{.starts_phrase = true}};
  std::vector<UnitMention> mentions;
  std::set<std::string> qualified_codes;
  for (size_t index = 0; index < words.size(); ++index) {
    const Word& word = words[index];
    const Word& previous = index > 0 ? words[index - 1] : boundary;
    const Word& next = index + 1 < words.size() ? words[index + 1] : boundary;
    if (word.kind == TokenKind::number && is_factor(previous, word, next))
      mentions.push_back({word.text, UnitKind::multiple});
    if (word.meaning.kind == UnitKind::none) continue;
    if (word.meaning.is_homonym && !has_unit_position(previous, word, next, is_unit_label)) continue;
    mentions.push_back({word.text, word.meaning.kind, word.meaning.codes, word.meaning.is_homonym});
    // One search for countries for each list of codes keeps the time linear.
    if (word.meaning.codes.size() > 3)
      add_qualifiers(qualified_codes.insert(word.meaning.codes).second ? words : std::span<const Word>(), previous,
                     word, mentions);
  }
  add_unknown_units(words, mentions);
  add_abbreviations(words, is_unit_label, mentions);
  return mentions;
}

bool is_unit_name(std::string_view field) {
  if (field.size() > unit_name_size_max || field.find_first_of("123456789") != std::string_view::npos) return false;
  // This runs for every field of a file, and the last word excludes most.
  const std::string_view last_word = field.substr(field.find_last_of(' ') + 1);
  const auto is_lower_case = [](char byte) { return byte >= 'a' && byte <= 'z'; };
  if (last_word.size() > 1 && std::isalpha(static_cast<uint8_t>(last_word.front())) != 0 &&
      std::ranges::all_of(last_word.substr(1), is_lower_case) &&
      !may_be_in_unit_name(look_up_token({.text = std::string(last_word)}))) {
    return false;
  }
  const std::vector<Word> words = look_up_words(field);
  const auto is_unit = [&](const Word& word) {
    if (word.kind == TokenKind::number) return is_factor({}, word, {});
    return word.meaning.kind != UnitKind::none &&
           (!word.meaning.is_homonym || word.text == word.meaning.codes || word.is_in("minor won") ||
            (words.size() > 1 && share_currency(words.front().meaning.country_codes, word.meaning.codes)));
  };
  if (std::ranges::none_of(words, is_unit)) return false;
  return std::ranges::all_of(words, may_be_in_unit_name) ||
         (words.size() == 2 && is_unit(words.back()) && !words.back().is_code() && !words.back().is_in(surnames));
}

bool is_currency_abbreviation(std::string_view text) {
  if (text.empty() || text.size() > unit_name_size_max) return false;
  const std::vector<TextToken> tokens = split_tokens(text);
  return tokens.size() == 1 && tokens.front().text.size() >= 2 &&
         !is_listed_word("ft km", fold_case(tokens.front().text)) &&
         !look_up_local_abbreviation(tokens.front().text).empty();
}

Status check_unit_text(std::string_view subject, std::string_view text, const AmountUnit& unit, bool is_unit_label) {
  for (const UnitMention& mention : list_unit_mentions(text, is_unit_label)) {
    const auto is_named = [&](const std::string& code) { return mention.includes_currency(code); };
    const auto is_mention = [&](const std::string& word) { return fold_case(word) == fold_case(mention.word); };
    if (mention.kind == UnitKind::fraction && unit.is_minor_unit) continue;
    // A name or a symbol, unlike a code, is that of the whole unit.
    const bool has_scale = !unit.is_minor_unit || boost::iequals(mention.word, mention.codes, std::locale::classic());
    const bool has_currency = unit.currency_codes.empty() || std::ranges::any_of(unit.currency_codes, is_named);
    if (mention.kind == UnitKind::currency && has_scale && has_currency) continue;
    if (unit.ignored_words && std::ranges::any_of(*unit.ignored_words, is_mention)) continue;
    return make_error(
        "currency_mismatch",
        "{0} {1} has {2}, which may state another currency or scale, but amounts are always read in {3} "
        "units of {4}. If they are in another unit, convert them. Otherwise remove {2}{5}",
        subject, quote_field(text), quote_field(mention.word), unit.is_minor_unit ? "minor" : "whole",
        unit.currency_codes.empty() ? "their currency" : fmt::to_string(fmt::join(unit.currency_codes, " and ")),
        unit.ignored_words ? ", or give --ignore-word " + quote_field(mention.word) : "");
  }
  return {};
}

}  // namespace proofledger
