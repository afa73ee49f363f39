#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace proofledger {

/// Keys of the table [producer] that apply with `object_stores_file`.
struct ObjectSettings {
  /// A holder deletes its copies of the final blocks before the newest this many, once three independent stores have
  /// them. That saves four fifths of its disk. It is off (0) because it needs those stores, and old receipts then
  /// depend on them. Turn it on for archives. See journal/decisions/storage/object-storage.md.
  uint64_t local_block_count = 0;
  /// Shortest interval between two shipped snapshots; 0 ships each.
  Duration snapshot_interval{};
  /// Interval between the steps of scrubbing, each of which reads 32 objects back from a store.
  Duration scrub_interval = 1s;

  template <typename Visitor>
  void visit_settings(Visitor&& visit) {
    visit("local_block_count", local_block_count);
    visit("object_snapshot_interval_ms", snapshot_interval);
    visit("object_scrub_interval_ms", scrub_interval, 1ms, 24h);
  }
};

}  // namespace proofledger
