#pragma once

// Recognizes the currencies that a spreadsheet names.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace proofledger {

/// A code, a symbol or an English name of a currency.
struct CurrencyMention {
  /// The currencies that it can mean, separated by spaces. Empty for an unknown symbol.
  std::string codes;
  /// True if it is also an ordinary word or a given name, such as ALL or BOB.
  bool is_homonym = false;

  bool includes_currency(std::string_view code) const { return codes.find(code) != std::string::npos; }
};

/// Returns true for an upper-case ISO 4217 code.
bool is_currency_code(std::string_view text);
/// Returns true if `text` is `code` in any case, or a symbol of that currency.
bool is_code_or_symbol(std::string_view text, std::string_view code);
/// Returns nothing unless all of `text` names a currency.
std::optional<CurrencyMention> parse_currency_mention(std::string_view text);
/// Reads a currency's name after one or two unknown words. `words` follow a word such as "in", so it is no surname.
std::optional<CurrencyMention> parse_introduced_name(std::span<const std::string> words);

/// Returns the symbols in `text`, such as € and HK$.
std::vector<CurrencyMention> list_currency_symbols(std::string_view text);
std::string remove_currency_symbols(std::string_view text);
/// Returns the symbols and upper-case codes in `title`, and what follows words such as "in" and "currency".
std::vector<CurrencyMention> list_title_currencies(std::string_view title);
/// Fails with "currency_mismatch" if `title` names a currency other than `code`.
Status check_title_currency(std::string_view title, std::string_view code);
/// Fails with "currency_mismatch" if `title` names a fraction or a multiple of a currency, such as cents.
Status check_title_scale(std::string_view title);

}  // namespace proofledger
