#include "producer/lane_progress.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// Other producers may not have finalized these yet.
constexpr Height final_block_count_max = 128;

}  // namespace

void LaneProgress::record_executed(const OrderedBlock& block, TimePoint now) {
  const Height height = block.block->descriptor.height;
  while (entries_.size() > 1 && entries_.back().height >= height) entries_.pop_back();
  Totals totals = entries_.back().totals;
  totals.count += block.weight;
  std::span<const Transaction> remaining = block.block->transactions;
  for (const OrderedBlock::BatchEntry& batch : block.batches) {
    if (batch.position.producer_index == lane_index_) {
      for (const Transaction& transaction : remaining.first(batch.transaction_count))
        totals.lane_count += get_weight(transaction);
    }
    remaining = remaining.subspan(batch.transaction_count);
  }
  entries_.push_back({height, totals, now});
}

void LaneProgress::record_finalized(Height height) {
  while (entries_.size() > 1 && entries_[1].height + final_block_count_max <= height) entries_.pop_front();
}

std::deque<LaneProgress::Entry>::const_iterator LaneProgress::find_successor(Height height) const {
  return std::ranges::upper_bound(entries_.begin() + 1, entries_.end(), height, {}, &Entry::height);
}

LaneProgress::Totals LaneProgress::get_totals(Height height) const {
  return std::prev(find_successor(height))->totals;
}

LaneProgress::Totals LaneProgress::find_totals(uint64_t count) const {
  const auto get_count = [](const Entry& entry) { return entry.totals.count; };
  return std::prev(std::ranges::upper_bound(entries_.begin() + 1, entries_.end(), count, {}, get_count))->totals;
}

Duration LaneProgress::measure_disk_delay(Height durable_height, TimePoint now) {
  const auto oldest = find_successor(durable_height_);
  const Duration age =
      oldest == entries_.end() ? 0s : std::chrono::duration_cast<Duration>(now - oldest->execution_time);
  if (durable_height > std::exchange(durable_height_, durable_height)) disk_delay_ = age;
  return std::max(disk_delay_, age);
}

}  // namespace proofledger
