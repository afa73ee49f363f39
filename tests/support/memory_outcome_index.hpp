#pragma once

#include <atomic>
#include <mutex>

#include "history/outcome_index.hpp"

namespace proofledger {

/// An OutcomeIndex without files or threads. It outlives a simulated process, as a directory does.
class MemoryOutcomeIndex final : public OutcomeIndex {
 public:
  Height get_indexed_height() const override;
  uint64_t get_discard_count() const override { return discard_count_; }
  void add_block(const CommittedBlock& block) override;
  IndexGap get_gap() const override;
  void discard_if_incomplete() override {
    if (get_gap().last_height != 0) discard_all();
  }
  void flush() override;
  void prune_through(Height height) override;
  void discard_if_pruned_above(Height height) override {
    if (pruned_height_ > height) discard_all();
  }
  std::optional<ChunkLocation> find_chunk(AccountId sender, Nonce nonce) const override;
  std::vector<ChunkLocation> find_attempt_chunks(const AttemptPosition& position) const override {
    const std::scoped_lock lock(mutex_);
    return proofledger::find_attempt_chunks(blocks_, position);
  }
  std::optional<BlockOutline> find_outline(Height height) const override;
  std::vector<ChunkLocation> list_chunks(const PostingRange& range, size_t count_max) const override;
  BalanceChange sum_changes(const PostingRange& range) const override;

  /// Drops the blocks that were added after the last flush(), as a crash does.
  void discard_unflushed() { discard_above(flushed_height_); }
  /// Drops the blocks above `height`, flushed or not, as an old or empty disk does.
  void discard_above(Height height);
  /// Drops all blocks while the index is in use, as the detection of corruption does.
  void discard_all() {
    discard_above(0);
    ++discard_count_;
  }

 private:
  mutable std::mutex mutex_;
  Height pruned_height_ = 0;
  /// The blocks above pruned_height_.
  std::vector<BlockSummaryPtr> blocks_;
  IndexGap gap_;
  Height flushed_height_ = 0;
  std::atomic<uint64_t> discard_count_ = 0;
};

}  // namespace proofledger
