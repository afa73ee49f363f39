#pragma once

#include <filesystem>

#include "audit/audit_state.hpp"
#include "audit/block_stream.hpp"
#include "ledger/committer.hpp"

namespace proofledger {

struct ReplayOptions {
  Height last_height = 0;
  /// Without it the state is still verified, but the signatures only through the blocks' validity proofs.
  bool verifies_signatures = true;
  /// Optional. Receives each header once it is reproduced, and can end the replay with an error.
  std::function<Status(const BlockHeader&)> on_header;
  /// Limits the signature checks to the heights in this shard, so that several hosts can divide them.
  Shard signature_shard;
  /// After each this many transactions, buffered ids move to the scratch directory, or the state is saved. Tests lower
  /// it.
  uint64_t id_flush_transaction_count = 8'000'000;
  /// Optional. Once it returns true, the replay ends early without an error.
  std::function<bool()> is_stopping;
};

/// Rebuilds the final state of a chain from its genesis accounts, trusting nothing but the genesis.
class Replay {
 public:
  /// Loads the genesis accounts and checks them against the genesis. `chain` and `file_system` must outlive the replay.
  /// Ids that exceed its memory go to unnamed files in `scratch_directory`.
  static Result<Replay> create(const ChainContext& chain, FileSystem& file_system,
                               const std::filesystem::path& genesis_accounts_file,
                               const std::filesystem::path& scratch_directory);
  /// Like create(), but continues from `state` if that is above the genesis, and saves to it. Fails with
  /// "audit_state_invalid" if its snapshot is unusable.
  static Result<Replay> resume(const ChainContext& chain, FileSystem& file_system,
                               const std::filesystem::path& genesis_accounts_file, AuditState state);

  /// Starts at the final progress.header, whose snapshot is in `directory`.
  static Result<Replay> load_snapshot(const ChainContext& chain, FileSystem& file_system,
                                      const std::filesystem::path& directory, ReplayProgress progress);

  /// Fails with "audited_block_reverted" unless the replayed header is final on the chain of `source`, whose finalized
  /// height is `finalized_height`.
  Status verify_header_is_final(BlockSource& source, Height finalized_height) const;
  /// Executes the final blocks up to options.last_height, and fails unless each yields exactly its certified header.
  /// After an error of `source`, the replay can run again.
  Status run(BlockSource& source, const ReplayOptions& options);

  /// Passes the replayed accounts to `visit` by ascending id.
  void scan_accounts(const std::function<void(AccountId, const Account&)>& visit);
  const Registry& get_registry() const { return executor_->get_finalized_registry(); }
  /// Checks, by a full scan, that the balances in each currency sum to its supply.
  Status verify_supply();

  /// Does nothing unless the replay is a result of resume(), and has advanced since it last saved.
  void save_state();

  const BlockHeader& get_header() const { return progress_.header; }
  // The next two describe the epoch after the replayed blocks.
  const PinnedCheckpoint& get_checkpoint() const { return progress_.checkpoints.back(); }
  size_t get_validator_count() const;
  bool has_passed(const PinnedCheckpoint& checkpoint) const {
    return std::ranges::count(progress_.checkpoints, checkpoint) != 0;
  }
  uint64_t get_transaction_count() const { return progress_.transaction_count; }
  uint32_t get_account_count() const { return executor_->get_account_count(); }

 private:
  Replay(const ChainContext& chain, ReplayProgress progress)
      : chain_(&chain), progress_(std::move(progress)), flushed_transaction_count_(progress_.transaction_count) {}

  /// Loads the snapshot of the current header. Fails with `mismatch_code` if it has another state root.
  Status load_state(FileSystem& file_system, const std::filesystem::path& path,
                    const std::filesystem::path& page_directory, const ErrorCode& mismatch_code);
  void flush_ids();
  Status apply_blocks(BlockStream& stream, FinalBlockPipeline& pipeline, const ReplayOptions& options);
  void record_block(const CommittedBlock& block);

  const ChainContext* chain_;
  std::shared_ptr<IdStore> id_store_;
  std::unique_ptr<Executor> executor_;
  std::unique_ptr<Committer> committer_;
  ReplayProgress progress_;
  uint64_t flushed_transaction_count_;
  std::optional<AuditState> state_;
  /// Runs beside the replay of later blocks.
  std::future<void> scratch_flush_;
};

}  // namespace proofledger
