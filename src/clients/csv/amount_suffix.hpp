#pragma once

#include <cstdint>
#include <string_view>

namespace proofledger {

/// What follows the number that starts the field after an amount.
enum class SuffixKind : uint8_t {
  /// As in "250 EUR", "50 EUR per hour" or "250/-". The row is refused.
  unit,
  /// As in "123A" or "20%". The row is accepted.
  name,
  // The row is refused, unless the amounts are declared integers, or an unsplit row has the same suffix.
  none,
  /// As in "1.", "1.- Wages" or "071***".
  ordinal,
  /// As in "250 net" or "250+VAT".
  words,
};

/// `follows_group` is true if the number has three digits before any decimals.
SuffixKind classify_suffix(std::string_view suffix, bool follows_group);
/// Returns true if `suffix` starts with two capitalized words, as in an address.
bool is_proper_name(std::string_view suffix);

}  // namespace proofledger
