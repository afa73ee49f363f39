#pragma once

#include <string_view>

namespace proofledger {

/// Returns true for the forms in which a spreadsheet of any language saves a date or a month, such as 31.01.2027,
/// 01/2027, 2027-01-31 00:00 or janv-27, but not for 2027-01-31 and 2027-01.
bool is_localized_date(std::string_view text);

}  // namespace proofledger
