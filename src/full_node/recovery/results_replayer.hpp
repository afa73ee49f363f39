#pragma once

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
  void release_accounts() { executor_.reset(); }

 private:
  Status load_accounts(Height height_limit);

  const RecoveryContext& context_;
  std::unique_ptr<Executor> executor_;
};

}  // namespace proofledger
