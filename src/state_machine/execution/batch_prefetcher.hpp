#pragma once

#include "ids/id_store.hpp"
#include "ordering/batch_pool.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Loads the pages of ids that pooled batches need into the cache. The disk then works while they wait for their block,
/// and while the previous block executes. See journal/decisions/storage/id-read-ahead.md.
class BatchPrefetcher {
 public:
  /// `on_done` is called after each job, and should lead to a call of update().
  BatchPrefetcher(Scheduler& scheduler, const BatchPool& pool, Callback on_done)
      : scheduler_(scheduler), pool_(pool), on_done_(std::move(on_done)) {}

  void update(const std::shared_ptr<const IdStore>& store, uint32_t lane_count);

 private:
  /// Ends the sample once it is large enough. Returns true if it has, and nearly all of its pages were cached.
  bool end_sample_without_reads();
  void submit_job(const std::shared_ptr<const IdStore>& store, std::vector<BatchPtr> batches);

  Scheduler& scheduler_;
  const BatchPool& pool_;
  Callback on_done_;
  /// Null until a batch needs it.
  JobQueue* queue_ = nullptr;
  size_t job_count_ = 0;
  /// Of the pooled batches that have had a job.
  std::set<Hash> prefetched_hashes_;
  /// IdPageDirectory::get_read_count(), and when it last changed.
  uint64_t read_count_ = 0;
  TimePoint read_time_ = TimePoint::min();
  /// The prefetched transactions since `read_count_` was `sample_start_read_count_`.
  uint64_t sample_transaction_count_ = 0;
  uint64_t sample_start_read_count_ = 0;
  TimePoint next_update_time_ = TimePoint::min();
};

}  // namespace proofledger
