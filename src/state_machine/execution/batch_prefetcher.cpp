#include "execution/batch_prefetcher.hpp"

#include "execution/prefetch_limits.hpp"
#include "ids/id_page_file.hpp"
#include "ledger/id_slots.hpp"

namespace proofledger {
namespace {

/// A page must stay cached until its block is committed, so each prefetched transaction reserves about four pages.
constexpr uint64_t cache_size_per_transaction = 16384;
/// While all pages are cached, a prefetch would only cost CPU time.
constexpr Duration idle_timeout = 1s;
/// Likewise, it pauses if a sample of this many transactions caused few reads. A block then waits about 0.25 us for
/// each of its transactions, on a disk that reads a page in 8.
constexpr uint64_t sample_transaction_count_min = 8192;
constexpr uint64_t transactions_per_read_max = 32;
/// Bounds the protocol thread's scans of the pool.
constexpr Duration update_interval = 2ms;

}  // namespace

void BatchPrefetcher::update(const std::shared_ptr<const IdStore>& store, uint32_t lane_count) {
  if (!store->has_pages() || store->has_failed() || job_count_ >= prefetch_thread_count) return;
  const IdPageDirectory& directory = *store->get_page_directory();
  const TimePoint now = scheduler_.get_time();
  if (const uint64_t count = directory.get_read_count(); std::exchange(read_count_, count) != count) read_time_ = now;
  const uint64_t pooled_count = pool_.get_transaction_count();
  if (now > read_time_ + idle_timeout || now < next_update_time_ || pooled_count == 0) return;
  if (end_sample_without_reads()) {
    next_update_time_ = now + idle_timeout;
    return;
  }
  next_update_time_ = now + update_interval;
  if (sample_transaction_count_ == 0) sample_start_read_count_ = read_count_;

  std::erase_if(prefetched_hashes_, [this](const Hash& hash) { return pool_.find_batch(hash) == nullptr; });
  const uint64_t window_size = directory.get_cache_size() / cache_size_per_transaction;
  std::vector<BatchPtr> batches;
  uint64_t weight = 0;
  for (uint32_t index = 0; index < lane_count; ++index) {
    const uint64_t lane_window_size = window_size * pool_.get_transaction_count(index) / pooled_count;
    for (BatchPtr& batch : pool_.get_oldest_batches(index, lane_window_size)) {
      if (!prefetched_hashes_.insert(batch->hash).second) continue;
      weight += batch->weight;
      sample_transaction_count_ += batch->weight;
      batches.push_back(std::move(batch));
      if (weight < prefetch_job_transaction_count_min) continue;
      submit_job(store, std::exchange(batches, {}));
      weight = 0;
    }
  }
  if (!batches.empty()) submit_job(store, std::move(batches));
}

bool BatchPrefetcher::end_sample_without_reads() {
  if (sample_transaction_count_ < sample_transaction_count_min) return false;
  return read_count_ - sample_start_read_count_ <
         std::exchange(sample_transaction_count_, 0) / transactions_per_read_max;
}

void BatchPrefetcher::submit_job(const std::shared_ptr<const IdStore>& store, std::vector<BatchPtr> batches) {
  if (queue_ == nullptr) queue_ = &scheduler_.create_job_queue("id-read-ahead", prefetch_thread_count);
  ++job_count_;
  queue_->submit(
      [store, batches = std::move(batches)] {
        std::vector<AccountSlot> slots;
        for (const BatchPtr& batch : batches)
          std::ranges::copy(list_id_slots(batch->batch.transactions), std::back_inserter(slots));
        store->prefetch_pages(slots);
      },
      [this] {
        --job_count_;
        on_done_();
      });
}

}  // namespace proofledger
