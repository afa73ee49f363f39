#pragma once

#include "availability/peer_table.hpp"
#include "leadership/leader_preference.hpp"

namespace proofledger {

/// Decides from the reports of all leader candidates which producers are slower than their peers. A producer's delay is
/// the median of the reports about it, so neither liars nor slow observers decide. See
/// journal/decisions/faults/degraded-producers.md.
class DegradationMonitor {
 public:
  DegradationMonitor(const HolderContext& context, Duration leader_timeout);

  /// Call it periodically.
  void update();

  /// Returns true while other producers would serve this one's clients and leases much sooner.
  bool is_lagging() const { return lag_start_time_.has_value(); }
  /// The same, but a producer that only works off a local backlog first lets its clients leave without a refusal.
  bool is_degraded() const { return is_degraded_; }
  Duration get_average_delay() const { return producers_[context_.self_index].average_delay; }
  /// It names under a third of the candidates as skipped or slow.
  const LeaderPreference& get_preference() const { return preference_; }

 private:
  struct ProducerState {
    Duration average_delay{};
    /// Until then, reports may describe the time in which the producer was catching up.
    TimePoint grace_end_time;
  };

  Duration compute_median_delay(uint32_t producer_index) const;
  LeaderPreference compute_preference() const;
  /// Returns the part of a transfer's latency that depends on where the leader is: two rounds among a quorum, and the
  /// median trip to the leader and back. Only the others' reports count, and only through order statistics.
  Duration predict_latency(uint32_t leader_index) const;
  /// Returns true if the silent holders could finalize blocks, and the others cannot. One that closes its link has
  /// stopped, and so serves no client either.
  bool is_isolated() const;
  /// Returns true if this producer's commit thread is saturated, while those of two-thirds of the candidates are not.
  bool is_commit_bottleneck() const;
  /// Returns true if this producer has a local backlog, and has recently finalized a block.
  bool update_backlog_progress();

  const HolderContext& context_;
  /// A leader whose average delay is higher is replaced.
  Duration leader_delay_max_;
  /// A producer whose current delay is higher becomes degraded.
  Duration serving_delay_max_;
  std::vector<ProducerState> producers_;
  LeaderPreference preference_;
  std::optional<TimePoint> lag_start_time_;
  bool is_degraded_ = false;
  /// Of this producer's last status, and when it last changed.
  Height finalized_height_ = 0;
  TimePoint finalization_time_;
  TimePoint update_time_ = context_.get_time();
  /// The last update() without isolation.
  TimePoint connected_time_ = context_.get_time();
  /// The end of a pause or an isolation, until the other producers report no delay.
  std::optional<TimePoint> resume_time_;
};

}  // namespace proofledger
