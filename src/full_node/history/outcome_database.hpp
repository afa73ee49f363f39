#pragma once

#include <atomic>
#include <filesystem>

#include "history/account_rows.hpp"
#include "runtime/file_system.hpp"

namespace rocksdb {
class CompactionFilter;
class DB;
class Env;
class FileSystem;
class Status;
}  // namespace rocksdb

namespace proofledger {

class IndexCorruptionError : public IoError {
 public:
  using IoError::IoError;
};

/// The durable part of the outcome index. Blocking. Look-ups are thread-safe; ingest_blocks() needs one thread at a
/// time. Failures after open() throw IoError. After an IndexCorruptionError the next open() discards the database.
class OutcomeDatabase {
 public:
  /// Fails with "chain_mismatch", "format_version_unsupported" or "index_open_failed". A null `file_system` is the
  /// default one.
  static Result<std::unique_ptr<OutcomeDatabase>> open(
      const std::filesystem::path& directory, const Hash& chain_id,
      const std::shared_ptr<rocksdb::FileSystem>& file_system = nullptr);
  OutcomeDatabase(std::filesystem::path directory, const Hash& chain_id,
                  const std::shared_ptr<rocksdb::FileSystem>& file_system);
  ~OutcomeDatabase();

  /// Returns the height of the last block that open() found.
  Height get_recovered_height() const { return recovered_height_; }
  /// Must not run concurrently with ingest_blocks().
  IndexGap get_gap() const { return gap_; }

  /// Adds the next blocks atomically and durably: their rows and the new height are one SST file.
  void ingest_blocks(std::span<const BlockSummaryPtr> blocks);

  /// Returns true while a compaction runs.
  bool is_compacting() const;
  /// The live tables of level 0. The files of compacted ones can remain until the next compaction.
  int count_uncompacted_tables() const;

  /// Records `height` durably, and then lets compactions drop the rows of the heights up to it.
  void prune_through(Height height);
  /// Throws IndexCorruptionError if the recorded pruned height is above `height_max`.
  void check_pruned_height(Height height_max) const;
  /// Throws IndexCorruptionError if a gap is recorded.
  void check_no_gap() const;

  // See OutcomeIndex.
  std::optional<ChunkLocation> find_chunk(AccountId sender, Nonce nonce) const;
  std::vector<ChunkLocation> find_attempt_chunks(const AttemptPosition& position) const;
  /// `height` must have been ingested or pruned.
  std::optional<BlockOutline> read_outline(Height height) const;
  std::vector<ChunkLocation> list_chunks(const PostingRange& range, size_t count_max) const;
  BalanceChange sum_changes(const PostingRange& range) const;

 private:
  class AccountCursor;

  std::optional<ChunkLocation> find_chunk_in_runs(AccountId sender, Nonce nonce) const;
  std::optional<ChunkLocation> find_chunk_in_pages(AccountId sender, Nonce nonce) const;
  /// Fails like open(), or with "corrupt".
  Status load();
  /// Finds a table that was ingested without its key range.
  rocksdb::Status check_tables() const;
  /// Rows up to this height may be absent.
  Height get_pruned_height() const { return std::max<Height>(pruned_height_, recovered_pruned_height_); }
  rocksdb::Status ingest_table(std::span<const BlockSummaryPtr> blocks);
  void wait_for_compaction() const;
  void throw_if_failed(const rocksdb::Status& status) const;

  std::filesystem::path directory_;
  Hash chain_id_;
  std::atomic<Height> pruned_height_ = 0;
  std::unique_ptr<rocksdb::CompactionFilter> pruning_filter_;
  std::unique_ptr<rocksdb::Env> environment_;
  std::unique_ptr<rocksdb::DB> database_;
  Height recovered_height_ = 0;
  Height recovered_pruned_height_ = 0;
  IndexGap gap_;
  AccountRowBuilder account_rows_{0};
};

}  // namespace proofledger
