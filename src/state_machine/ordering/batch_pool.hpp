#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "ordering/manifest.hpp"

namespace proofledger {

/// The batches that are not in the executed chain, in one queue for each producer that supplied them. Every
/// transaction count here is a sum of weights.
class BatchPool {
 public:
  explicit BatchPool(size_t producer_count) : queues_(producer_count) {}

  void set_producer_count(size_t producer_count) { queues_.resize(producer_count); }
  /// Queues `batch` unless it is already queued or in the executed tail.
  void add_batch(uint32_t source_index, BatchPtr batch);
  BatchPtr find_batch(const Hash& hash) const;

  /// Removes the batches of a block that was executed, and refuses them until it is finalized or rolled back.
  void mark_executed(const OrderedBlock& block);
  void mark_rolled_back(const OrderedBlock& block);
  void mark_finalized(const OrderedBlock& block);
  bool is_in_tail(const Hash& hash) const { return tail_hashes_.contains(hash); }
  /// Ordering a batch twice is harmless, so only the most recent final batches are remembered.
  bool is_recently_finalized(const Hash& hash) const { return finalized_hashes_.contains(hash); }

  /// Returns batches for the next block, round-robin over the queues, until they have `transaction_count_target`
  /// transactions or `resource_weight_target`, or the block is full. They stay queued until mark_executed().
  std::vector<BatchPtr> select_batches(size_t transaction_count_target, size_t resource_weight_target = SIZE_MAX);
  /// Returns the oldest batches of one queue, until they have `transaction_count_target` transactions.
  std::vector<BatchPtr> get_oldest_batches(uint32_t source_index, size_t transaction_count_target) const;
  /// Removes and returns all batches of one producer's lane, whoever supplied them.
  std::vector<BatchPtr> remove_lane(uint32_t producer_index);
  /// Removes the oldest batch with a membership change from each queue, for as long as `predicate` holds for it.
  void remove_leading_changes(const std::function<bool(const Batch&)>& predicate);

  size_t get_transaction_count() const { return transaction_count_; }
  size_t get_transaction_count(uint32_t source_index) const { return queues_[source_index].transaction_count; }
  /// Returns the number of governance changes in one queue.
  size_t get_change_count(uint32_t source_index) const { return queues_[source_index].change_count; }
  /// Returns the number of batches ever marked executed.
  uint64_t get_executed_batch_count() const { return executed_batch_count_; }

 private:
  struct Queue {
    std::map<uint64_t, BatchPtr> batch_by_arrival;
    size_t transaction_count = 0;
    size_t change_count = 0;
  };
  struct Location {
    uint32_t source_index = 0;
    uint64_t arrival = 0;
  };

  void remove_batch(const Hash& hash);

  std::vector<Queue> queues_;
  std::map<Hash, Location> locations_;
  std::multiset<Hash> tail_hashes_;
  std::set<Hash> finalized_hashes_;
  std::deque<Hash> finalized_order_;
  size_t transaction_count_ = 0;
  uint64_t arrival_count_ = 0;
  uint64_t executed_batch_count_ = 0;
  size_t next_queue_index_ = 0;
};

}  // namespace proofledger
