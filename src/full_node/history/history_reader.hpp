#pragma once

#include "api/messages.hpp"
#include "history/outcome_index.hpp"
#include "history/stored_outcomes.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

struct HistoryStores {
  const HeaderStore& header_store;
  const BlockStore& block_store;
  const OutcomeIndex& outcome_index;
  /// Called, on the reading thread, for a block whose stored copy is missing or corrupt.
  std::function<void(const BlockKey&)> on_unreadable_block;
};

/// An outcome, by its index in the outcome tree of a block whose chunk is loaded.
struct LoadedOutcome {
  const StoredOutcomes* block = nullptr;
  uint32_t index = 0;

  const Transaction& get_transaction() const { return block->get_transaction(index); }
};

/// Reads final outcomes for one query, and keeps what it has read. Blocking. It fails with "index_lagging", "pruned" or
/// "unavailable" rather than return less than the chain has.
class HistoryReader {
 public:
  /// `remote_reads`, unless it is null, supplies what the block store cannot.
  explicit HistoryReader(const HistoryStores& stores, RemoteReads* remote_reads = nullptr)
      : stores_(stores), remote_reads_(remote_reads), discard_count_(stores.outcome_index.get_discard_count()) {}

  const OutcomeIndex& get_index() const { return stores_.outcome_index; }
  RemoteReads* get_remote_reads() const { return remote_reads_; }
  /// Returns true if the query will run again. Further reads then only add to what is fetched for that run.
  bool has_pending_reads() const { return remote_reads_ != nullptr && remote_reads_->has_pending_reads(); }
  Height get_pruned_height() const { return stores_.header_store.get_pruned_height(); }

  /// Checks that the index has had all of these heights since the reader was created. Look-ups that rely on it are
  /// valid if it holds both before and after them.
  Status check_heights(Height first_height, Height last_height) const;

  Result<BlockHeader> read_header(Height height) const;
  Result<BlockOutline> read_outline(Height height) const;
  Result<FinalityProof> read_finality_proof(Height height) const;
  Result<OrderedBlockPtr> read_block(const BlockHeader& header) const;
  /// Returns the block, with that chunk loaded.
  Result<const StoredOutcomes*> load_chunk(const ChunkLocation& location);
  /// Returns the outcome of a key that is used at `finalized_height`. Cheapest in the order of execution.
  Result<LoadedOutcome> find_outcome(const TransactionKey& key, Height finalized_height);
  /// The same for any key. Returns nothing only if the index has every block up to `finalized_height`.
  Result<std::optional<LoadedOutcome>> search_outcome(const TransactionKey& key, Height finalized_height);

 private:
  std::optional<LoadedOutcome> search_last_chunk(const TransactionKey& key);
  std::vector<ChunkLocation> list_candidate_chunks(const TransactionKey& key) const;
  /// Returns "pruned" if that explains the failure to read `height`, and otherwise "unavailable".
  Error explain_failure(Height height, const Error& cause) const;

  const HistoryStores& stores_;
  RemoteReads* remote_reads_;
  uint64_t discard_count_;
  std::map<Height, StoredOutcomes> blocks_;
  /// The first outcome and the records of the chunk that was loaded last.
  LoadedOutcome last_chunk_start_;
  std::span<const OutcomeRecord> last_chunk_records_;
  /// Of the last match in a chunk. The next search starts there.
  size_t last_match_offset_ = 0;
};

}  // namespace proofledger
