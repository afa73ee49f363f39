#pragma once

#include <deque>
#include <future>

#include "ids/id_read_set.hpp"
#include "ledger/committer.hpp"

namespace proofledger {

struct CertifiedBlock {
  BlockHeader header;
  /// It has the ordering id of `header`.
  BlockPtr block;
  /// Optional. See read_block_ids().
  IdReadSetPtr id_read_set;
};

/// Applies final blocks to a state outside a Runtime. They execute on the calling thread, while a second thread commits
/// the earlier ones. A block is finalized only once it has yielded its header. After an IdPageError from any call, the
/// state is unusable.
class FinalBlockPipeline {
 public:
  enum class RootCheck : uint8_t {
    every_block,
    /// The blocks that execute while the second thread is busy form a group of Committer::commit_final_blocks().
    last_of_group
  };

  /// `executor` and `committer` have the same finalized block and no later one. Until stop(), only this uses them.
  FinalBlockPipeline(Executor& executor, Committer& committer, RootCheck root_check);
  ~FinalBlockPipeline();

  /// `block` must be the child of the previous one.
  void add_block(CertifiedBlock block);
  bool is_empty() const { return blocks_.empty(); }
  /// Returns true if finalize_block() should precede add_block(): it would not wait, or the blocks fill their memory.
  bool should_finalize() const;
  /// Waits for the oldest block, and finalizes and returns it if it yields its certified header. Otherwise it fails
  /// with "header_mismatch", and only stop() may follow.
  Result<CommittedBlockPtr> finalize_block();
  /// Drops the blocks that are not finalized. The executor and the committer are then both at the last finalized one.
  void stop();

 private:
  struct Thread;
  struct PendingBlock {
    BlockHeader header;
    ExecutedBlockPtr executed;
    uint64_t weight = 0;
  };

  /// Skips `call` after an earlier one has thrown.
  std::future<std::vector<CommittedBlockPtr>> submit_job(std::function<std::vector<CommittedBlockPtr>()> call);
  void submit_group();

  Executor& executor_;
  Committer& committer_;
  RootCheck root_check_;
  /// The executed blocks that are not finalized. The last `ungrouped_count_` have no job yet.
  std::deque<PendingBlock> blocks_;
  uint64_t weight_ = 0;
  size_t ungrouped_count_ = 0;
  uint64_t ungrouped_weight_ = 0;
  std::deque<std::future<std::vector<CommittedBlockPtr>>> groups_;
  /// What remains of the result of the last completed group.
  std::deque<CommittedBlockPtr> committed_blocks_;
  /// The height of the last group that is finalized completely.
  Height group_end_height_;
  std::unique_ptr<Thread> thread_;
};

}  // namespace proofledger
