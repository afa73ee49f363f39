#include "ordering/batch_pool.hpp"

namespace proofledger {
namespace {

constexpr size_t finalized_hash_count_max = 65536;

}  // namespace

void BatchPool::add_batch(uint32_t source_index, BatchPtr batch) {
  if (is_in_tail(batch->hash)) return;
  if (!locations_.emplace(batch->hash, Location{source_index, arrival_count_}).second) return;
  Queue& queue = queues_[source_index];
  queue.change_count += batch->governance_change_count;
  queue.transaction_count += batch->weight;
  transaction_count_ += batch->weight;
  queue.batch_by_arrival.emplace(arrival_count_++, std::move(batch));
}

BatchPtr BatchPool::find_batch(const Hash& hash) const {
  const auto found = locations_.find(hash);
  if (found == locations_.end()) return nullptr;
  return queues_[found->second.source_index].batch_by_arrival.at(found->second.arrival);
}

void BatchPool::remove_batch(const Hash& hash) {
  const auto location = locations_.extract(hash);
  if (location.empty()) return;
  Queue& queue = queues_[location.mapped().source_index];
  const auto entry = queue.batch_by_arrival.extract(location.mapped().arrival);
  queue.change_count -= entry.mapped()->governance_change_count;
  queue.transaction_count -= entry.mapped()->weight;
  transaction_count_ -= entry.mapped()->weight;
}

void BatchPool::mark_executed(const OrderedBlock& block) {
  for (const auto& entry : block.batches) {
    remove_batch(entry.hash);
    tail_hashes_.insert(entry.hash);
  }
  executed_batch_count_ += block.batches.size();
}

void BatchPool::mark_rolled_back(const OrderedBlock& block) {
  for (const auto& entry : block.batches) tail_hashes_.extract(entry.hash);
}

void BatchPool::mark_finalized(const OrderedBlock& block) {
  for (const auto& entry : block.batches) {
    tail_hashes_.extract(entry.hash);
    if (finalized_hashes_.insert(entry.hash).second) finalized_order_.push_back(entry.hash);
  }
  for (; finalized_order_.size() > finalized_hash_count_max; finalized_order_.pop_front()) {
    finalized_hashes_.erase(finalized_order_.front());
  }
}

std::vector<BatchPtr> BatchPool::select_batches(size_t transaction_count_target, size_t resource_weight_target) {
  std::vector<std::map<uint64_t, BatchPtr>::const_iterator> cursors;
  cursors.reserve(queues_.size());
  for (const Queue& queue : queues_) cursors.push_back(queue.batch_by_arrival.begin());

  // The turn carries over to the next block, so that lanes share even a nearly full tail fairly.
  std::vector<std::vector<BatchPtr>> selected_by_queue(queues_.size());
  size_t transaction_count = 0;
  size_t resource_weight = 0;
  size_t batch_count = 0;
  size_t change_count = 0;
  size_t candidate_count = locations_.size();
  while (batch_count < std::min<size_t>(candidate_count, block_batch_count_max) &&
         transaction_count < transaction_count_target && resource_weight < resource_weight_target) {
    auto& cursor = cursors[next_queue_index_];
    const auto end = queues_[next_queue_index_].batch_by_arrival.cend();
    if (cursor != end && change_count + cursor->second->governance_change_count > 1) {
      // The rest of this queue waits for the next block.
      candidate_count -= std::distance(std::exchange(cursor, end), end);
    } else if (cursor != end) {
      change_count += cursor->second->governance_change_count;
      transaction_count += cursor->second->weight;
      resource_weight += cursor->second->resource_weight;
      if (transaction_count > block_transaction_count_max) break;
      selected_by_queue[next_queue_index_].push_back((cursor++)->second);
      ++batch_count;
    }
    next_queue_index_ = (next_queue_index_ + 1) % queues_.size();
  }

  // Each lane is contiguous in the block, which shortens the multiproofs of its clients' receipts.
  std::vector<BatchPtr> selected;
  for (const auto& batches : selected_by_queue) selected.insert(selected.end(), batches.begin(), batches.end());
  return selected;
}

std::vector<BatchPtr> BatchPool::get_oldest_batches(uint32_t source_index, size_t transaction_count_target) const {
  std::vector<BatchPtr> batches;
  size_t transaction_count = 0;
  for (const auto& [arrival, batch] : queues_[source_index].batch_by_arrival) {
    if (transaction_count >= transaction_count_target) break;
    transaction_count += batch->weight;
    batches.push_back(batch);
  }
  return batches;
}

std::vector<BatchPtr> BatchPool::remove_lane(uint32_t producer_index) {
  std::vector<BatchPtr> removed;
  for (const Queue& queue : queues_) {
    for (const auto& [arrival, batch] : queue.batch_by_arrival) {
      if (batch->batch.position.producer_index == producer_index) removed.push_back(batch);
    }
  }
  for (const BatchPtr& batch : removed) remove_batch(batch->hash);
  return removed;
}

void BatchPool::remove_leading_changes(const std::function<bool(const Batch&)>& predicate) {
  for (const Queue& queue : queues_) {
    for (auto entry = queue.batch_by_arrival.begin(); queue.change_count != 0;) {
      const BatchPtr batch = (entry++)->second;
      if (batch->governance_change_count == 0) continue;
      if (!predicate(batch->batch)) break;
      remove_batch(batch->hash);
    }
  }
}

}  // namespace proofledger
