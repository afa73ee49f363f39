#include "wallet/used_key_check.hpp"

#include "ledger/attempt.hpp"

namespace proofledger {

void UsedKeyCheck::add_receipt(const Transaction& transaction, Outcome outcome) {
  if (transaction.sender == account_id_ && !transaction.payment)
    nonce_count_ += get_last_nonce(transaction) - transaction.nonce + 1;
  visit_used_attempts(transaction, outcome, [&](AccountId owner, const PaymentAttempt& payment, AttemptState state) {
    if (owner != account_id_) return;
    if (++attempt_count_ > attempt_count_max) ids_.reset();
    if (ids_) ids_->set_state(derive_id_slot(payment), get_state_index(payment.id), state);
  });
}

Status UsedKeyCheck::check_account(const Account& account) const {
  // A proof with omitted_nonces gives only a lower bound.
  uint64_t nonce_count_min = account.next_nonce;
  for (const auto& [first, last] : account.used_nonces) nonce_count_min += last - first + 1;
  const bool has_all_ids = !ids_ || ids_->compute_root() == find_section(account.sections, id_section_type);
  if (has_all_ids && nonce_count_ >= nonce_count_min) return {};
  return make_error("statement_inconsistent", "the entries of wallet {} lack a transaction that used one of its {}",
                    account_id_, has_all_ids ? "nonces" : "ids");
}

}  // namespace proofledger
