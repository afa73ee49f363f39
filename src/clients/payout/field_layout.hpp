#pragma once

// The key of an unnamed payout covers the values of its extra fields, but neither their rows nor their columns. Its
// entries record those separately, so that earlier versions compute the same key.

#include "payout/payout_selection.hpp"

namespace proofledger {

/// Returns a 12-bit digest of the row and the column name of each extra field, in any order of rows and columns. It is
/// 0 only if the key covers no extra field.
uint16_t compute_layout_digest(const PayoutFile& file);

/// Fails with "payout_ambiguous" if the payout has entries with selection.key, and each has another layout digest than
/// `layout_digest`. A digest of 0 equals any.
Status check_layout_digest(const PayoutSelection& selection, uint16_t layout_digest);

}  // namespace proofledger
