#pragma once

#include "producer/producer_context.hpp"

namespace proofledger {

/// Watches, for one view, whether another producer does the leader's ordering duties.
class LeaderMonitor {
 public:
  LeaderMonitor(const ProducerContext& context, const ActiveView& view);

  /// Returns why the leader should be replaced, if it should. Also forwards the batches that it has not ordered.
  /// `unleased_height` is that of a block which waits for its first lease.
  std::optional<std::string_view> find_stall(const std::optional<BlockKey>& leader_head,
                                             std::optional<Height> unleased_height);
  void count_rollback() { ++rollback_count_; }
  /// Returns the holders that claim to have a block whose data is overdue.
  std::vector<uint32_t> list_withholders() const;

 private:
  /// Measures how long a condition has held for an unchanged value.
  template <typename Value>
  class StallTimer {
   public:
    Duration update(const std::optional<Value>& value, TimePoint now) {
      if (!value || value != value_) start_time_ = now;
      value_ = value;
      return now - start_time_;
    }

   private:
    std::optional<Value> value_;
    TimePoint start_time_;
  };
  struct LaneState {
    StallTimer<Hash> timer;
    /// BatchPool::get_executed_batch_count() when the lane's oldest batch became the oldest.
    uint64_t initial_batch_count = 0;
    TimePoint forward_time;
  };

  /// Returns true if most holders, and enough for a custody certificate, have synced some block at `height`.
  bool is_height_durable(Height height) const;
  /// Returns true if a block of the chain that is not executed yet lists the batch.
  bool is_batch_ordered(const Hash& hash) const;
  bool is_lane_stalled(uint32_t source_index);
  /// Returns for how long the data of the next block has been missing. No disk takes part in that time.
  Duration measure_data_wait(const std::optional<BlockKey>& leader_head);

  const ProducerContext& context_;
  ActiveView view_;
  StallTimer<Height> ordering_timer_;
  StallTimer<Height> custody_timer_;
  StallTimer<Height> data_timer_;
  StallTimer<Height> split_timer_;
  StallTimer<Height> lease_timer_;
  bool is_data_overdue_ = false;
  /// The time that links and queues add, whoever leads.
  Duration transfer_duration_{};
  std::vector<LaneState> lanes_;
  /// The last time that the tail had no room for more batches.
  TimePoint full_tail_time_;
  uint32_t rollback_count_ = 0;
};

}  // namespace proofledger
