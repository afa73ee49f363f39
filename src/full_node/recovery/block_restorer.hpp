#pragma once

#include <deque>
#include <map>

#include "availability/block_fetcher.hpp"
#include "recovery/block_inventory.hpp"

namespace proofledger {

/// Fetches the final blocks that the inventory lacks, those with the fewest copies on live holders first.
class BlockRestorer {
 public:
  BlockRestorer(const RecoveryContext& context, BlockInventory& inventory, BlockFetcher& fetcher);

  void update();
  /// Reads the final block at `height`, and restores it if that fails. Does nothing while too many repairs run.
  void check_block(Height height);

  /// Returns the missing heights, except for those that are about to be pruned.
  HeightSet get_needed_heights() const;
  /// Returns the needed heights that every holder of the membership has reported to lack.
  const HeightSet& get_lost_heights() const { return lost_heights_; }
  /// Returns the height up to which all holders have listed all their blocks, or 0.
  Height find_reported_height() const;
  /// Returns the highest needed height that no holder delivers now, or 0.
  Height get_last_unobtainable_height() const {
    return unobtainable_heights_.empty() ? 0 : boost::icl::last(unobtainable_heights_);
  }

 private:
  struct Repair {
    TimePoint start_time;
    TimePoint next_read_time = TimePoint::min();
    bool is_in_job = false;
    /// Set once the block was requested from the fetcher.
    std::optional<BlockKey> key;
  };

  void plan_repairs();
  /// Starts up to `count_max` repairs of the first heights in `plan`, and removes those from it.
  void start_repairs(std::deque<HeightRange>& plan, ptrdiff_t count_max);
  /// Returns false once `repair` has ended.
  bool update_repair(Height height, Repair& repair);
  void read_block(Height height, Repair& repair);

  const RecoveryContext& context_;
  BlockInventory& inventory_;
  BlockFetcher& fetcher_;
  JobQueue& queue_;
  /// An entry with `is_in_job` is never erased.
  std::map<Height, Repair> repairs_;
  /// The heights that a responsive holder claims, in the order of their repair.
  std::deque<HeightRange> plan_;
  /// The other heights that are not lost. They have a window of their own, so that they never delay `plan_`.
  std::deque<HeightRange> probe_plan_;
  HeightSet unobtainable_heights_;
  HeightSet lost_heights_;
  /// The first plan waits for the statuses of the other holders, without which no block seems to have a copy.
  TimePoint next_plan_time_ = context_.holder.get_time() + holder_status_interval;
};

}  // namespace proofledger
