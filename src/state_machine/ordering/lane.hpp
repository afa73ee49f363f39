#pragma once

#include <functional>

#include "ordering/batch.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Seals the transactions that this producer admitted into a hash chain of signed batches.
class Lane {
 public:
  struct Options {
    Hash chain_id;
    uint32_t producer_index = 0;
    const SigningKey& key;
    /// Shortest interval between two batches that are not full. The first batch after a pause is sealed at once.
    Duration batch_interval;
    std::function<void(BatchPtr)> on_sealed;
  };

  Lane(const Runtime& runtime, Options options);

  void append(std::span<const Transaction> transactions);
  // Both count each transaction by its weight, as the BatchPool does.
  size_t get_unsealed_count() const { return unsealed_weight_; }
  uint64_t get_appended_count() const { return appended_count_; }

 private:
  void seal();
  void seal_and_wait();

  Scheduler& scheduler_;
  Options options_;
  LanePosition next_position_;
  std::vector<Transaction> unsealed_;
  uint64_t unsealed_weight_ = 0;
  uint64_t appended_count_ = 0;
  uint64_t appended_count_before_wait_ = 0;
  bool is_waiting_ = false;
};

}  // namespace proofledger
