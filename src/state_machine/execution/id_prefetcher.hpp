#pragma once

#include <map>

#include "ids/id_read_set.hpp"
#include "ledger/block.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Reads the states of the ids that `block` needs on the calling thread. Returns null if it needs none. Blocking.
IdReadSetPtr read_block_ids(const std::shared_ptr<const IdStore>& store, const Block& block);

/// Reads the states of the ids that a block needs, many at a time, so that executing and undoing it reads no page.
class IdPrefetcher {
 public:
  explicit IdPrefetcher(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Returns true if `block` may be executed on `store`. Otherwise the caller asks again after `on_done`, which is
  /// called once the running reads for its height have ended. After a failed read, it returns false for every block.
  /// The caller bounds the number of heights that it prepares ahead of take_read_set().
  bool prepare_block(const std::shared_ptr<IdStore>& store, const BlockPtr& block, const Callback& on_done);
  /// Returns the states for `block` once prepare_block() has returned true. Returns null if it needs none.
  IdReadSetPtr take_read_set(const BlockPtr& block);
  /// Forgets what has been read, which must precede a change of the store.
  void clear_read_set();

 private:
  struct BlockReads {
    std::weak_ptr<const Block> block;
    /// Null if the block needs none.
    std::shared_ptr<IdReadSet> read_set;
    size_t job_count = 0;
  };

  Scheduler& scheduler_;
  /// Null until a block needs it.
  JobQueue* queue_ = nullptr;
  /// An entry stays while it has jobs.
  std::map<Height, BlockReads> reads_;
};

}  // namespace proofledger
