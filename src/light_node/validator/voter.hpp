#pragma once

#include "chain/halt_recovery.hpp"
#include "consensus/follower.hpp"
#include "overlay/aggregator_selector.hpp"
#include "overlay/upstream_selector.hpp"
#include "validator/chain_discarder.hpp"

namespace proofledger {

/// Applies the voting rules to what the follower has verified, and is the only user of the voting key. A signature is
/// computed only after the record that covers it is durable.
class Voter {
 public:
  struct Dependencies {
    ConsensusContext& context;
    Follower& follower;
    UpstreamSelector& upstreams;
    AggregatorSelector& aggregators;
    ChainDiscarder& discarder;
    std::function<void(const Error&)> on_refused;
  };

  Voter(Dependencies dependencies, const KeySeed& key_seed, VotingRecordFile& record_file);

  /// Rejoins and signs whatever the rules allow now.
  void advance();
  /// Sends again each signature that the leader has not counted.
  void handle_tallies(const std::vector<Tally>& tallies);
  void resend_signatures(NodeId peer);
  /// Sends the relays the votes for open ballots that have bypassed them, unless the bypass still holds.
  void end_relay_bypass();

  /// `recovery` names this process, and the follower has adopted its lock.
  void apply_recovery(const HaltRecovery& recovery);

  ConsensusState get_consensus_state() const;
  void add_status(NodeStatus& status) const;

 private:
  struct SentSignature {
    Hash digest;
    BlsUncompressedSignature signature;
    TimePoint time;
    /// The only aggregator that may get it: the leader cannot add two sums with a common signer.
    std::optional<NodeId> aggregator;
    /// When the proposal arrived; nothing for a Join.
    std::optional<TimePoint> proposal_time;
    /// It has gone only to the aggregator.
    bool bypasses_relays = false;
  };

  void apply_restart_rules();
  /// Returns true if the record has taken a proof of its locked block from the follower's pool.
  bool adopt_lock_proof();
  /// Returns true if an earlier process may have voted with this key.
  bool is_past_first_ballot() const;
  bool is_stalled();
  void consider_proposals();
  void consider_join();
  /// Asks the producers to move to the view of the record, which is above the running one.
  void report_joined_view();
  void write_and_sign(std::optional<Hash> digest);
  void publish_signature(const Hash& digest, const BlsUncompressedSignature& signature);
  /// Returns the proposal of `digest` if the follower still has it, or null.
  const ProposalPool::Entry* find_proposal(const Hash& digest) const;
  bool may_bypass_relays() const;
  void send_signature(const SentSignature& sent, bool is_individual);
  void send_to_aggregator(SentSignature& sent) const;
  VoteBatch make_batch(const SentSignature& sent, bool is_individual) const;

  Dependencies dependencies_;
  BlsSigningKey voting_key_;
  const SigningKey identity_key_;
  VotingRecordFile& record_file_;
  VotingRules rules_;
  bool is_genesis_member_;
  JobQueue& record_queue_;
  size_t running_job_count_ = 0;
  /// The record of the latest queued write; nothing until this process has written one.
  std::optional<VotingRecord> queued_record_;
  std::deque<SentSignature> sent_signatures_;
  /// The time of the first signature that tallies have lacked since the last certificate or counted signature. It spans
  /// ballots, because a leader may replace its Join sooner than one signature would count as omitted.
  std::optional<TimePoint> uncounted_since_;
  /// Rank of the highest certificate at the last heartbeat.
  Rank tally_certified_rank_;

  /// Proposals up to this rank are voted for or refused.
  Rank decided_rank_;
  /// The view and attempt of the latest Join that is signed or refused.
  std::pair<View, uint64_t> decided_join_;
  /// When this validator first saw a Join, for stall_view_, that no quorum certificate has followed.
  std::optional<TimePoint> stall_start_;
  View stall_view_ = 0;
  /// The last Join that this validator left unsigned lacked only the holders' endorsements.
  bool awaits_endorsements_ = false;
  /// Since the last vote, a proposal was refused with lock_not_extended.
  bool is_refusing_by_lock_ = false;
  /// Of the last signed Join, until a vote follows it.
  std::vector<ViewRequest> view_requests_;
  TimePoint next_view_report_time_ = TimePoint::min();
  uint64_t vote_count_ = 0;
  uint64_t join_count_ = 0;
};

}  // namespace proofledger
