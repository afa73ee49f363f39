#include "support/memory_outcome_index.hpp"

namespace proofledger {

Height MemoryOutcomeIndex::get_indexed_height() const {
  const std::lock_guard lock(mutex_);
  return pruned_height_ + blocks_.size();
}

void MemoryOutcomeIndex::add_block(const CommittedBlock& block) {
  const std::lock_guard lock(mutex_);
  if (block.header.height != pruned_height_ + blocks_.size() + 1) return;
  blocks_.push_back(summarize_block(block));
  gap_.add_block(*blocks_.back());
}

IndexGap MemoryOutcomeIndex::get_gap() const {
  const std::lock_guard lock(mutex_);
  return gap_;
}

void MemoryOutcomeIndex::flush() {
  const std::lock_guard lock(mutex_);
  flushed_height_ = pruned_height_ + blocks_.size();
}

void MemoryOutcomeIndex::prune_through(Height height) {
  const std::lock_guard lock(mutex_);
  std::erase_if(blocks_, [&](const BlockSummaryPtr& block) { return block->height <= height; });
  pruned_height_ = std::max(pruned_height_, height);
}

std::optional<ChunkLocation> MemoryOutcomeIndex::find_chunk(AccountId sender, Nonce nonce) const {
  const std::lock_guard lock(mutex_);
  return proofledger::find_chunk(blocks_, sender, nonce);
}

std::optional<BlockOutline> MemoryOutcomeIndex::find_outline(Height height) const {
  const std::lock_guard lock(mutex_);
  if (height <= pruned_height_ || height - pruned_height_ > blocks_.size()) return std::nullopt;
  return blocks_[height - pruned_height_ - 1]->outline;
}

std::vector<ChunkLocation> MemoryOutcomeIndex::list_chunks(const PostingRange& range, size_t count_max) const {
  const std::lock_guard lock(mutex_);
  std::vector<ChunkLocation> chunks;
  collect_chunks(blocks_, range, count_max, chunks);
  return chunks;
}

BalanceChange MemoryOutcomeIndex::sum_changes(const PostingRange& range) const {
  const std::lock_guard lock(mutex_);
  return proofledger::sum_changes(blocks_, range);
}

void MemoryOutcomeIndex::discard_above(Height height) {
  const std::lock_guard lock(mutex_);
  std::erase_if(blocks_, [&](const BlockSummaryPtr& block) { return block->height > height; });
  if (height < pruned_height_) pruned_height_ = 0;
  gap_ = {};
  for (const BlockSummaryPtr& block : blocks_) gap_.add_block(*block);
  flushed_height_ = std::min(flushed_height_, height);
}

}  // namespace proofledger
