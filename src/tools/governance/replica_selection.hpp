#pragma once

// Selects, from the holders' reports, the one replica's chain that all restored holders import.

#include "governance/recovery_file.hpp"

namespace proofledger {

/// Returns the chains that any holder reports, latest first, with each flag that any holder sets.
std::vector<ReplicaChain> merge_replica_chains(std::span<const SignedReport> reports);

/// Fails with "recovery_outdated" if the holders are importing, and none reports the chain of a replica in `tips`.
Status check_replicas_reported(std::span<const SignedReport> reports, std::span<const StoredTip> tips);

/// Returns the last header hash of the latest chain that has further blocks, and that no holder rules out. An import
/// cannot be undone, so it returns nothing until a release quorum has the certificates of its connected replicas, and
/// the replicas in `tips` are among them.
std::optional<Hash> select_import_tip(const Membership& membership, std::span<const SignedReport> reports,
                                      std::span<const StoredTip> tips);

}  // namespace proofledger
