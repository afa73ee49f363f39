#pragma once

// What a single word can say about the unit of amounts. The names of currencies and countries are those of the Unicode
// CLDR, in eight languages.

#include <string>
#include <string_view>

namespace proofledger {

enum class UnitKind : uint8_t { none, currency, fraction, multiple };

/// A list of codes is separated by spaces.
struct UnitWord {
  UnitKind kind = UnitKind::none;
  /// The currencies that the word can name.
  std::string codes;
  /// It is also an ordinary word or a given name, such as "real" or "Mark".
  bool is_homonym = false;
  /// The currencies of the country that the word names, as "Canada" and "Canadian" do.
  std::string country_codes;
};

/// Returns true for an upper-case ISO 4217 code.
bool is_currency_code(std::string_view text);
/// Returns the currencies that a symbol such as € or HK$ can mean, or none if it is unknown.
std::string_view look_up_currency_symbol(std::string_view symbol);
/// Returns the currencies that a local abbreviation such as RM or Ksh can mean, in any case. Most are also initials.
std::string look_up_local_abbreviation(std::string_view word);
/// `word` has only letters. Its case matters only where it distinguishes a code from a word, as in ALL and GBp.
UnitWord look_up_unit_word(std::string_view word);

std::string fold_case(std::string_view text);
/// Returns true if `word` is an element of `list`, which is separated by spaces.
bool is_listed_word(std::string_view list, std::string_view word);

}  // namespace proofledger
