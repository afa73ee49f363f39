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
    if (start_time_) peak_ = std::max<Duration>(peak_, now - *start_time_);
    const Height height = pipeline.get_committed_height();
    if (std::exchange(height_, height) != height) start_time_.reset();
    const bool is_busy = pipeline.get_commit_requested_height() > height;
    start_time_ = is_busy ? std::optional(start_time_.value_or(now)) : std::nullopt;
  }

  /// Returns the longest such time of the last one to two periods.
  Duration get_peak_duration() const { return std::max(peak_, previous_peak_); }

 private:
  static constexpr Duration period = 1s;

  Height height_ = 0;
  /// Since then the block after height_ has been next.
  std::optional<TimePoint> start_time_;
  TimePoint period_start_time_;
  Duration peak_{};
  Duration previous_peak_{};
};

}  // namespace proofledger
