#pragma once

#include <map>

#include "availability/peer_table.hpp"
#include "chain/halt_recovery.hpp"
#include "history/block_store.hpp"

namespace proofledger {

/// Lists the blocks above the final height on this holder's disk, on all forks, for the reports of a recovery. It
/// leaves out those that are corrupt or that no prover would prove.
class StoredBlockScanner {
 public:
  StoredBlockScanner(const HolderContext& context, const BlockStore& store)
      : context_(context), store_(store), queue_(context.runtime.scheduler.create_job_queue("block-scan", 1)) {}

  /// Returns the result of the previous call's scan, and starts another. Returns an incomplete list without blocks if
  /// that scan is still running, or if there was none. The list is also incomplete unless both calls have
  /// `is_store_complete`. `account_count` is that of the finalized state, and never falls.
  StoredBlockList list_stored_blocks(Height final_height, uint32_t account_count, bool is_store_complete);

 private:
  StoredBlockList scan_blocks(Height final_height, uint32_t account_count, const Hash& chain_id);

  const HolderContext& context_;
  const BlockStore& store_;
  JobQueue& queue_;
  bool is_scanning_ = false;
  StoredBlockList result_;
  /// The blocks that the last scan could read; nothing for an unprovable one. Only the scan uses it.
  std::map<BlockKey, std::optional<StoredBlock>> checked_blocks_;
};

}  // namespace proofledger
