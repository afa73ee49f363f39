#pragma once

#include "payout/payout_log.hpp"

namespace proofledger {

/// Removes ASCII case and separators, except that 1-11 and 11-1 stay distinct. The payout log depends on the result.
std::string normalize_payout_name(const std::string& name);

/// Returns a 12-bit digest of the separators between numerals that are not both ASCII, or 0 if `name` has none. The
/// normalized name omits them. Both numerals are decimal digits, or neither is. The highest bit is set for the
/// latter if `name` has a CJK or other caseless word. The payout log depends on the result.
uint16_t compute_numeral_grouping(const std::string& name);

/// Hashes `name` verbatim.
PayoutKey compute_name_key(const std::string& name);

/// Returns the key of the normalized `name`, unless `log` has that of the verbatim one, which version 0.1.0 recorded,
/// or else that of exactly one name that differs only in Unicode case, normalization form or separators. If a name with
/// another numeral grouping has the normalized key, the result covers the grouping too.
PayoutKey resolve_name_key(const PayoutLog& log, const std::string& name);

/// Returns true if resolve_name_key() selects a payout whose name may have grouped the numerals differently.
bool is_name_ambiguous(const PayoutLog& log, const std::string& name);

}  // namespace proofledger
