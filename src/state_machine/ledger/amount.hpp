#pragma once

#include <string>
#include <string_view>

#include "ledger/transaction.hpp"

namespace proofledger {

/// Converts a decimal such as "12.50" to minor units of a currency with `decimal_count` decimals. It accepts digits,
/// optionally followed by a point and 1 to decimal_count digits: no sign, exponent, separator or white space. It never
/// rounds. Any other text, or a value above amount_max, fails with the code "amount_invalid".
Result<Amount> parse_amount(std::string_view text, uint8_t decimal_count);

/// Formats minor units with exactly `decimal_count` decimals.
std::string format_amount(Amount amount, uint8_t decimal_count);

}  // namespace proofledger
