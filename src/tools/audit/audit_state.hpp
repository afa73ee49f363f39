#pragma once

// The directory from which an audit resumes: a snapshot with its page files, and a record of what was verified up to
// it. Only audits write it, so it is trusted like the genesis. Blocking.

#include "base/shard.hpp"
#include "chain/epoch_history.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

/// What a replay knows about the blocks up to `header`, apart from the ledger state.
struct ReplayProgress {
  BlockHeader header;
  uint64_t transaction_count = 0;
  /// That of the block after `header`, and the last header of the epoch before.
  Membership membership;
  BlockHeader base_header;
  /// One for each epoch so far, by ascending epoch.
  std::vector<PinnedCheckpoint> checkpoints;
};

ReplayProgress make_genesis_progress(const ChainContext& chain);

class AuditState {
 public:
  /// The caller must have `directory` to itself. Fails with "audit_state_invalid" if it has foreign or corrupt files,
  /// or has not checked all signatures of `signature_shard`, and with "chain_mismatch".
  static Result<AuditState> open(FileSystem& file_system, const std::filesystem::path& directory,
                                 const ChainContext& chain, Shard signature_shard);

  const std::filesystem::path& get_directory() const { return directory_; }
  /// Above height 0, the directory has the snapshot of this height.
  const ReplayProgress& get_progress() const { return record_.progress; }
  /// The snapshot of `progress` must be durable. Removes all others.
  void store_progress(const ReplayProgress& progress);

 private:
  struct Record {
    Shard signature_shard;
    ReplayProgress progress;
  };

  AuditState(FileSystem& file_system, std::filesystem::path directory, const Hash& chain_id, Record record)
      : file_system_(&file_system), directory_(std::move(directory)), chain_id_(chain_id), record_(std::move(record)) {}

  FileSystem* file_system_;
  std::filesystem::path directory_;
  Hash chain_id_;
  Record record_;
};

}  // namespace proofledger
