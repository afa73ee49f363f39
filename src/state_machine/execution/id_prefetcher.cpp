#include "execution/id_prefetcher.hpp"

#include "execution/prefetch_limits.hpp"
#include "ledger/id_slots.hpp"

namespace proofledger {

IdReadSetPtr read_block_ids(const std::shared_ptr<const IdStore>& store, const Block& block) {
  const std::vector<AccountSlot> slots = list_id_slots(block.transactions);
  if (slots.empty()) return nullptr;
  const auto read_set = std::make_shared<IdReadSet>(store, 1);
  read_set->read_part(0, slots);
  return read_set;
}

bool IdPrefetcher::prepare_block(const std::shared_ptr<IdStore>& store, const BlockPtr& block,
                                 const Callback& on_done) {
  if (store->has_failed()) return false;
  BlockReads& reads = reads_[block->descriptor.height];
  if (reads.job_count != 0) return false;
  if (reads.block.lock() == block) return true;
  reads = {.block = block};
  const std::span<const Transaction> transactions = block->transactions;
  if (!store->get_page_directory() || std::ranges::none_of(transactions, has_id_slots)) return true;
  if (queue_ == nullptr) queue_ = &scheduler_.create_job_queue("id-prefetch", prefetch_thread_count);
  const size_t job_size = std::max(prefetch_job_transaction_count_min,
                                   (transactions.size() + prefetch_thread_count - 1) / prefetch_thread_count);
  reads.job_count = (transactions.size() + job_size - 1) / job_size;
  reads.read_set = std::make_shared<IdReadSet>(store, reads.job_count);
  for (size_t offset = 0; offset < transactions.size(); offset += job_size) {
    const auto part = transactions.subspan(offset, std::min(job_size, transactions.size() - offset));
    // `block` keeps `part` alive.
    queue_->submit([block, part, read_set = reads.read_set,
                    part_index = offset / job_size] { read_set->read_part(part_index, list_id_slots(part)); },
                   [&reads, on_done] {
                     if (--reads.job_count == 0) on_done();
                   });
  }
  return false;
}

IdReadSetPtr IdPrefetcher::take_read_set(const BlockPtr& block) {
  const Height height = block->descriptor.height;
  IdReadSetPtr read_set;
  for (auto entry = reads_.begin(); entry != reads_.end() && entry->first <= height;) {
    BlockReads& reads = entry->second;
    if (reads.job_count == 0 && reads.block.lock() == block) read_set = reads.read_set;
    entry = reads.job_count == 0 ? reads_.erase(entry) : std::next(entry);
  }
  return read_set;
}

void IdPrefetcher::clear_read_set() {
  std::erase_if(reads_, [](const auto& entry) { return entry.second.job_count == 0; });
  for (auto& [height, reads] : reads_) reads = {.job_count = reads.job_count};
}

}  // namespace proofledger
