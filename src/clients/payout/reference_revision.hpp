#pragma once

// The stem of a reference is its words and numbers, without ASCII case, punctuation and revision markers at either end.
// "INV-1 Rev. 1" and "Corrected ( inv 1 )" have one stem. The ledger has only the hash of a reference of over 16 bytes,
// so the earlier spellings of such a one are enumerated, like those with a tab, a newline or only punctuation.

#include <string_view>
#include <vector>

#include "ledger/transaction.hpp"

namespace proofledger {

struct ReferenceStem {
  /// The reference itself if it is no text.
  ClientReference value;
  /// The same with the markers.
  ClientReference marked_value;

  bool operator==(const ReferenceStem&) const = default;
};

/// The cached fingerprints depend on the result, so a change needs a new `segment_domain`.
ReferenceStem compute_reference_stem(const ClientReference& reference);

/// Which payments with a given stem a row may revise. Another recipient's counts only if no other row has the row's
/// reference, and no other transaction the payment's.
enum class RevisionScope : uint8_t {
  /// Those to its recipient, if no other row has its reference.
  same_recipient_if_unique,
  same_recipient,
  /// Also another recipient's with the same ReferenceStem::marked_value.
  any_recipient_if_markers_equal,
  any_recipient,
};

struct EarlierReference {
  ReferenceStem stem;
  RevisionScope scope = RevisionScope::same_recipient;
};

/// Returns the stems of the payments that a row with the valid `reference` may revise.
std::vector<EarlierReference> list_earlier_references(std::string_view reference);

}  // namespace proofledger
