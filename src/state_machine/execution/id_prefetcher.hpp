#pragma once

#include "ids/id_read_set.hpp"
#include "ledger/block.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Reads the states of the ids that a block needs, many at a time, so that executing and undoing it reads no page.
class IdPrefetcher {
 public:
  explicit IdPrefetcher(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Returns true if `block` may be executed on `store`. Otherwise the caller asks again after `on_done`, which is
  /// called once the running reads have ended. After a failed read, it returns false for every block.
  bool prepare_block(const std::shared_ptr<IdStore>& store, const BlockPtr& block, const Callback& on_done);
  /// Returns the states for `block` once prepare_block() has returned true. Returns null if it needs none.
  IdReadSetPtr take_read_set(const BlockPtr& block);
  /// Forgets what has been read, which must precede a change of the store.
  void clear_read_set() { read_set_.reset(); }

 private:
  Scheduler& scheduler_;
  /// Null until a block needs it.
  JobQueue* queue_ = nullptr;
  /// What the last jobs have read, and for which block.
  std::shared_ptr<IdReadSet> read_set_;
  std::weak_ptr<const Block> block_;
  size_t job_count_ = 0;
};

}  // namespace proofledger
