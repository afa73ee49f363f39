#pragma once

#include <deque>
#include <map>

#include "consensus/consensus_context.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Adds the votes of an aggregator's subscribers in batches, and sends each batch to the ballot's collectors as one
/// VoteSum. No validator is in two sums of one ballot, unless a verified one replaces an unverified one. It verifies
/// each batch only while the leader requires that.
class VoteSummer {
 public:
  explicit VoteSummer(ConsensusContext& context);

  /// Opens the ballots of `state`. Those that it lacks, or that have a certificate, are closed.
  void update_ballots(const SyncState& state);
  /// If `faults` require verification, verifies the votes that open ballots have sent unverified, and sends them again.
  void set_faults(AggregationFaults faults);
  /// Fails unless `batch` has one part.
  Status add_vote(uint32_t validator_index, const VoteBatch& batch);
  void add_status(NodeStatus& status) const;

 private:
  struct Ballot {
    Hash digest;
    /// The leader is first.
    std::vector<NodeId> collectors;
    SignerSet received_voters;
    /// Each has one signer.
    std::vector<VoteSum> queued_votes;
    /// The votes of the unverified sums that were sent.
    std::vector<VoteSum> unverified_votes;
    bool is_open = true;
    bool is_verifying = false;
    bool is_timer_running = false;
  };

  void flush_when_due(const std::shared_ptr<Ballot>& ballot);
  void send_sum(const Ballot& ballot, VoteSum sum);

  ConsensusContext& context_;
  const Duration send_interval_;
  /// The oldest is first.
  std::deque<std::shared_ptr<Ballot>> ballots_;
  /// From the latest heartbeat.
  AggregationFaults faults_{.requires_verification = true};
  /// Until when the votes of a validator that has sent an invalid signature are ignored.
  std::map<uint32_t, TimePoint> penalty_ends_;
  uint64_t vote_count_ = 0;
  uint64_t penalty_count_ = 0;
};

}  // namespace proofledger
