#pragma once

#include <optional>

#include "chain/block_header.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Visits all stored heights in repeated passes. A pass starts at a random height and wraps around, so that a node that
/// restarts often still checks all parts of a long history.
class ScrubCursor {
 public:
  /// `pass_interval` is the shortest time between the starts of two passes.
  ScrubCursor(const Runtime& runtime, Duration pass_interval) : runtime_(runtime), pass_interval_(pass_interval) {}

  /// Returns the next height to check, or nothing between passes. A pass covers the heights above the `pruned_height`
  /// and up to the `last_height` of its start.
  std::optional<Height> take_height(Height pruned_height, Height last_height) {
    if (remaining_count_ == 0 && runtime_.scheduler.get_time() >= next_pass_time_) {
      next_pass_time_ = runtime_.scheduler.get_time() + pass_interval_;
      base_height_ = std::min(pruned_height, last_height);
      pass_height_count_ = remaining_count_ = last_height - base_height_;
      if (pass_height_count_ != 0) position_ = runtime_.random.draw_uint64() % pass_height_count_;
    }
    if (remaining_count_ == 0) return std::nullopt;
    --remaining_count_;
    position_ = position_ % pass_height_count_ + 1;
    return base_height_ + position_;
  }

  /// Returns the number of heights that the current pass has yet to visit.
  uint64_t get_remaining_count() const { return remaining_count_; }

 private:
  Runtime runtime_;
  Duration pass_interval_;
  TimePoint next_pass_time_ = TimePoint::min();
  uint64_t pass_height_count_ = 0;
  uint64_t remaining_count_ = 0;
  Height base_height_ = 0;
  uint64_t position_ = 0;
};

}  // namespace proofledger
