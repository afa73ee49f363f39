#pragma once

#include <optional>

#include "chain/block_header.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Visits all stored heights in repeated passes. A pass starts at a random height and wraps around, so that a node that
/// restarts often still checks all parts of a long history.
class ScrubCursor {
 public:
  struct Pass {
    Height base_height = 0;
    uint64_t height_count = 0;
    uint64_t remaining_count = 0;
    uint64_t position = 0;
  };

  /// `pass_interval` is the shortest time between the starts of two passes.
  ScrubCursor(const Runtime& runtime, Duration pass_interval) : runtime_(runtime), pass_interval_(pass_interval) {}

  /// Returns the next height to check, or nothing between passes. A pass covers the heights above the `pruned_height`
  /// and up to the `last_height` of its start.
  std::optional<Height> take_height(Height pruned_height, Height last_height) {
    if (pass_.remaining_count == 0 && runtime_.scheduler.get_time() >= next_pass_time_) {
      next_pass_time_ = runtime_.scheduler.get_time() + pass_interval_;
      pass_.base_height = std::min(pruned_height, last_height);
      pass_.height_count = pass_.remaining_count = last_height - pass_.base_height;
      if (pass_.height_count != 0) pass_.position = runtime_.random.draw_uint64() % pass_.height_count;
    }
    if (pass_.remaining_count == 0) return std::nullopt;
    --pass_.remaining_count;
    pass_.position = pass_.position % pass_.height_count + 1;
    return pass_.base_height + pass_.position;
  }

  /// Returns the number of heights that the current pass has yet to visit.
  uint64_t get_remaining_count() const { return pass_.remaining_count; }
  const Pass& get_pass() const { return pass_; }
  /// Continues the pass of an earlier process.
  void resume_pass(const Pass& pass) { pass_ = pass; }

 private:
  Runtime runtime_;
  Duration pass_interval_;
  TimePoint next_pass_time_ = TimePoint::min();
  Pass pass_;
};

}  // namespace proofledger
