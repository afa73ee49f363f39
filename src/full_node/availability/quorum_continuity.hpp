#pragma once

// No rule of execution, so every stored block and hand-over stays valid. Holders neither admit, order nor attest a
// change that breaks it.

#include "chain/membership_delta.hpp"

namespace proofledger {

/// Returns how many holders must run for receipts, reads and the admission of transactions.
size_t count_answering_holders_min(const Membership& membership);

/// Fails with "membership_change_unsafe" unless the holders that stay form the release and the read quorum of the next
/// membership. A new holder may never come online, and the change that removes it again needs both quorums. A malformed
/// `delta` passes, because execution skips it.
Status check_quorum_continuity(const Membership& current, const MembershipDelta& delta);

}  // namespace proofledger
