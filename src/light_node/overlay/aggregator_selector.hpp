#pragma once

#include <deque>
#include <functional>
#include <map>

#include "chain/chain_context.hpp"
#include "overlay/messages.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Chooses a validator's aggregator: it keeps a link to a usable one in each failure domain, measures their round
/// trips, and selects the nearest. Validators prefer different aggregators of a domain, by their index, and choose at
/// random among domains that are equally near.
class AggregatorSelector {
 public:
  /// Dials the preferred aggregators.
  AggregatorSelector(const Runtime& runtime, const ChainContext& chain, uint32_t validator_index,
                     std::function<void(NodeId, Ping)> send_ping);

  void set_connected(NodeId aggregator, bool is_connected);
  void handle_pong(NodeId aggregator, const Pong& pong);
  /// `aggregator_indexes` are untrusted.
  void set_faulty_aggregators(std::vector<uint32_t> aggregator_indexes);
  /// Notes that `peer` delivered the first copy of a proposal, because it was requested if `is_fetched`.
  void note_delivery(NodeId peer, bool is_fetched);
  void note_later_copy(NodeId peer);
  /// Notes that the selected aggregator got this validator's signature of `digest`. Without the `proposal_time` at
  /// which the ballot arrived, the delay of that vote is not judged.
  void note_vote(const Hash& digest, std::optional<TimePoint> proposal_time);
  /// `sample` must cover all validators. `transfer_duration` allows for large proposals.
  void handle_sample(const SumSample& sample, uint32_t leader_domain, Duration transfer_duration);
  /// Dials, measures and selects. Call it periodically, and after each of the calls above.
  void update_selection();

  std::optional<NodeId> get_aggregator() const { return selected_; }
  /// Returns true if the selected aggregator has delivered enough proposals that no other upstream need push them.
  bool is_reliable() const { return selected_ && delivery_count_ >= required_delivery_count_; }

 private:
  struct Candidate {
    /// When it was dialled; nothing while it is not.
    std::optional<TimePoint> dial_time;
    bool is_connected = false;
    TimePoint ping_time = TimePoint::min();
    /// Of the unanswered ping.
    std::optional<uint64_t> nonce;
    /// The latest samples; empty while it does not answer.
    std::deque<Duration> round_trips;
  };
  struct Suspension {
    TimePoint end_time;
    Duration duration{};
  };
  struct SentVote {
    Hash digest;
    /// From the arrival of the proposal to the vote.
    std::optional<Duration> local_delay;
  };
  struct Domain {
    /// In the order of preference.
    std::vector<NodeId> aggregators;
    /// Among equally near domains, the lowest is selected.
    uint64_t rank = 0;
  };

  bool is_usable(NodeId aggregator) const;
  /// Returns the shortest round trip to an aggregator of `failure_domain`, or nothing if none answers.
  std::optional<Duration> find_domain_round_trip(uint32_t failure_domain) const;
  void suspend_selected(std::string_view reason);
  void update_link(NodeId aggregator, bool is_needed);
  /// Returns the first usable one of `aggregators`, and keeps the links to those up to it.
  std::optional<NodeId> update_domain(const std::vector<NodeId>& aggregators);

  Runtime runtime_;
  uint32_t validator_index_;
  std::function<void(NodeId, Ping)> send_ping_;
  std::map<uint32_t, Domain> domains_;
  std::map<NodeId, Candidate> candidates_;
  std::map<NodeId, Suspension> suspensions_;
  std::vector<uint32_t> faulty_indexes_;
  std::optional<NodeId> selected_;
  /// Proposals from the selected aggregator since the last fetch, and first copies from others since its last one.
  uint64_t delivery_count_ = 0;
  uint32_t miss_count_ = 0;
  TimePoint first_miss_time_;
  uint64_t required_delivery_count_;
  /// The latest ballots whose votes went to the selected aggregator.
  std::deque<SentVote> sent_votes_;
  /// Rises with each of those votes that a sample lacks or has late, and falls with each other one.
  uint32_t drop_score_ = 0;
};

}  // namespace proofledger
