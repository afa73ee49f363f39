#include "ordering/resource_weight.hpp"

#include "ledger/attempt.hpp"
#include "ledger/executor.hpp"

namespace proofledger {
namespace {

/// The tail keeps about 175 bytes for each salted account.
constexpr uint32_t salted_accounts_per_weight = 4;
/// A change of a ReservationSet copies a path in the executor and in the committer.
constexpr uint64_t reservation_change_weight = 4;
/// Both also copy the signers.
constexpr uint64_t control_change_weight = 2;

uint64_t get_section_weight(const Operation& operation) {
  if (const auto* salting = find_kind<SaltAccounts>(operation)) {
    return std::min(salting->last_account - salting->first_account, salted_account_count_max) /
           salted_accounts_per_weight;
  }
  return find_kind<Reserve>(operation) != nullptr || find_resolution(operation) ? reservation_change_weight : 0;
}

}  // namespace

uint64_t sum_resource_weights(std::span<const Transaction> transactions) {
  uint64_t weight = 0;
  // The account and the first attempt of the previous slot.
  std::optional<std::pair<AccountId, PaymentAttempt>> previous_slot;
  for (const Transaction& transaction : transactions) {
    weight += get_weight(transaction) + get_section_weight(transaction.operation);
    visit_used_attempts(
        transaction, Outcome::applied, [&](AccountId account_id, PaymentAttempt payment, AttemptState /*state*/) {
          payment.id = replace_payment_number(payment.id, get_payment_number(payment.id) - get_state_index(payment.id));
          const std::pair slot(account_id, payment);
          if (std::exchange(previous_slot, slot) != slot) weight += id_slot_weight;
        });
  }
  return weight;
}

uint64_t sum_state_weights(const ExecutedBlock& block) {
  return (control_change_weight * block.control_change_count) + block.added_nonce_leaf_count;
}

}  // namespace proofledger
