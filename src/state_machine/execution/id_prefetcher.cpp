#include "execution/id_prefetcher.hpp"

#include "ledger/id_slots.hpp"

namespace proofledger {
namespace {

/// Each keeps many reads in flight. More threads cost more CPU time, and did not raise a disk's rate.
constexpr unsigned thread_count = 4;
constexpr size_t job_transaction_count_min = 256;

}  // namespace

bool IdPrefetcher::prepare_block(const std::shared_ptr<IdStore>& store, const BlockPtr& block,
                                 const Callback& on_done) {
  if (store->has_failed() || job_count_ != 0) return false;
  if (read_set_ && block_.lock() == block) return true;
  read_set_.reset();
  const std::span<const Transaction> transactions = block->transactions;
  if (!store->get_page_directory() || std::ranges::none_of(transactions, has_id_slots)) return true;
  if (queue_ == nullptr) queue_ = &scheduler_.create_job_queue("id-prefetch", thread_count);
  const size_t job_size = std::max(job_transaction_count_min, (transactions.size() + thread_count - 1) / thread_count);
  job_count_ = (transactions.size() + job_size - 1) / job_size;
  read_set_ = std::make_shared<IdReadSet>(store, job_count_);
  block_ = block;
  for (size_t offset = 0; offset < transactions.size(); offset += job_size) {
    const auto part = transactions.subspan(offset, std::min(job_size, transactions.size() - offset));
    // `block` keeps `part` alive.
    queue_->submit([block, part, read_set = read_set_,
                    part_index = offset / job_size] { read_set->read_part(part_index, list_id_slots(part)); },
                   [this, on_done] {
                     if (--job_count_ == 0) on_done();
                   });
  }
  return false;
}

IdReadSetPtr IdPrefetcher::take_read_set(const BlockPtr& block) {
  return job_count_ == 0 && block_.lock() == block ? std::exchange(read_set_, nullptr) : nullptr;
}

}  // namespace proofledger
