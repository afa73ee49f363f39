#pragma once

#include <array>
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
  /// Returns when the oldest transaction in the stage entered it.
  std::optional<TimePoint> find_oldest_arrival_time() const {
    return arrivals_.empty() ? std::nullopt : std::optional(arrivals_.front().time);
  }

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

/// Paces this producer's lane, so that the backlog of all lanes is what the cluster completes within a target delay.
/// Every producer sees the same batches and blocks, so they need not exchange anything. See
/// journal/decisions/ordering/admission.md.
class AdmissionWindow {
 public:
  struct Sample {
    /// Of all lanes, from the arrival of a batch until only the validators' votes are missing.
    StageMeter::Counts backlog;
    /// The time that a batch spends between two producers, where `backlog` does not count it.
    Duration link_delay{};
    /// Transactions that ever entered this producer's lane.
    uint64_t appended_count = 0;
    /// Those that are not executed yet, and the same of all lanes.
    uint64_t lane_pooled_count = 0;
    uint64_t pooled_count = 0;
    uint32_t lane_count = 1;
    uint64_t prover_thread_count = 0;
  };

  AdmissionWindow(const ProofProfile& profile, Duration queue_delay_max, uint32_t lane_index);

  void record_executed_batch(uint32_t lane_index, uint32_t transaction_count);
  void add_sample(TimePoint now, const Sample& sample);
  /// Returns the appended_count up to which the lane takes transactions of light senders, or of the others.
  uint64_t get_appended_limit(bool is_light) const;
  /// Returns how many transactions the cluster is taken to complete in one target delay.
  uint64_t get_size() const { return static_cast<uint64_t>(size_); }

 private:
  struct LightPeriod {
    TimePoint start_time;
    Duration delay_min;
  };

  /// A period in which all blocks have about the same delay, which exceeds the target for the mean.
  struct LatePeriod {
    Duration first_delay;
    Duration delay_min;
    /// The most transactions that were ahead of a block.
    uint64_t backlog_count_max = 0;
    /// When a block last left that had at least half as many ahead of it.
    TimePoint last_long_backlog_time;
  };

  /// A raise of base_delay_ under load. A queue before the departures exceed `confirming_rate` reverts it.
  struct BaseDelayRaise {
    Duration previous_base_delay;
    /// In transactions a second.
    double confirming_rate = 0;
  };

  /// A period with a queue. It starts with a late block: one that took longer than the target delay.
  struct Saturation {
    /// When that block would have left the backlog under a light load.
    TimePoint start_time;
    TimePoint first_late_time;
    TimePoint last_queue_time;
  };

  Duration get_service_delay() const { return base_delay_ + large_block_delay_; }
  Duration get_target_delay() const { return get_service_delay() + queue_delay_max_; }
  /// Returns `duration` in target delays, which are also the unit of time of all rates.
  double normalize_duration(std::chrono::duration<double> duration) const { return duration / get_target_delay(); }
  /// Returns this lane's max-min fair share of all admissions.
  double compute_lane_share(uint32_t lane_count) const;
  void advance_limits(double elapsed_time, const Sample& sample);
  void update_capacity(TimePoint now, Duration delay);
  void update_base_delay(TimePoint now, Duration delay);
  void set_base_delay(Duration delay);
  void detect_constant_delay(TimePoint now, Duration delay);

  Duration transfer_proving_time_;
  Duration queue_delay_max_;
  uint32_t lane_index_;
  /// The delay under a light load. It starts at a block interval and two round trips between regions.
  Duration base_delay_ = 100ms;
  /// What the size of the current blocks adds to that, without any queue.
  Duration large_block_delay_{};
  /// When the backlog was last too long for a sample of base_delay_.
  TimePoint last_busy_time_ = TimePoint::min();
  TimePoint last_target_wait_time_ = TimePoint::min();
  std::optional<LightPeriod> light_period_;
  std::optional<LatePeriod> late_period_;
  std::optional<BaseDelayRaise> unconfirmed_raise_;
  StageMeter backlog_;
  /// By lane. They decay with the target delay as the time constant.
  std::array<double, producer_count_max> executed_counts_{};
  std::optional<Saturation> saturation_;
  /// The rate of departures at Saturation::last_queue_time.
  double capacity_ = 0;
  /// The rate of departures before the saturation, while it is still admitted; otherwise 0.
  double earlier_rate_ = 0;
  TimePoint sample_time_;
  double size_ = 0;
  double light_limit_ = 0;
  double heavy_limit_ = 0;
};

}  // namespace proofledger
