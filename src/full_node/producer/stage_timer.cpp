#include "producer/stage_timer.hpp"

#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

/// Bounds the memory of a lane whose batches are never executed here, as when a snapshot skips their blocks.
constexpr size_t batch_count_max = 65536;

}  // namespace

void StageTimer::record_admitted(size_t transaction_count) {
  admissions_.push_back({scheduler_.get_time(), transaction_count});
}

void StageTimer::record_sealed(const HashedBatch& batch) {
  const TimePoint now = scheduler_.get_time();
  for (size_t remaining_count = batch.batch.transactions.size(); remaining_count > 0 && !admissions_.empty();) {
    Admission& admission = admissions_.front();
    const size_t count = std::min(remaining_count, admission.unsealed_count);
    batching_.add_samples(now - admission.time, count);
    remaining_count -= count;
    admission.unsealed_count -= count;
    if (admission.unsealed_count == 0) admissions_.pop_front();
  }
  batches_.push_back({batch.batch.position, now});
  if (batches_.size() > batch_count_max) batches_.pop_front();
}

void StageTimer::record_executed(const OrderedBlock& block) {
  const TimePoint now = scheduler_.get_time();
  for (const OrderedBlock::BatchEntry& entry : block.batches) {
    while (!batches_.empty()) {
      const auto& [position, sealed_time] = batches_.front();
      if (position.incarnation != entry.position.incarnation || position.sequence > entry.position.sequence) break;
      if (position.sequence == entry.position.sequence)
        ordering_.add_samples(now - sealed_time, entry.transaction_count);
      batches_.pop_front();
    }
  }
  const Height height = block.block->descriptor.height;
  while (!blocks_.empty() && blocks_.back().height + 1 != height) blocks_.pop_back();
  blocks_.push_back({.height = height, .transaction_count = block.block->transactions.size(), .executed = now});
}

void StageTimer::stamp_blocks(Height height, std::optional<TimePoint> BlockTimes::* time) {
  const auto first =
      std::ranges::partition_point(blocks_, [time](const BlockTimes& block) { return (block.*time).has_value(); });
  for (auto block = first; block != blocks_.end() && block->height <= height; ++block) {
    (*block).*time = scheduler_.get_time();
  }
}

void StageTimer::record_heights(const Heights& heights) {
  stamp_blocks(heights.available, &BlockTimes::available);
  stamp_blocks(heights.proven, &BlockTimes::proven);
  stamp_blocks(heights.certified, &BlockTimes::certified);
}

void StageTimer::record_finalized(Height height) {
  // Finality implies every stage, even if this producer has seen none.
  record_heights({height, height, height});
  for (; !blocks_.empty() && blocks_.front().height <= height; blocks_.pop_front()) {
    const BlockTimes& block = blocks_.front();
    record_trace_event("block_released", block.height);
    custody_.add_samples(*block.available - block.executed, block.transaction_count);
    proving_.add_samples(*block.proven - block.executed, block.transaction_count);
    // The first vote round overlaps proving, so only its remainder counts, and the stages add up to the latency.
    const TimePoint ready_time = std::max(*block.certified, *block.proven);
    certification_.add_samples(ready_time - *block.proven, block.transaction_count);
    finalization_.add_samples(scheduler_.get_time() - ready_time, block.transaction_count);
  }
}

void StageTimer::add_status(NodeStatus& status) const {
  status.histograms["stage_batching_seconds"] = batching_;
  status.histograms["stage_ordering_seconds"] = ordering_;
  status.histograms["stage_custody_seconds"] = custody_;
  status.histograms["stage_proving_seconds"] = proving_;
  status.histograms["stage_certification_seconds"] = certification_;
  status.histograms["stage_finalization_seconds"] = finalization_;
}

}  // namespace proofledger
