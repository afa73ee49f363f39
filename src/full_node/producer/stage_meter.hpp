#pragma once

#include <deque>
#include <limits>
#include <optional>

#include "base/time.hpp"

namespace proofledger {

/// Measures the path from this producer's lane to the end of one stage: its delay without a queue, the time that
/// transactions queue on it, and its rate while they do. Rates are in transactions a second.
class StageMeter {
 public:
  using Seconds = std::chrono::duration<double>;

  struct Sample {
    /// Transactions that ever entered this producer's lane, and those of them that have not passed the stage.
    uint64_t appended_count = 0;
    uint64_t pending_count = 0;
    /// Transactions of all lanes that ever passed it.
    uint64_t completed_count = 0;
    /// True if the lane has used all its credits.
    bool is_limited = false;
    Seconds block_interval{};
    /// The queue time that the stage may have. Half of it counts as a queue.
    Seconds queue_time_target{};
    /// A longer queue time starts a saturation.
    Seconds saturating_queue_time{};
    /// Stands for the base delay until a transaction has passed.
    Seconds initial_base_delay{};
  };

  /// Makes the rates ignore the first `completed_count` completions.
  void skip_completions(TimePoint now, uint64_t completed_count) { completions_ = {{now, completed_count}}; }
  void add_sample(TimePoint now, const Sample& sample);

  /// Returns the base delay plus the target for the queue time.
  Seconds get_target_delay() const { return target_delay_; }
  Seconds get_base_delay() const { return base_delay_.value_or(Seconds(0)); }
  Seconds get_queue_time() const { return queue_time_; }
  /// Returns how much longer the oldest transaction of recent completions waited than the newest, but at most the
  /// base delay. A stage with a long fixed delay, such as a slow sync, completes that many arrivals together.
  Seconds get_group_wait() const { return std::min(group_wait_, get_base_delay()); }
  /// Returns the mean fall of the delay from its peaks, beyond what the draining of a queue explains.
  Seconds get_jitter() const { return base_delay_ ? jitter_ : Seconds(0); }
  /// A rate is the capacity only during a saturation. Otherwise a step from idle would meet a slow start.
  std::optional<double> find_capacity() const;
  /// Returns true if a saturation lasts only because the lane is still limited.
  bool has_drained(TimePoint now) const { return now - last_queue_time_ > 2 * target_delay_; }
  /// Returns the number of transactions that passed the stage within the last target delay.
  double count_recent_completions(TimePoint now) const {
    return measure_rate(now - target_delay_, now) * target_delay_.count();
  }
  /// Returns the rate before the current queue began.
  double measure_earlier_rate(TimePoint now) const;
  /// Returns true if the current queue has shown that a delay before it was a queue too.
  bool has_reverted_base_delay(TimePoint now) const { return now - revert_time_ < get_history_length(); }

 private:
  /// Unlike TimePoint, it can be infinitely early.
  using Time = std::chrono::time_point<TimePoint::clock, Seconds>;
  static constexpr Time distant_past{Seconds(-std::numeric_limits<double>::infinity())};

  struct Step {
    Time time;
    /// The total after the step.
    uint64_t count = 0;
  };

  struct Saturation {
    /// When the first late transaction would have passed without a queue.
    Time start_time;
    double capacity = 0;
  };

  /// A period in which all transactions are late by about the same time.
  struct Plateau {
    Seconds first_delay;
    Seconds delay_min;
    Time start_time;
    /// Until then, a queue can explain the delay.
    Time explained_time;
    double rate_max = 0;
  };

  /// A queue before the rate exceeds `confirming_rate` reverts it.
  struct BaseDelayRaise {
    Seconds previous_base_delay;
    double confirming_rate = 0;
  };

  Seconds get_history_length() const;
  double measure_rate(Time start_time, Time end_time) const;
  /// Returns the delay of the newest transaction that has passed since the last sample.
  std::optional<Seconds> remove_passed_arrivals(Time now, uint64_t pending_count);
  void update_jitter(Time now, Seconds oldest_delay, Seconds newest_delay);
  void record_queue(Time now, Seconds queue_time, bool starts_saturation);
  void update_capacity(Time now, Seconds queue_time_min);
  void update_base_delay(Time now, Seconds delay, Seconds queue_time_min);

  /// Of this lane, from the oldest that has not passed the stage.
  std::deque<Step> arrivals_;
  /// Of all lanes, from the last one before the history.
  std::deque<Step> completions_{Step{distant_past}};
  uint64_t appended_count_ = 0;
  uint64_t passed_count_ = 0;
  std::optional<Seconds> base_delay_;
  Seconds target_delay_{};
  Seconds queue_time_{};
  Seconds group_wait_{};
  /// The highest delay, less what a queue could have drained since.
  Seconds peak_delay_{};
  /// How far the completions are ahead of their mean rate; at most the fall of the delay from peak_delay_.
  Seconds completion_lead_{};
  /// From the first completion on, the hosts count as stalling until about ten more have shown otherwise.
  Seconds jitter_ = 50ms;
  uint64_t jitter_update_count_ = 0;
  int jitter_sample_count_ = 2;
  Time jitter_update_time_ = distant_past;
  Time last_queue_time_ = distant_past;
  Time last_limit_time_ = distant_past;
  Time revert_time_ = distant_past;
  std::optional<Saturation> saturation_;
  std::optional<Plateau> plateau_;
  std::optional<BaseDelayRaise> unconfirmed_raise_;
};

}  // namespace proofledger
