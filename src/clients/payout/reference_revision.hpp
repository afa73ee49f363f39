#pragma once

#include <string>
#include <string_view>

namespace proofledger {

/// Returns "INV-1" for a revised reference such as "INV-1b", "Corrected INV-1" or "INV-1-v2", and otherwise nothing.
std::string find_original_reference(std::string_view reference);
/// Returns the second candidate of an ambiguous `reference`: "PO-1A" for "Corrected PO-1A", and "Inc." for "Inc. v2".
std::string find_alternative_original(std::string_view reference);
/// Returns "INV-1 v1" for "INV-1 v2", and nothing unless `reference` has a revision number that ends in 2 to 9.
std::string find_previous_revision(std::string_view reference);

}  // namespace proofledger
