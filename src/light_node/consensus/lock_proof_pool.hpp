#pragma once

#include <map>

#include "consensus/certificate_tracker.hpp"

namespace proofledger {

/// Carries the proofs of the locks that can deny a view its quorum to all holders, and to the validators, which a
/// recovery may give such a lock.
///
/// The highest certificate releases every other lock than those that it or its predecessor justifies. All proofs of one
/// justify lie on one chain, so the longest implies the others. The pool therefore has at most two proofs, and no valid
/// proof displaces a needed one.
class LockProofPool {
 public:
  LockProofPool(ConsensusContext& context, const CertificateTracker& certificates)
      : context_(context), certificates_(certificates) {}

  /// Returns true if `justify_rank` is that of the highest certificate or its predecessor.
  bool is_current(const Rank& justify_rank) const;
  /// Returns true if `proof` is current, and has more links than the known proof of its justify.
  bool is_new(const LockProof& proof) const;
  /// Stores the verified `proof` and requests its forwarding, if it is new.
  void add_proof(const LockProof& proof);
  /// Makes run_maintenance() send the proofs upstream, because a holder may have restarted since the last time.
  void request_forwarding() { is_forwarding_due_ = true; }
  /// Also sends the proofs upstream and downstream when one is new, and then periodically.
  void run_maintenance();
  const std::map<Rank, LockProof>& get_proofs() const { return proofs_; }
  /// Returns the blocks of the current proofs.
  std::vector<BlockKey> list_blocks() const;

 private:
  ConsensusContext& context_;
  const CertificateTracker& certificates_;
  /// By the rank of the justify.
  std::map<Rank, LockProof> proofs_;
  bool is_forwarding_due_ = false;
  TimePoint next_forwarding_time_ = TimePoint::min();
  TimePoint next_broadcast_time_ = TimePoint::min();
};

}  // namespace proofledger
