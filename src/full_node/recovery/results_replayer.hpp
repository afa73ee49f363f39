#pragma once

#include "ids/id_view.hpp"
#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Recomputes the results of old final blocks, for a backfill that no other holder can serve. It executes them on a
/// second copy of the accounts, from the newest snapshot below them or from the genesis. Blocking; one thread at a
/// time.
class ResultsReplayer {
 public:
  explicit ResultsReplayer(const RecoveryContext& context) : context_(context) {}

  /// Returns nothing if it has only moved closer to `height`, because a call executes a bounded number of blocks. Fails
  /// if a snapshot, header or block is unreadable. The caller checks the results against the header.
  Result<std::optional<BlockResults>> compute_results(Height height);
  void release_accounts();

 private:
  Status load_accounts(Height height_limit);
  /// Now and then moves the ids from the executor to the store, and from there to a scratch file.
  void store_ids(const ExecutedBlock& executed);

  const RecoveryContext& context_;
  std::unique_ptr<Executor> executor_;
  std::shared_ptr<IdStore> id_store_;
  std::optional<IdTrieView> id_view_;
  uint64_t unflushed_id_count_ = 0;
  uint64_t unhashed_id_count_ = 0;
};

}  // namespace proofledger
