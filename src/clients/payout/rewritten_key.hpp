#pragma once

// A change of a cell's format turns a date into its serial number, or a number into a date or a grouped number. Each
// form is a valid field, so only the ledger can tell that a row was paid with another one.

#include "payout/row_key.hpp"

namespace proofledger {

/// Returns the other keys that `key` may have been before such a change of any of its fields. It covers the years 2015
/// to 2049 in the date systems of 1900 and 1904. `key` must be a result of `key_template`. Fails with "id_invalid" if
/// there are over 1,000.
Result<std::vector<std::string>> list_earlier_keys(const KeyTemplate& key_template, std::string_view key);

/// Fails with "id_invalid" if a field of `key` is a number such as 1,042 or 1'042. list_earlier_keys() has no such
/// forms, so its row could be paid again as 1042. Points and spaces pass, because invoice and tax numbers have them.
Status check_digit_grouping(const KeyTemplate& key_template, std::string_view key);

}  // namespace proofledger
