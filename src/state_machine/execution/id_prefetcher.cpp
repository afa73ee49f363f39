#include "execution/id_prefetcher.hpp"

#include "ledger/id_slots.hpp"

namespace proofledger {
namespace {

/// The reads that are queued at the disk.
constexpr unsigned thread_count = 16;
constexpr size_t job_transaction_count_min = 16;

}  // namespace

bool IdPrefetcher::prepare_block(const std::shared_ptr<IdStore>& store, const BlockPtr& block,
                                 const Callback& on_done) {
  if (store->has_failed() || job_count_ != 0) return false;
  if (!store->has_pages() || (store_.lock() == store && block_.lock() == block)) return true;
  const std::span<const Transaction> transactions = block->transactions;
  if (std::ranges::find(transactions, TransactionFormat::version_2, &Transaction::format) == transactions.end())
    return true;
  if (queue_ == nullptr) queue_ = &scheduler_.create_job_queue("id-prefetch", thread_count);
  store_ = store;
  block_ = block;
  const size_t job_size = std::max(job_transaction_count_min, (transactions.size() + thread_count - 1) / thread_count);
  for (size_t offset = 0; offset < transactions.size(); offset += job_size) {
    ++job_count_;
    const size_t count = std::min(job_size, transactions.size() - offset);
    queue_->submit([=] { store->prefetch_pages(list_id_slots(std::span(block->transactions).subspan(offset, count))); },
                   [this, on_done] {
                     if (--job_count_ == 0) on_done();
                   });
  }
  return false;
}

}  // namespace proofledger
