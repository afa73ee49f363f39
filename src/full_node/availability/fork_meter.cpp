#include "availability/fork_meter.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// Approximates the stored size without encoding the block.
uint64_t estimate_stored_size(const OrderedBlock& block) {
  constexpr uint64_t header_size = 256;
  constexpr uint64_t transaction_size = 160;
  return header_size * (1 + block.batches.size()) + transaction_size * block.weight +
         membership_change_size_max * block.governance_change_count;
}

}  // namespace

void ForkMeter::start_view(uint32_t leader_index, size_t faulty_count_max) {
  leader_index_ = leader_index;
  LeaderUsage& usage = usage_by_leader_[leader_index];
  if (stalled_view_count_ >= faulty_count_max) usage = {};
  ++stalled_view_count_;
}

void ForkMeter::record_stored(const OrderedBlock& block) {
  if (!leader_index_) return;
  LeaderUsage& usage = usage_by_leader_.at(*leader_index_);
  const uint64_t size = estimate_stored_size(block);
  const bool is_first_copy = usage.pending_sizes.emplace(block.block->get_key(), size).second;
  (is_first_copy ? usage.pending_size : usage.abandoned_size) += size;
}

void ForkMeter::record_finalized(const OrderedBlock& block) {
  const BlockKey key = block.block->get_key();
  for (auto& [leader_index, usage] : usage_by_leader_) {
    while (!usage.pending_sizes.empty() && usage.pending_sizes.begin()->first.height <= key.height) {
      const auto entry = usage.pending_sizes.extract(usage.pending_sizes.begin());
      usage.pending_size -= entry.mapped();
      if (entry.key() != key) usage.abandoned_size += entry.mapped();
    }
    usage.abandoned_size -= std::min(usage.abandoned_size, estimate_stored_size(block));
  }
  stalled_view_count_ = 0;
}

bool ForkMeter::exceeds_size(const BlockTree& tree, uint64_t size_max) {
  if (!leader_index_) return false;
  LeaderUsage& usage = usage_by_leader_.at(*leader_index_);
  if (usage.abandoned_size + usage.pending_size <= size_max) return false;
  std::erase_if(usage.pending_sizes, [&](const auto& entry) {
    if (tree.is_on_chain(entry.first)) return false;
    usage.pending_size -= entry.second;
    usage.abandoned_size += entry.second;
    return true;
  });
  return usage.abandoned_size > size_max;
}

}  // namespace proofledger
