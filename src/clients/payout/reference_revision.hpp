#pragma once

#include <set>
#include <string>
#include <string_view>

namespace proofledger {

/// Returns the references that `reference` may revise: those with up to three markers removed, or with a lower revision
/// number or letter. "Corrected INV-1 v2" yields "INV-1", "INV-1 v1" and "INV-1 v2", among others. The ledger has only
/// the hash of a long reference, so paid references cannot be normalized instead.
std::set<std::string> list_earlier_references(std::string_view reference);

}  // namespace proofledger
