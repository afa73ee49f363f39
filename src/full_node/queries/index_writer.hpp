#pragma once

#include <map>

#include "history/timestamp_index.hpp"
#include "sessions/client_service.hpp"

namespace proofledger {

/// Adds final blocks to the outcome index and to the timestamp index, each on a thread of its own.
class IndexWriter {
 public:
  IndexWriter(const ClientService::Dependencies& dependencies, TimestampIndex& timestamps);

  void add_block(const CommittedBlockPtr& block);
  void flush_index(Callback on_done);
  size_t get_backlog_transaction_count() const { return backlog_transaction_count_; }

  /// Calls `on_done`, possibly at once, when all blocks added so far are processed or `timeout` has passed.
  void wait_for_backlog(Duration timeout, Callback on_done);

 private:
  /// The number of blocks that must be processed, and a unique id.
  using WaiterKey = std::pair<uint64_t, uint64_t>;

  void resume_waiter(const WaiterKey& key);
  void scan_timestamps(Height height);

  Scheduler& scheduler_;
  OutcomeIndex& index_;
  JobQueue& job_queue_;
  JobQueue& flush_queue_;
  TimestampIndex& timestamps_;
  JobQueue& timestamp_queue_;
  /// The first block at or above this height starts a scan. It is UINT64_MAX during one.
  Height next_scan_height_ = 0;
  uint64_t added_block_count_ = 0;
  uint64_t processed_block_count_ = 0;
  size_t backlog_transaction_count_ = 0;
  uint64_t next_waiter_id_ = 0;
  std::map<WaiterKey, Callback> waiters_;
};

}  // namespace proofledger
