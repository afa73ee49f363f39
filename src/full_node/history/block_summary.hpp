#pragma once

#include "history/attempt_runs.hpp"
#include "ledger/committer.hpp"
#include "ledger/effects.hpp"

namespace proofledger {

/// A chunk is an aligned subtree of a block's outcome tree. It is the unit in which outcomes are indexed and read.
inline constexpr uint32_t chunk_level = 6;
inline constexpr uint32_t chunk_record_count = 1U << chunk_level;

struct ChunkLocation {
  Height height = 0;
  uint32_t chunk_index = 0;

  auto operator<=>(const ChunkLocation&) const = default;
};

/// Consecutive nonces of one sender that one chunk consumed. No two runs of a chain overlap, so the only run that can
/// contain a nonce is the first whose key is at least (sender, nonce).
struct NonceRun {
  AccountId sender = 0;
  uint32_t chunk_index = 0;
  Nonce first_nonce = 0;
  Nonce last_nonce = 0;
  Height height = 0;

  std::pair<AccountId, Nonce> get_key() const { return {sender, last_nonce}; }
  bool contains(AccountId account_id, Nonce nonce) const {
    return account_id == sender && first_nonce <= nonce && nonce <= last_nonce;
  }
};

void sort_runs(std::span<NonceRun> runs);

/// States that a chunk has outcomes for the statement of an account, and their net effect.
struct ChunkPosting {
  AccountId account_id = 0;
  uint32_t chunk_index = 0;
  BalanceChange change = 0;

  uint64_t get_key() const { return (uint64_t{account_id} << 32) | chunk_index; }
};

struct ChunkOutline {
  Hash root;
  /// The transactions [begin, end) of the block have the chunk's outcomes, and perhaps skipped ones.
  uint32_t begin = 0;
  uint32_t end = 0;
  /// The id of the first account that the chunk opens, or 0.
  uint32_t initial_account_count = 0;
};

/// With the transactions of a chunk, this proves the chunk's outcomes without the rest of the block.
struct BlockOutline {
  /// Part of the stored format, and ignored.
  uint64_t reserved = 0;
  BlockResults results;
  std::vector<ChunkOutline> chunks;
};

/// What the outcome index keeps of one block.
struct BlockSummary {
  Height height = 0;
  /// Maximal runs, by ascending key.
  std::vector<NonceRun> runs;
  /// By strictly ascending key.
  std::vector<ChunkPosting> postings;
  BlockOutline outline;
  /// True for the placeholder of a block whose outcomes are lost.
  bool is_skipped = false;
  /// By ascending slot.
  std::vector<AttemptRun> attempt_runs;
  /// A Bloom filter of the accounts in `postings`. A statement asks every buffered block, and few have its account.
  std::vector<uint64_t> account_filter;

  std::optional<ChunkLocation> find_chunk(AccountId sender, Nonce nonce) const;
  /// Returns the postings of an account that are at or after `first`, and not above `last_height`.
  std::span<const ChunkPosting> find_postings(AccountId account_id, const ChunkLocation& first,
                                              Height last_height) const;
  size_t get_memory_size() const;
};
using BlockSummaryPtr = std::shared_ptr<const BlockSummary>;

/// The lowest and the highest skipped block of an index; both are 0 if it has none.
struct IndexGap {
  Height first_height = 0;
  Height last_height = 0;
  /// The ascending, inclusive ranges between them without a skipped block. An index of an earlier version lists none.
  std::vector<std::array<Height, 2>> intact_ranges;

  /// Blocks must be added by ascending height.
  void add_block(const BlockSummary& block);
  /// Returns the first inclusive range of skipped blocks that ends at or above `height`, which is at most last_height.
  std::array<Height, 2> find_skipped_range(Height height) const;
};

/// Returns what the index takes instead of a block whose outcomes are lost.
inline CommittedBlock make_skipped_block(Height height) {
  return {.header = {.height = height}, .outcomes = {.tree = MerkleTree()}};
}

BlockSummaryPtr summarize_block(const CommittedBlock& block);

/// The chunks from `first` to the end of the block at `last_height`, as far as they concern one account.
struct PostingRange {
  AccountId account_id = 0;
  ChunkLocation first;
  Height last_height = 0;
};

// The look-ups of OutcomeIndex in blocks that are in memory, by ascending height.

std::optional<ChunkLocation> find_chunk(std::span<const BlockSummaryPtr> blocks, AccountId sender, Nonce nonce);
std::vector<ChunkLocation> find_attempt_chunks(std::span<const BlockSummaryPtr> blocks,
                                               const AttemptPosition& position);
/// Appends to `chunks` until it has `count_max` elements.
void collect_chunks(std::span<const BlockSummaryPtr> blocks, const PostingRange& range, size_t count_max,
                    std::vector<ChunkLocation>& chunks);
BalanceChange sum_changes(std::span<const BlockSummaryPtr> blocks, const PostingRange& range);

/// Calls `visit(outcome_index, account_id, change)` for each entry that the block adds to a statement, in order.
template <typename Visitor>
void visit_block_statements(const CommittedBlock& block, const Visitor& visit) {
  const BlockOutcomes& outcomes = block.outcomes;
  uint32_t account_count = block.executed->results.initial_account_count;
  for (uint32_t index = 0; index < outcomes.records.size(); ++index) {
    const OutcomeRecord& record = outcomes.records[index];
    const Transaction& transaction = block.executed->block->transactions[outcomes.transaction_indexes[index]];
    if (opens_account(transaction, record.outcome)) ++account_count;
    const bool may_name_missing_cosigner = record.outcome != Outcome::applied;
    visit_statement_accounts(record, transaction, [&](AccountId account_id, BalanceChange change) {
      if (may_name_missing_cosigner && account_id != record.sender && account_id >= account_count) return;
      visit(index, account_id, change);
    });
  }
}

}  // namespace proofledger
