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

void ForkMeter::record_stored(const OrderedBlock& block) {
  const uint64_t size = estimate_stored_size(block);
  const bool is_first_copy = pending_sizes_.emplace(block.block->get_key(), size).second;
  (is_first_copy ? pending_size_ : abandoned_size_) += size;
}

void ForkMeter::record_finalized(const OrderedBlock& block) {
  const BlockKey key = block.block->get_key();
  while (!pending_sizes_.empty() && pending_sizes_.begin()->first.height <= key.height) {
    const auto entry = pending_sizes_.extract(pending_sizes_.begin());
    pending_size_ -= entry.mapped();
    if (entry.key() != key) abandoned_size_ += entry.mapped();
  }
  if (abandoned_size_ != 0) abandoned_size_ -= std::min(abandoned_size_, estimate_stored_size(block));
}

bool ForkMeter::exceeds_size(const BlockTree& tree, uint64_t size_max) {
  if (abandoned_size_ + pending_size_ <= size_max) return false;
  std::erase_if(pending_sizes_, [&](const auto& entry) {
    if (tree.is_on_chain(entry.first)) return false;
    pending_size_ -= entry.second;
    abandoned_size_ += entry.second;
    return true;
  });
  return abandoned_size_ > size_max;
}

}  // namespace proofledger
