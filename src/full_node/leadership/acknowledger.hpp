#pragma once

// Only validators' records would protect a block between its finality certificate and the holders' sync of it, and
// those records may be rolled back. So each holder applies the voting rules to every proposal too, while the validators
// vote, and acknowledges it once its own record is durable. A collector uses no certificate without enough
// acknowledgements. See journal/bugs/consensus/unreleased-final-blocks.md.

#include "consensus/follower.hpp"

namespace proofledger {

/// A holder's voting record. It signs nothing: acknowledgements count only on the link of their holder.
class Acknowledger {
 public:
  /// `on_synced` is called when get_digests() has changed.
  Acknowledger(ConsensusContext& context, Follower& follower, VotingRecordFile& record_file, Callback on_synced);

  /// Acknowledges the verified proposals that the voting rules allow.
  void advance();
  BlockKey get_locked_block() const { return get_block_key(rules_.get_record().locked_block); }
  void release_lost_block(const HaltRecovery& recovery) { rules_.release_lost_block(recovery); }
  /// Makes this holder acknowledge what the validators that `recovery` names vote for. They have neither a lock above
  /// the recovery's, which may conflict with the kept blocks, nor can they get one from earlier custody.
  void enter_generation(const HaltRecovery& recovery) {
    rules_.release_lost_block(recovery);
    rules_.require_generation(recovery.view_floor);
  }
  /// Returns the latest ballots whose view and locked block are in the durable record.
  const std::vector<Hash>& get_digests() const { return digests_; }
  /// Returns the highest view in which this holder has acknowledged a proposal or adopted a certificate.
  View get_view() const { return rules_.get_record().view; }

 private:
  bool needs_write() const;
  void write_record();

  Follower& follower_;
  VotingRecordFile& record_file_;
  Callback on_synced_;
  VotingRules rules_;
  JobQueue& record_queue_;
  /// Of this process's latest write.
  std::optional<VotingRecord> queued_record_;
  /// Proposals up to this rank are accepted or refused.
  Rank decided_rank_;
  /// Accepted, but not covered by a running or finished write.
  std::vector<Hash> unwritten_digests_;
  std::vector<Hash> digests_;
  bool is_writing_ = false;
};

}  // namespace proofledger
