#pragma once

// Governance's signatures do not show that a recovery still fits the chain, or that it was drafted on this one and not
// on a copy of the cluster. These checks compare it with the node's own blocks.

#include "chain/halt_recovery.hpp"

namespace proofledger {

class Follower;

/// Returns true if a final header conflicts with the lock or the kept tip of `start`, or if the chain was halted at the
/// draft and has finalized a block above that tip. Holders at different heights disagree on it, so it must not stop a
/// start that f + 1 of them have adopted.
bool is_start_outdated(const Follower& follower, const GenerationStart& start);

/// Returns true if the lock of `recovery` commits a block that conflicts with a final header. If `is_from_client`, a
/// block that the node does not know counts too, once a certificate has shown that its own chain is the current one.
bool is_lock_foreign(const Follower& follower, const HaltRecovery& recovery, bool is_from_client);

}  // namespace proofledger
