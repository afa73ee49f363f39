#include "ordering/resource_weight.hpp"

#include "ledger/attempt.hpp"
#include "ordering/batch.hpp"

namespace proofledger {

uint64_t sum_resource_weights(std::span<const Transaction> transactions) {
  uint64_t weight = 0;
  // The account and the first attempt of the previous slot.
  std::optional<std::pair<AccountId, PaymentAttempt>> previous_slot;
  for (const Transaction& transaction : transactions) {
    weight += sum_memory_weights({&transaction, 1});
    visit_used_attempts(
        transaction, Outcome::applied, [&](AccountId account_id, PaymentAttempt payment, AttemptState /*state*/) {
          payment.id = replace_payment_number(payment.id, get_payment_number(payment.id) - get_state_index(payment.id));
          const std::pair slot(account_id, payment);
          if (std::exchange(previous_slot, slot) != slot) weight += id_slot_weight;
        });
  }
  return weight;
}

}  // namespace proofledger
