#pragma once

// The payout log has only the hash of a name, so a typing error is found by hashing the names that it may stand for.

#include <map>

#include "payout/payout_log.hpp"

namespace proofledger {

/// Removes ASCII case and separators, except that 1-11 and 11-1 stay distinct. The payout log depends on the result.
std::string normalize_payout_name(const std::string& name);

/// Hashes `name` verbatim.
PayoutKey compute_name_key(const std::string& name);

/// Returns the names that one inserted, deleted, replaced or transposed character turns into `name`, by their keys.
/// Omits those that precede `name` in a sequence, as 2027-01 precedes 2027-02. A name of over 256 bytes has none.
std::map<PayoutKey, std::string> list_similar_names(const std::string& name);

}  // namespace proofledger
