#pragma once

#include <deque>
#include <functional>

#include "overlay/provisional_votes.hpp"
#include "overlay/sum_collector.hpp"
#include "overlay/vote_participation.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Verifies and merges the votes that reach a relay or a producer. A forwarder passes one aggregate per group on; the
/// collector of a ballot, its leader, assembles the quorum signature. Any producer assembles one from the aggregators'
/// sums that it gets.
class VoteAggregator {
 public:
  struct Dependencies {
    Runtime runtime;
    const ChainContext& chain;
    const Topology& topology;
    JobQueue& crypto_queue;
    Duration flush_interval;
    /// Zero turns the provisional path off.
    Duration provisional_interval;
    bool is_relay = false;
    bool is_producer = false;
    std::function<void(VoteBatch)> send_up;
    /// Called at most once for a ballot that this node has opened as its collector, and at most twice for another.
    std::function<void(const Hash& digest, const AggregateSignature&)> on_quorum;
  };

  explicit VoteAggregator(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  /// The caller bounds the number of open ballots.
  void open_ballot(const Hash& digest, bool is_collector);
  void close_ballot(const Hash& digest) {
    ballots_.erase(digest);
    sums_.close_ballot(digest);
  }
  /// For a producer whose leader has changed: passes the provisional votes of all open ballots to the new one, which
  /// is this producer if `is_collector`.
  void change_collector(bool is_collector);
  /// Fails if the batch is malformed, or holds votes that `sender` may not pass on.
  Status add_votes(NodeId sender, VoteBatch batch);
  void remove_peer(NodeId peer) { early_batches_.erase(peer); }
  /// Fails if `sum` is malformed.
  Status add_sum(uint32_t aggregator_index, const VoteSum& sum);
  SumCollector& get_sums() { return sums_; }
  const SumCollector& get_sums() const { return sums_; }

  /// For a collector: returns true if provisional sums have sufficed lately, so that forwarders need not verify votes.
  bool may_defer_verification() const;
  /// While it is set, a forwarder verifies only the votes of ballots that stay open for long. A collector must set what
  /// it has told the forwarders.
  void set_verification_deferred(bool is_deferred);
  bool is_verification_deferred() const { return is_deferred_; }

  /// Returns the validators whose signatures the collector would put into a certificate now, if they are valid.
  SignerSet get_counted_signers(const Hash& digest) const;
  /// Sends again every aggregate that has signers outside `counted`.
  void resend_uncounted(const Hash& digest, const SignerSet& counted) const;
  VoteParticipation& get_participation() { return participation_; }
  const VoteParticipation& get_participation() const { return participation_; }
  uint64_t get_penalty_count() const { return penalty_count_; }
  /// Returns how many provisional quorums had an invalid sum.
  uint64_t get_invalid_sum_count() const { return invalid_sum_count_; }

 private:
  struct GroupState {
    /// The best verified aggregate.
    VotePart aggregate;
    /// For a forwarder: members of all parts that were queued, verified or not.
    MemberMask claimed_members = 0;
  };

  struct Ballot {
    Hash digest;
    std::shared_ptr<VoteSet> votes;
    /// Null if the provisional path is off.
    std::shared_ptr<ProvisionalVotes> provisional_votes;
    std::map<uint32_t, GroupState> groups;
    /// The unverified parts of a collector; empty for a forwarder.
    std::optional<ClaimSet> claims;
    /// When a collector next verifies incomplete groups, if their claims have not reached a quorum by then.
    /// For a forwarder, when it stops deferring verification.
    TimePoint claim_deadline;
    /// The unverified parts of a forwarder.
    std::vector<ReceivedPart> queued_parts;
    /// Parts accepted from each sender since quota_start.
    std::map<NodeId, size_t> part_counts;
    TimePoint quota_start;
    bool is_timer_running = false;
    bool is_flush_due = false;
    bool is_verifying = false;
    bool has_quorum = false;
  };

  std::shared_ptr<ProvisionalVotes> create_provisional_votes(const Hash& digest, bool is_collector);
  void complete_ballot(Ballot& ballot, const AggregateSignature& quorum);
  void handle_summed_quorum(const Hash& digest, const AggregateSignature& quorum);
  bool is_penalized(NodeId sender, Duration extension) const;
  size_t get_part_quota(NodeId sender) const;
  Status check_batch(NodeId sender, const VoteBatch& batch) const;
  void queue_batch(const std::shared_ptr<Ballot>& ballot, NodeId sender, const VoteBatch& batch);
  void queue_part(Ballot& ballot, NodeId sender, const VotePart& part);
  std::vector<ReceivedPart> take_due_parts(Ballot& ballot) const;
  void start_flush_timer(const std::shared_ptr<Ballot>& ballot);
  void flush_when_due(const std::shared_ptr<Ballot>& ballot);
  void apply_update(Ballot& ballot, const std::vector<ReceivedPart>& parts, VoteSet::Update update);

  Dependencies dependencies_;
  VoteParticipation participation_{dependencies_.topology, dependencies_.chain.membership.validators.size()};
  std::map<Hash, std::shared_ptr<Ballot>> ballots_;
  SumCollector sums_{{dependencies_.runtime, dependencies_.chain, dependencies_.crypto_queue,
                      std::bind_front(&VoteAggregator::handle_summed_quorum, this)}};
  /// The latest batches of each sender for ballots that are not open: a vote can overtake its proposal.
  std::map<NodeId, std::deque<VoteBatch>> early_batches_;
  /// Until when the votes of a sender of an invalid signature are ignored. The entry stays afterwards, and keeps the
  /// sender off the provisional path for provisional_exclusion_duration.
  std::map<NodeId, TimePoint> penalty_ends_;
  uint64_t penalty_count_ = 0;
  uint64_t invalid_sum_count_ = 0;
  TimePoint invalid_sum_time_ = TimePoint::min();
  bool is_deferred_ = false;
  TimePoint deferral_end_time_ = TimePoint::min();
};

}  // namespace proofledger
