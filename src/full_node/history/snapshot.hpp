#pragma once

// A snapshot is one file with the id buckets and then the accounts of a finalized state, in checksummed chunks. Its
// buckets may refer to page files in the same directory. The genesis accounts are the
// snapshot of height 0. A checksum detects corruption only: the reader must compare the state root with a final header.

#include <functional>

#include "ledger/account.hpp"
#include "storage/record_log.hpp"

namespace proofledger {

struct StoredBucket;

struct SnapshotInfo {
  Height height = 0;
  uint32_t account_count = 0;
  /// The root of the account tree. It ties account_count to a state root before any account is transferred. The genesis
  /// accounts are never transferred, and leave it zero.
  Hash tree_root;
  /// Absent while it is that of the genesis.
  std::optional<Registry> registry;
  /// The entries of all id tries. The state root does not prove this count.
  uint64_t id_entry_count = 0;

  Registry get_registry(const Genesis& genesis) const { return registry.value_or(make_genesis_registry(genesis)); }
};

/// Returns the cost of replaying a block, in transactions. The fixed part is that of an empty block.
inline uint64_t estimate_replay_cost(const BlockHeader& header) {
  return header.transaction_count + uint64_t{20};
}

/// Writes to a temporary file, so that `path` is either absent or complete. Blocking.
class SnapshotWriter {
 public:
  /// `page_files` are those that the buckets may refer to. They must be durable before commit().
  static std::unique_ptr<SnapshotWriter> create(FileSystem& file_system, const std::filesystem::path& path,
                                                const SnapshotInfo& info, const std::vector<uint64_t>& page_files = {});
  virtual ~SnapshotWriter() = default;

  /// All buckets must precede the accounts.
  virtual void append_id_bucket(const StoredBucket& bucket) = 0;
  virtual void append_accounts(std::span<const Account> accounts) = 0;
  /// Writes the complete chunks to the disk now, which otherwise happens every 8 MiB.
  virtual void sync() = 0;
  /// Makes the snapshot durable under its name. All of info.account_count accounts must have been appended.
  virtual void commit() = 0;
};

using AccountConsumer = std::function<void(std::span<const Account>)>;

/// Reads the chunks of a snapshot in order, even if the file is removed meanwhile. Blocking.
class SnapshotReader {
 public:
  /// Fails with "not_found", or like RecordLog::open().
  static Result<SnapshotReader> open(FileSystem& file_system, const std::filesystem::path& path);

  const SnapshotInfo& get_info() const { return info_; }
  const std::vector<uint64_t>& get_page_files() const { return page_files_; }
  bool is_at_end() const { return offset_ == log_.get_end_offset(); }
  /// Returns the encodings of the next id buckets or accounts; see snapshot_ids.hpp. Fails with "corrupt".
  Result<Bytes> read_chunk();
  /// Returns the next at most `count_max` chunks.
  Result<std::vector<Bytes>> read_chunks(size_t count_max);
  /// Makes the next read return `chunk` again, which must be the last one that was read.
  void unread_chunk(ByteSpan chunk) { offset_ -= RecordLog::compute_record_size(chunk.size()); }
  /// Returns the declared account count, or less if the rest of the file is too short for it.
  uint32_t get_account_count_max() const;
  /// Passes all accounts to `consume` in chunks, by ascending id. The ids must have been read. Fails with "corrupt",
  /// possibly after some chunks.
  Status read_accounts(const AccountConsumer& consume) { return read_accounts({&consume, 1}, /*thread_count=*/1); }
  /// Likewise, for each of `consumers`. Only the calling thread reads the file. Meanwhile, up to `thread_count` threads
  /// decode chunks and run different consumers concurrently.
  Status read_accounts(std::span<const AccountConsumer> consumers, unsigned thread_count);

 private:
  SnapshotReader(RecordLog log, std::filesystem::path path) : log_(std::move(log)), path_(std::move(path)) {}

  template <typename Value>
  Result<Value> read_next_value();

  RecordLog log_;
  std::filesystem::path path_;
  SnapshotInfo info_;
  std::vector<uint64_t> page_files_;
  uint64_t offset_ = RecordLog::first_record_offset;
  uint64_t prefetched_offset_ = 0;
};

/// Returns false unless `chunk` is the encodings of 1 to `count_max` valid accounts, which then replace `accounts`.
bool decode_snapshot_chunk(ByteSpan chunk, size_t count_max, std::vector<Account>& accounts);

/// Fails with "disk_space_low" if a snapshot of `account_count` accounts and `id_size` bytes of ids would leave too
/// little space for blocks.
Status check_snapshot_space(const FileSystem& file_system, const std::filesystem::path& directory,
                            uint32_t account_count, uint64_t id_size);

/// Verifies the ids and their pages, and then passes all accounts to `consume` in chunks. Fails on a corrupt, truncated
/// or unknown file, possibly after some chunks. Blocking.
Result<SnapshotInfo> read_snapshot(FileSystem& file_system, const std::filesystem::path& path,
                                   const std::function<void(std::span<const Account>)>& consume);

std::filesystem::path get_snapshot_path(const std::filesystem::path& directory, Height height);

/// Returns the heights of the complete snapshots in `directory`, newest first.
std::vector<Height> list_snapshots(FileSystem& file_system, const std::filesystem::path& directory);

/// Removes the files of unfinished snapshots, and the page files that no snapshot refers to. No writer may be open in
/// `directory`.
void remove_temporary_snapshots(FileSystem& file_system, const std::filesystem::path& directory);

/// Removes all but the newest `retained_count` snapshots, and no page file. The snapshots from which a backfill may
/// have to recompute results also stay: the newest up to `indexed_height`, and the two oldest above it.
void remove_old_snapshots(FileSystem& file_system, const std::filesystem::path& directory, size_t retained_count,
                          std::optional<Height> indexed_height);

/// Calls remove_old_snapshots(), and then remove_temporary_snapshots(). No writer may be open in `directory`.
void prune_snapshots(FileSystem& file_system, const std::filesystem::path& directory, size_t retained_count,
                     std::optional<Height> indexed_height = std::nullopt);

}  // namespace proofledger
