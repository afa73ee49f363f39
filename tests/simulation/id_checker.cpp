#include "simulation/id_checker.hpp"

#include "base/hex.hpp"
#include "simulation/check.hpp"

namespace proofledger {

void IdChecker::add_outcome(const Transaction& transaction, const OutcomeRecord& record, Height height) {
  AttemptState state = record.outcome == Outcome::cancelled ? AttemptState::cancelled : AttemptState::failed;
  if (record.outcome == Outcome::applied || record.outcome == Outcome::unchanged) state = AttemptState::applied;
  if (transaction.payment) add_attempt(transaction.sender, *transaction.payment, {record, height, state});
  if (record.outcome != Outcome::applied) return;
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation)) {
    if (cosignature.payment) add_attempt(cosignature.account_id, *cosignature.payment, {record, height, state});
  }
  if (const auto* import = find_kind<ImportIds>(transaction.operation)) {
    for (const auto& [id, original] : import->ids) {
      add_attempt(transaction.sender, {id}, {record, height, original ? state : AttemptState::cancelled});
    }
  }
}

void IdChecker::add_attempt(AccountId account_id, const PaymentAttempt& payment, const FinalAttempt& attempt) {
  std::vector<FinalAttempt>& attempts = attempts_[{account_id, payment.id}];
  PROOFLEDGER_CHECK(attempts.empty() || attempts.back().state == AttemptState::failed,
                    "the id {} of account {} is {} at height {}, and used again at height {}", format_hex(payment.id),
                    account_id, get_attempt_state_name(attempts.back().state), attempts.back().height, attempt.height);
  PROOFLEDGER_CHECK(payment.attempt == attempts.size(),
                    "the id {} of account {} uses attempt {} at height {}, expected {}", format_hex(payment.id),
                    account_id, payment.attempt, attempt.height, attempts.size());
  attempts.push_back(attempt);
}

const IdChecker::FinalAttempt* IdChecker::find_attempt(AccountId account_id, const PaymentAttempt& payment) const {
  const auto entry = attempts_.find({account_id, payment.id});
  return entry != attempts_.end() && payment.attempt < entry->second.size() ? &entry->second[payment.attempt] : nullptr;
}

IdStatus IdChecker::get_status(AccountId account_id, const PaymentId& id, Height height) const {
  IdStatus status{id};
  for (uint16_t attempt = 0;; ++attempt) {
    const FinalAttempt* used = find_attempt(account_id, {id, attempt});
    if (used == nullptr || used->height > height) return status;
    status = {id, attempt, used->state};
  }
}

}  // namespace proofledger
