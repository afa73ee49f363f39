#pragma once

// Free text, such as a title, never selects the currency or the scale of amounts: the wallet and the file format do.
// It can only cause a refusal. Each word that may state a unit is checked alone, so that no other word can outvote it.

#include <optional>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "csv/unit_vocabulary.hpp"

namespace proofledger {

/// A word, a number or a symbol that may state the unit of amounts.
struct UnitMention {
  std::string word;
  UnitKind kind = UnitKind::currency;
  /// The currencies that it can mean, separated by spaces. Empty for a scale and for an unknown currency.
  std::string codes;
  bool is_homonym = false;

  bool includes_currency(std::string_view code) const { return is_listed_word(codes, code); }
};

/// Returns true if `text` is `code` in any case, or a symbol of that currency.
bool is_code_or_symbol(std::string_view text, std::string_view code);

/// `is_unit_label` is true if `text` is known to be about a unit, so that every homonym counts.
std::vector<UnitMention> list_unit_mentions(std::string_view text, bool is_unit_label = false);
/// Returns true if `field`, of a column with unknown content, is the name of a unit and nothing else.
bool is_unit_name(std::string_view field);
/// Returns true if `text` is only a local abbreviation such as RM, and no unit of length.
bool is_currency_abbreviation(std::string_view text);

/// The only reading of a file's amounts.
struct AmountUnit {
  /// Empty admits every currency.
  std::vector<std::string> currency_codes;
  bool is_minor_unit = false;
  /// The user has declared that these state no unit. Unset if the command has no --ignore-word.
  std::optional<std::vector<std::string>> ignored_words;
};

/// Fails with "currency_mismatch" if a word of `text` may state another unit. `subject` is what the message calls
/// `text`.
Status check_unit_text(std::string_view subject, std::string_view text, const AmountUnit& unit,
                       bool is_unit_label = false);

}  // namespace proofledger
