#include "ordering/lane.hpp"

namespace proofledger {
namespace {

/// A lane waits for two intervals after this many transactions in one wait, which is 25,600 a second by default. Each
/// batch costs every holder a signature check, a packet and three thread wake-ups. See
/// journal/decisions/ordering/data-path.md.
constexpr uint64_t busy_transaction_count_min = 128;

}  // namespace

Lane::Lane(const Runtime& runtime, Options options)
    : scheduler_(runtime.scheduler),
      options_(std::move(options)),
      next_position_{.producer_index = options_.producer_index, .incarnation = runtime.random.draw_uint64()} {}

void Lane::append(std::span<const Transaction> transactions) {
  for (const Transaction& transaction : transactions) {
    const uint32_t weight = get_weight(transaction);
    // A change has a batch of its own, because holders may drop that batch.
    const bool is_change = is_governance_change(transaction.operation);
    if ((is_change && !unsealed_.empty()) || unsealed_weight_ + weight > batch_transaction_count_max) seal();
    unsealed_.push_back(transaction);
    unsealed_weight_ += weight;
    appended_count_ += weight;
    if (is_change || unsealed_weight_ == batch_transaction_count_max) seal();
  }
  if (!is_waiting_) seal_and_wait();
}

void Lane::seal() {
  BatchPtr batch = seal_batch(options_.chain_id, options_.key, next_position_, std::exchange(unsealed_, {}));
  unsealed_weight_ = 0;
  ++next_position_.sequence;
  next_position_.previous_hash = batch->hash;
  options_.on_sealed(std::move(batch));
}

void Lane::seal_and_wait() {
  const bool is_busy =
      appended_count_ - std::exchange(appended_count_before_wait_, appended_count_) >= busy_transaction_count_min;
  is_waiting_ = !unsealed_.empty();
  if (!is_waiting_) return;
  seal();
  scheduler_.schedule(options_.batch_interval * (is_busy ? 2 : 1), [this] { seal_and_wait(); });
}

}  // namespace proofledger
