#pragma once

#include "recovery/recovery_context.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Reads all pages of the id store again and again, at a bounded rate. A failed read marks the store as failed, so the
/// holder replaces its state before a payment needs that page.
class IdScrubber {
 public:
  /// `pass_interval` is the shortest interval between the starts of two passes.
  IdScrubber(const RecoveryContext& context, Duration pass_interval)
      : context_(context), pass_interval_(pass_interval) {}

  void update();
  void add_status(NodeStatus& status) const;

 private:
  const RecoveryContext& context_;
  Duration pass_interval_;
  /// Null until the store has pages.
  JobQueue* queue_ = nullptr;
  /// Used only by the running job, if there is one.
  IdBucketCursor cursor_;
  bool is_reading_ = false;
  TimePoint next_step_time_ = TimePoint::min();
  std::optional<TimePoint> pass_start_time_;
  uint64_t pass_count_ = 0;
};

}  // namespace proofledger
