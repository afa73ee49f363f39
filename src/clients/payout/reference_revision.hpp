#pragma once

#include <string_view>

namespace proofledger {

/// Returns "INV-1" for a revised reference such as "INV-1b", "INV-1 corrected" or "INV-1-v2", and otherwise nothing.
std::string_view find_original_reference(std::string_view reference);

}  // namespace proofledger
