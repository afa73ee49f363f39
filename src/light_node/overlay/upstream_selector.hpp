#pragma once

#include <optional>

#include "overlay/links.hpp"

namespace proofledger {

/// Chooses whom a validator dials: always its two home upstreams and, while those fail it, one fallback. The fallback
/// moves over other relays and then to a producer. A ProbeScheduler may add one more.
class UpstreamSelector {
 public:
  /// Dials the home upstreams. `relay_delay` is how long large proposals can hold up their heartbeats.
  UpstreamSelector(const Runtime& runtime, const ChainContext& chain, const Topology& topology, Links& links,
                   uint32_t validator_index, Duration relay_delay);

  /// Keeps the fallback of the previous epoch, if it can still serve this validator.
  void inherit_state(const UpstreamSelector& previous);

  bool is_selected(NodeId peer) const { return is_home(peer) || peer == fallback_ || peer == probe_; }
  bool is_home(NodeId peer) const;
  uint64_t get_fallback_count() const { return fallback_count_; }

  /// Notes that `peer` delivered a heartbeat of the leader, which first reached this validator at `time`.
  void note_heartbeat(NodeId peer, TimePoint time);
  /// Notes that the current upstreams deliver, but drop this validator's votes or its challenge.
  void note_omission();
  /// Notes that `peer` expects to be slow for `duration`. If all upstreams do, a fallback is dialled at once.
  void note_slow_upstream(NodeId peer, Duration duration);
  /// Moves or drops the fallback. Call it periodically. It is kept while `is_view_changing`, when heartbeats from the
  /// home upstreams do not show that they deliver Joins.
  void update_fallback(bool is_view_changing);

  std::optional<NodeId> get_probe() const { return probe_; }
  /// `peer` must not be selected, and there must be no probe.
  void dial_probe(NodeId peer);
  void drop_probe();

 private:
  bool can_carry_votes(NodeId peer) const;
  void update_attempt_deadline();
  void move_fallback();
  void drop_fallback();
  NodeId draw_fallback();

  Runtime runtime_;
  const ChainContext& chain_;
  const Topology& topology_;
  Links& links_;
  NodeId self_;
  std::vector<NodeId> home_upstreams_;
  Duration silence_timeout_;
  std::optional<NodeId> fallback_;
  /// The fallback that worked until the current trial began. It is dialled first if the trial fails.
  std::optional<NodeId> held_fallback_;
  std::optional<NodeId> probe_;
  std::map<NodeId, TimePoint> slow_end_times_;
  /// When the fallback was dialled, until its link is up.
  std::optional<TimePoint> dial_time_;
  /// The time that the last connected fallback took to connect.
  Duration connection_duration_{};
  /// The timeout of the current attempt, without the extensions for a slow link.
  Duration attempt_timeout_{};
  /// Fallbacks tried since the home upstreams last sufficed.
  uint32_t attempt_count_ = 0;
  uint64_t fallback_count_ = 0;
  bool is_view_changing_ = false;
  TimePoint heartbeat_time_;
  TimePoint home_heartbeat_time_;
  TimePoint connected_time_;
  TimePoint next_move_time_;
  TimePoint hold_end_;
  TimePoint failback_time_ = hold_end_;
  Duration hold_duration_{};
};

}  // namespace proofledger
