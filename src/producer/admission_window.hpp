#pragma once

#include <deque>

#include "base/time.hpp"
#include "chain/genesis.hpp"

namespace proofledger {

/// Measures a first-in, first-out stage from samples of its two counters.
class StageMeter {
 public:
  struct Counts {
    /// Transactions that ever entered the stage.
    uint64_t arrived = 0;
    /// Those that are still in it.
    uint64_t pending = 0;
  };

  /// Keeps the departures of the last `history_length`. Returns true if transactions left since the previous sample.
  bool add_sample(TimePoint now, const Counts& counts, Duration history_length);
  uint64_t count_departures_since(TimePoint time) const;
  /// Returns the longest time in the stage among the transactions that left last.
  Duration get_delay() const { return delay_; }

 private:
  struct Step {
    TimePoint time;
    uint64_t total_count = 0;
  };

  /// With the total after each step.
  std::deque<Step> arrivals_;
  /// With the total before each step.
  std::deque<Step> departures_;
  uint64_t arrived_count_ = 0;
  uint64_t departed_count_ = 0;
  Duration delay_{};
};

/// Limits this producer's lane, so that the backlog of all lanes is what the cluster completes within a target delay.
/// Every producer sees the same blocks, so they need not exchange anything. See journal/admission.md.
class AdmissionWindow {
 public:
  struct Sample {
    /// From this producer's lane to execution.
    StageMeter::Counts lane;
    /// Of all lanes, from execution until only the validators' votes are missing.
    StageMeter::Counts tail;
    uint32_t lane_count = 1;
    uint64_t prover_thread_count = 0;
  };

  AdmissionWindow(const ProofProfile& profile, Duration queue_delay_max);

  void add_sample(TimePoint now, const Sample& sample);
  /// Returns how many transactions the lane may hold when it takes one of `sender_rank`; see SenderUsage.
  size_t get_lane_limit(uint32_t sender_rank) const;
  /// Returns the limit on the backlog of all lanes, for the heaviest senders.
  uint64_t get_size() const { return static_cast<uint64_t>(size_); }

 private:
  struct LightPeriod {
    TimePoint start_time;
    Duration delay_min;
  };

  void update_base_delay(TimePoint now, Duration delay);

  Duration transfer_proving_time_;
  Duration queue_delay_max_;
  /// The delay of both stages under a light load. It starts at a block interval and two round trips between regions.
  Duration base_delay_ = 100ms;
  /// When the tail was last too long for a sample of base_delay_.
  TimePoint last_busy_time_ = TimePoint::min();
  std::optional<LightPeriod> light_period_;
  StageMeter lane_;
  StageMeter tail_;
  /// Until this time, the rate of departures is taken to be the capacity.
  TimePoint saturation_end_time_ = TimePoint::min();
  double size_ = 0;
  double light_size_max_ = 0;
  double tail_count_ = 0;
  double lane_share_ = 1;
};

}  // namespace proofledger
