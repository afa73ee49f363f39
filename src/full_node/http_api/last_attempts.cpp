#include "http_api/last_attempts.hpp"

#include <set>

namespace proofledger {
namespace {

/// Returns true if an earlier attempt may have ended the id. A used attempt gets its receipt instead of a refusal.
bool may_hide_earlier_attempt(const Transaction& transaction, RefusalReason reason) {
  using enum RefusalReason;
  if (reason == attempt_not_open) return true;
  return transaction.payment && transaction.payment->attempt > 0 &&
         (reason == expired || reason == wrong_generation || reason == wrong_key || reason == not_authorized);
}

bool needs_lookup(const Transaction& transaction, const RowResult& row) {
  if (row.refusal) return may_hide_earlier_attempt(transaction, row.refusal->reason);
  if (!row.payment) return false;
  return row.payment->state == AttemptState::failed ||
         (row.status.transaction && find_imported_id(*row.status.transaction, row.payment->id) != nullptr);
}

bool is_id_ended(const RowResult& row) {
  const AttemptState state = row.payment.value().state;
  return state == AttemptState::applied || state == AttemptState::cancelled;
}

RefusalReason select_refusal(const std::optional<QueryError>& error) {
  for (const RefusalReason reason : {RefusalReason::overloaded, RefusalReason::quota_exceeded, RefusalReason::pruned}) {
    if (error && error->code == ErrorCode::from_name(get_refusal_name(reason))) return reason;
  }
  return RefusalReason::not_ready;
}

}  // namespace

LastAttemptLookup::LastAttemptLookup(std::span<const Transaction> submitted, BatchResult result)
    : submitted_(submitted), result_(std::move(result)) {
  std::vector<PaymentRequest> requests;
  std::set<AccountId> account_ids;
  for (size_t index = 0; index < submitted.size(); ++index) {
    const Transaction& transaction = submitted[index];
    if (!needs_lookup(transaction, result_.rows[index])) continue;
    if (account_ids.size() == lookup_account_count_max && !account_ids.contains(transaction.sender)) {
      result_.rows[index] = make_refused_row(get_transaction_key(transaction), RefusalReason::overloaded);
      continue;
    }
    account_ids.insert(transaction.sender);
    row_indexes_.push_back(index);
    requests.push_back({transaction.sender, transaction.payment.value().id, transaction.operation});
  }
  lookup_ = std::make_shared<PaymentLookup>(std::move(requests), ProofScope::failed_ids);
}

BatchResult LastAttemptLookup::take_result() {
  std::vector<std::optional<RowResult>> rows = lookup_->take_rows(result_);
  const RefusalReason reason = select_refusal(lookup_->get_error());
  for (size_t index = 0; index < rows.size(); ++index) {
    const Transaction& transaction = submitted_[row_indexes_[index]];
    RowResult& row = result_.rows[row_indexes_[index]];
    // An attempt can still open unless its id is applied or cancelled.
    if (row.refusal && rows[index] && !is_id_ended(*rows[index])) continue;
    row = std::move(rows[index]).value_or(make_refused_row(get_transaction_key(transaction), reason));
    if (row.status.transaction == transaction) row.status.transaction.reset();
  }
  remove_unused_proofs(result_);
  return std::move(result_);
}

}  // namespace proofledger
