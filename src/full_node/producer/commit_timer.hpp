#pragma once

#include "execution/pipeline.hpp"

namespace proofledger {

/// Measures how long this producer's commit thread takes from one block to the next, while blocks wait for it.
class CommitTimer {
 public:
  /// Call it after every change of the pipeline's committed or requested height.
  void update(const Pipeline& pipeline, TimePoint now) {
    if (now >= period_start_time_ + period) {
      period_start_time_ = now;
      previous_peak_ = std::exchange(peak_, {});
    }
    // A pause of the process says nothing about the thread.
    const Duration interval = std::min<Duration>(now - std::exchange(update_time_, now), period / 10);
    busy_duration_ += (start_time_ ? interval : 0s) - busy_duration_ * interval.count() / period.count();
    if (start_time_) peak_ = std::max<Duration>(peak_, now - *start_time_);
    const Height height = pipeline.get_committed_height();
    if (std::exchange(height_, height) != height) start_time_.reset();
    const bool is_busy = pipeline.get_commit_requested_height() > height;
    start_time_ = is_busy ? std::optional(start_time_.value_or(now)) : std::nullopt;
  }

  /// Returns the longest such time of the last one to two periods.
  Duration get_peak_duration() const { return std::max(peak_, previous_peak_); }
  /// Returns the share of the time in which a block waited for its commit, as a moving average over one period.
  uint8_t get_busy_percent() const { return static_cast<uint8_t>(busy_duration_ * 100 / period); }

 private:
  static constexpr Duration period = 1s;

  Height height_ = 0;
  /// Since then the block after height_ has been next.
  std::optional<TimePoint> start_time_;
  TimePoint period_start_time_;
  TimePoint update_time_;
  Duration busy_duration_{};
  Duration peak_{};
  Duration previous_peak_{};
};

}  // namespace proofledger
