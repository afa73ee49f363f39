#pragma once

#include <deque>

#include "base/time.hpp"
#include "ordering/manifest.hpp"

namespace proofledger {

/// Counts the transactions of the executed chain by height, for one lane and for all. Every count is a sum of weights.
class LaneProgress {
 public:
  struct Totals {
    uint64_t lane_count = 0;
    uint64_t count = 0;
  };

  explicit LaneProgress(uint32_t lane_index) : lane_index_(lane_index) {}

  /// Replaces the blocks from the height of `block` on, which were rolled back.
  void record_executed(const OrderedBlock& block, TimePoint now);
  /// Returns how long the blocks wait for this producer's disk, which has those up to `durable_height`.
  Duration measure_disk_delay(Height durable_height, TimePoint now);
  void record_finalized(Height height);
  /// Returns the totals up to `height`, which must not be below the last finalized one.
  Totals get_totals(Height height) const;
  /// Returns the totals up to the last block at which their `count` is at most that given, or the oldest known ones.
  Totals find_totals(uint64_t count) const;

 private:
  struct Entry {
    Height height = 0;
    Totals totals;
    TimePoint execution_time;
  };

  std::deque<Entry>::const_iterator find_successor(Height height) const;

  uint32_t lane_index_;
  Height durable_height_ = 0;
  /// Of the oldest block of the last write.
  Duration disk_delay_{};
  /// By ascending height. The first is final.
  std::deque<Entry> entries_{Entry()};
};

}  // namespace proofledger
