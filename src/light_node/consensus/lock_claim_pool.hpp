#pragma once

#include <map>
#include <set>

#include "consensus/certificate_tracker.hpp"
#include "consensus/voting_record.hpp"

namespace proofledger {

/// Carries the locks that have no LockProof, as those of version 0.2.0, to all holders.
///
/// Validators with a third of the stake can deny a view its quorum. They include an honest one, so a block that they
/// claim has had custody. The pool keeps one claim for each validator, until the highest certificate changes. See
/// journal/decisions/consensus/locks-without-proofs.md.
class LockClaimPool {
 public:
  LockClaimPool(ConsensusContext& context, const CertificateTracker& certificates)
      : context_(context), certificates_(certificates) {}

  /// Sends this validator's claim upstream periodically, while `record` has a lock that needs one.
  void offer_claim(const VotingRecord& record, const SigningKey& identity_key);
  /// Returns true if `claim` names the highest certificate, and is its validator's first to do so.
  bool is_new(const LockClaim& claim) const;
  /// Verifies and stores `claim`, for which is_new() holds.
  Status add_claim(const LockClaim& claim);
  /// Sends the current claim of `validator_index` upstream, unless that has happened recently.
  void forward_claim(uint32_t validator_index);
  /// Returns the blocks on which, or on whose descendants, a third of the stake is locked.
  std::vector<BlockKey> list_blocks() const;

 private:
  struct StoredClaim {
    LockClaim claim;
    TimePoint next_forwarding_time = TimePoint::min();
  };
  struct ClaimedBlock {
    uint64_t stake = 0;
    std::set<BlockKey> descendants;
  };

  bool is_current() const { return rank_ == certificates_.get_highest_rank(); }

  ConsensusContext& context_;
  const CertificateTracker& certificates_;
  /// That all stored claims name.
  Rank rank_;
  /// By validator index.
  std::map<uint32_t, StoredClaim> claims_;
  std::map<BlockKey, ClaimedBlock> blocks_;
  TimePoint next_offer_time_ = TimePoint::min();
};

}  // namespace proofledger
