#pragma once

// Derives the locks of a halt recovery from the nodes' reports.
//
// The signers of a finality certificate have locked its commit tip, and one of them is an honest witness. So every
// final block is at or below the commit tip of the highest reported certificate, or a reported block that was locked at
// a higher rank. All those lie on the chain to that certificate's order tip. The blocks above them may be withheld or
// unprovable, and stay unlocked, so that a leader can drop them as after any view change.

#include <map>

#include "chain/halt_recovery.hpp"

namespace proofledger {

/// Returns the highest of `lock` and the valid certificates in `reports`. A faulty node may report an invalid one.
QuorumCertificate find_highest_certificate(const ChainContext& chain, QuorumCertificate lock,
                                           std::span<const SignedReport> reports);

/// Returns, by validator, the blocks above the commit tip of `lock` that a recovery must keep because of its report.
/// `lock` is the vote of the highest certificate.
std::map<NodeId, LinkedBlock> list_reported_locks(const ChainContext& chain, const Vote& lock,
                                                  std::span<const SignedReport> reports);

/// Returns the highest of list_reported_locks(), or the commit tip of `lock`.
LinkedBlock find_locked_block(const ChainContext& chain, const Vote& lock, std::span<const SignedReport> reports);

}  // namespace proofledger
