#pragma once

#include <deque>

#include "ordering/batch.hpp"
#include "ordering/manifest.hpp"
#include "runtime/node.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Measures on this producer's clock how long transfers spend between its lane and finality. The first two stages cover
/// its own lane, and the others all blocks.
class StageTimer {
 public:
  /// The highest blocks that have reached each stage.
  struct Heights {
    Height available = 0;
    Height proven = 0;
    Height certified = 0;
  };

  explicit StageTimer(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void record_admitted(size_t transaction_count);
  void record_sealed(const HashedBatch& batch);
  /// Forgets the blocks from the height of `block` on, which were rolled back.
  void record_executed(const OrderedBlock& block);
  void record_heights(const Heights& heights);
  void record_finalized(Height height);

  void add_status(NodeStatus& status) const;

 private:
  struct Admission {
    TimePoint time;
    size_t unsealed_count = 0;
  };
  struct SealedBatch {
    LanePosition position;
    TimePoint time;
  };
  struct BlockTimes {
    Height height = 0;
    size_t transaction_count = 0;
    TimePoint executed;
    std::optional<TimePoint> available;
    std::optional<TimePoint> proven;
    std::optional<TimePoint> certified;
  };

  /// Sets `time` in the blocks up to `height` that lack it.
  void stamp_blocks(Height height, std::optional<TimePoint> BlockTimes::* time);

  const Scheduler& scheduler_;
  std::deque<Admission> admissions_;
  /// Consecutive batches of this producer's lane that were never executed.
  std::deque<SealedBatch> batches_;
  /// Consecutive executed blocks that are not final.
  std::deque<BlockTimes> blocks_;
  DurationHistogram batching_;
  DurationHistogram ordering_;
  DurationHistogram custody_;
  DurationHistogram proving_;
  DurationHistogram certification_;
  DurationHistogram finalization_;
};

}  // namespace proofledger
