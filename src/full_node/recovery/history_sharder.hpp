#pragma once

#include "recovery/block_inventory.hpp"
#include "recovery/custody_checker.hpp"
#include "recovery/history_cursor.hpp"

namespace proofledger {

/// Tells the inventory which old blocks this holder need not keep, and deletes its copies of them, a segment at a time.
///
/// A segment goes once as many holders as a shard is assigned to have passed a check for each of its blocks. They
/// all run this holder's epoch and precede it in the shard's ranking, so no two holders rely on each other's copy.
class HistorySharder {
 public:
  /// The newest `unsharded_block_count` blocks are always kept; 0 keeps all.
  HistorySharder(const RecoveryContext& context, BlockInventory& inventory, const HistoryCursor& history,
                 JobQueue& queue, uint64_t unsharded_block_count);

  bool is_enabled() const { return unsharded_block_count_ != 0; }
  bool is_removing_segment() const { return is_removing_segment_; }
  /// Must precede any report of readiness or of stored blocks in a new epoch. update() calls it too.
  void update_optional_heights();
  /// `snapshot_height` is that of the newest own final snapshot, or 0.
  void update(Height snapshot_height);
  CustodyChecker& get_checker() { return checker_; }
  const CustodyChecker& get_checker() const { return checker_; }
  void add_status(NodeStatus& status) const;

 private:
  /// The inputs of the optional heights. Each height is the end of a segment.
  struct Bounds {
    Epoch epoch = 0;
    Height sharded_height = 0;
    Height indexed_height = 0;
    /// The segments that the index has a gap in.
    HeightInterval gap_heights;

    bool operator==(const Bounds&) const = default;
  };

  /// The check of one segment.
  struct Verification {
    Epoch epoch = 0;
    HeightInterval heights;
    std::set<uint32_t> holders;
  };

  /// Returns the end of the last segment that has no height above `height`, or 0.
  Height round_down(Height height) const { return height - (height % context_.shards.get_segment_height_count()); }
  HeightInterval get_segment(Height height) const;
  /// Returns the optional heights that are still stored.
  HeightSet list_surplus_heights() const;
  bool claims_segment(uint32_t holder_index, const HeightInterval& heights) const;
  /// Returns the holders to check, or none if too few claim the segment.
  std::set<uint32_t> select_holders(const HeightInterval& heights) const;
  /// Returns false once the membership, a claim or the need for the segment has changed.
  bool is_valid(const Verification& verification) const;
  void verify_blocks(const Verification& verification, Height first_height);
  void remove_segment(const HeightInterval& heights);

  const RecoveryContext& context_;
  BlockInventory& inventory_;
  const HistoryCursor& history_;
  JobQueue& queue_;
  uint64_t unsharded_block_count_;
  CustodyChecker checker_;
  Bounds bounds_;
  bool is_active_ = false;
  bool is_removing_segment_ = false;
  TimePoint next_time_ = TimePoint::min();
  /// For each holder, the time until which it is not checked, after a failure.
  std::vector<TimePoint> retry_times_;
  /// The same after a failure in a shard that is not assigned to the holder. It applies only to such shards.
  std::vector<TimePoint> unassigned_retry_times_ = retry_times_;
};

}  // namespace proofledger
