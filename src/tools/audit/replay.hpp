#pragma once

#include <filesystem>

#include "audit/block_source.hpp"
#include "base/shard.hpp"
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
  /// After each this many transactions, buffered ids move to the scratch directory. Tests lower it.
  uint64_t id_flush_transaction_count = 8'000'000;
};

/// Rebuilds the final state of a chain from its genesis accounts, trusting nothing but the genesis.
class Replay {
 public:
  /// Loads the genesis accounts and checks them against the genesis. `chain` and `file_system` must outlive the replay.
  /// Ids that exceed its memory go to unnamed files in `scratch_directory`.
  static Result<Replay> create(const ChainContext& chain, FileSystem& file_system,
                               const std::filesystem::path& genesis_accounts_file,
                               const std::filesystem::path& scratch_directory);

  /// Executes the final blocks up to options.last_height, and fails unless each yields exactly its certified header.
  /// Blocks are fetched and their signatures verified on all cores, ahead of the execution.
  Status run(BlockSource& source, const ReplayOptions& options);

  /// Passes the replayed accounts to `visit` by ascending id.
  void scan_accounts(const std::function<void(AccountId, const Account&)>& visit);
  const Registry& get_registry() const { return executor_->get_finalized_registry(); }
  /// Checks, by a full scan, that the balances in each currency sum to its supply.
  Status verify_supply();

  const BlockHeader& get_header() const { return header_; }
  // The next two describe the epoch after the replayed blocks.
  const PinnedCheckpoint& get_checkpoint() const { return checkpoint_; }
  size_t get_validator_count() const { return validator_count_; }
  uint64_t get_transaction_count() const { return transaction_count_; }
  uint32_t get_account_count() const { return executor_->get_account_count(); }

 private:
  Replay(const ChainContext& chain, std::shared_ptr<IdStore> id_store);

  Status apply_block(BlockPtr block, const BlockHeader& certified_header);

  const ChainContext* chain_;
  std::shared_ptr<IdStore> id_store_;
  std::unique_ptr<Executor> executor_;
  std::unique_ptr<Committer> committer_;
  BlockHeader header_;
  PinnedCheckpoint checkpoint_;
  size_t validator_count_;
  uint64_t transaction_count_ = 0;
  uint64_t flushed_transaction_count_ = 0;
};

}  // namespace proofledger
