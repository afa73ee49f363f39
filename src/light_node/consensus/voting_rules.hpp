#pragma once

// The rules that decide what a validator signs. They do no I/O and read no clock.
//
// Why no two conflicting headers become final while under one-third of the stake is faulty, even with forged proofs:
//
//   1. The signers of a finality certificate have locked its commit tip. Any later quorum shares an honest one.
//   2. That validator votes only for a commit tip that extends its locked block, or else that of a justify ranked at
//      or above the vote that locked it.
//   3. By induction over ranks, every certificate from the finality certificate upward extends the final header.
//
// The order rules keep the locks from conflicting, which would halt the chain. A vote locks only what its justify has
// ordered, and certificates of consecutive rounds order one chain. So each lock that the highest certificate does not
// release is on the chain to its order tip, and a new leader can commit them all.
//
// The argument needs honest validators to remember what they signed; restart_challenge.hpp says how one that may have
// forgotten rejoins.

#include "chain/halt_recovery.hpp"
#include "consensus/restart_challenge.hpp"
#include "consensus/voting_record.hpp"

namespace proofledger {

/// What the validator has established about the blocks of a proposal.
class ChainEvidence {
 public:
  virtual ~ChainEvidence() = default;

  /// Returns true only if `tip` is known to be `ancestor` or a descendant of it. Without a header hash,
  /// `ancestor` stands for any header of its ordering id.
  virtual bool is_ancestor(const BlockReference& ancestor, const BlockReference& tip) const = 0;
  /// Returns true only if proof and custody are verified for every block after `ancestor` up to `tip`, and the custody
  /// is of `generation_min` or a later generation.
  virtual bool is_range_verified(const BlockReference& ancestor, const BlockReference& tip,
                                 uint64_t generation_min) const = 0;
  /// Returns a verified custody certificate for `block`, or null.
  virtual const CustodyCertificate* find_custody(const BlockKey& block) const = 0;
};

class VotingRules {
 public:
  /// The rules of the epoch of `genesis_certificate`. Starts abstaining. `record` is nothing for an empty or damaged
  /// disk. A record of an earlier epoch counts as one without signatures, and one of a later epoch forbids them all.
  VotingRules(std::optional<VotingRecord> record, const QuorumCertificate& genesis_certificate);

  /// On success, the caller makes get_record() durable and then signs `vote`, the vote of `proposal`. The
  /// justify must be verified, and `view_join` must be the Join of a verified view certificate.
  Status accept_vote(const Vote& vote, const Proposal& proposal, const QuorumCertificate& justify,
                     const Join& view_join, const ChainEvidence& evidence);
  /// On success, the caller makes get_record() durable and then signs `join`, whose base must be verified.
  /// `is_stalled` says that the chain has made no progress without this validator, and that the holders endorse `join`.
  Status accept_join(const Join& join, bool is_stalled);
  /// Raises the locks of an abstaining validator to the endorsed `base` of the Join that it has just accepted.
  void adopt_endorsed_base(const QuorumCertificate& base);
  /// Makes a record without any signature count as an empty disk. Call it once the key may have voted: such a record
  /// may have been created after the loss of one with votes.
  void discard_unused_record();

  /// For a process that is known to be the first of its validator in this epoch; see restart_challenge.hpp.
  void rejoin_as_first_process();
  /// Restart rule (a). Returns true if it applied, and the record changed.
  bool rejoin_by_finality(const RestartChallenge& challenge, const QuorumCertificate& finality_certificate);
  /// Restart rule (b), for the Join of a verified view certificate. Returns true if it ended the abstention.
  bool rejoin_by_view_certificate(const RestartChallenge& challenge, const Join& view_join);
  /// Resumes the abstention after rule (b) if `latest_view` follows the joined view, and no quorum certificate has.
  /// `certified_view` is that of the highest one.
  void update_views(View certified_view, View latest_view);
  /// For a holder, whose acknowledgements need no restart rule. Rule (a) still applies afterwards.
  void end_abstention() { is_abstaining_ = is_epoch_left_; }
  /// For a process that the verified `recovery` names. Returns true if it ended the abstention, and the record changed.
  /// The recovery may have its locked block from `restored_record`, so the lock proof of that record is kept.
  bool rejoin_by_recovery(const HaltRecovery& recovery, const std::optional<VotingRecord>& restored_record = {});
  /// Stores the verified `proof` if it covers the locked block, and the record's does not. Returns true if it did.
  bool adopt_lock_proof(const LockProof& proof);
  /// Refuses the custody of earlier generations than `number` from now on.
  void require_generation(uint64_t number);
  /// For a holder whose locked block is lost or declared lost. Gives it up if it is above the lock of the verified
  /// `recovery`, unless the recovery is older than the record.
  void release_lost_block(const HaltRecovery& recovery);

  bool has_record() const { return has_record_; }
  bool is_abstaining() const { return is_abstaining_; }
  const VotingRecord& get_record() const { return record_; }

 private:
  Status check_not_abstaining() const;
  Status check_view_not_left(View view) const;
  Status check_rank_above_last_vote(const Vote& vote) const;
  Status check_extends_lock(const Vote& vote, const ChainEvidence& evidence) const;
  Status check_extends_last_vote(const Vote& vote, std::span<const BlockKey> ordered_keys,
                                 const ChainEvidence& evidence) const;
  Status check_may_sign_join(bool is_stalled) const;
  Status check_one_incarnation_per_view(const Join& join) const;
  Status check_base_reaches_lock(const Join& join) const;
  void adopt_finality(const QuorumCertificate& finality_certificate);
  void raise_view(View view);
  void raise_lock(const QuorumCertificate& certificate);
  void lock_block(const BlockReference& block, const Rank& rank, const std::vector<BlockLink>& links);

  bool has_record_;
  /// The validator has signed in a later epoch, and has lost the hand-overs that lead there.
  bool is_epoch_left_;
  /// The loaded record is as it was created.
  bool is_record_unused_;
  VotingRecord record_;
  bool is_abstaining_ = true;
  /// Rule (a) has applied, so safety no longer depends on the age of the disk.
  bool is_recovered_ = false;
  /// The highest view whose Join this process signed.
  View joined_view_ = 0;
  /// Rule (b) has applied, and no quorum certificate of its view or above is known.
  bool awaits_first_certificate_ = false;
};

/// The justify is from the vote's view and 1 to K rounds back, or it is the view's base and the round is 1 to K.
/// So no vote is more than K rounds ahead of a certificate, which bounds what a restarted validator can have signed.
Status check_justify_is_recent(const Vote& vote, const Join& view_join);

/// The order rules that need no record. The ordered blocks pass through the order tip of a
/// justify from this view, unless the proposal skips a round and commits nothing, which is how a leader drops blocks.
Status check_order(const Proposal& proposal);

/// Proof and custody of at least `generation_min` are verified for all that `vote` commits beyond its `justify`.
Status check_evidence(const Vote& vote, const Vote& justify, const ChainEvidence& evidence, uint64_t generation_min);

/// Returns true for the record that `--initialize` has created.
inline bool is_record_unused(const VotingRecord& record) {
  return record.get_epoch() == 0 && record.view == 0;
}

}  // namespace proofledger
