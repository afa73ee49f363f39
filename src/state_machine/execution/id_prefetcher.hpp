#pragma once

#include "ids/id_store.hpp"
#include "ledger/block.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Reads the pages of ids that a block needs, many at a time, so that its execution neither waits for the disk nor
/// meets an unreadable page.
class IdPrefetcher {
 public:
  explicit IdPrefetcher(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Returns true if `block` may be executed on `store`. Otherwise the caller asks again after `on_done`, which is
  /// called once the running reads have ended. After a failed read, it returns false for every block.
  bool prepare_block(const std::shared_ptr<IdStore>& store, const BlockPtr& block, const Callback& on_done);

 private:
  Scheduler& scheduler_;
  /// Null until a block needs it.
  JobQueue* queue_ = nullptr;
  /// What the last jobs have read for.
  std::weak_ptr<IdStore> store_;
  std::weak_ptr<const Block> block_;
  size_t job_count_ = 0;
};

}  // namespace proofledger
