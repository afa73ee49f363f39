#include "http_api/batch_result.hpp"

#include <map>

namespace proofledger {
namespace {

constexpr uint32_t retry_delay_ms = 100;

/// Moves the elements that are still referenced to a new list.
template <typename Element>
class ReferenceCollector {
 public:
  explicit ReferenceCollector(std::vector<Element>& elements)
      : elements_(elements), old_elements_(std::exchange(elements, {})) {}

  void update_index(uint32_t& index) {
    const auto [entry, is_new] = new_indexes_.try_emplace(index, elements_.size());
    if (is_new) elements_.push_back(std::move(old_elements_[index]));
    index = entry->second;
  }

 private:
  std::vector<Element>& elements_;
  std::vector<Element> old_elements_;
  std::map<uint32_t, uint32_t> new_indexes_;
};

void set_pending_state(const PaymentRequest& request, const PendingTransaction& pending, TransactionStatus& status) {
  status.state = TransactionState::pending;
  status.height = pending.height;
  const bool is_import = find_imported_id(pending.transaction, request.id) != nullptr;
  if (!is_import && !is_payment_conflict(request.operation, pending.transaction)) status.outcome = pending.outcome;
}

void set_final_state(const PaymentRequest& request, const PaymentStatus& payment, ReceiptIndex index,
                     const BulkLookupAnswer& answer, TransactionStatus& status) {
  const OutcomeProof& proof = answer.receipts[index.proof_index].proof;
  const Transaction& consumer = status.transaction.emplace(get_receipt_transaction(answer, index));
  Outcome outcome = proof.records[index.record_index].outcome;
  bool is_conflict = is_payment_conflict(request.operation, consumer);
  if (payment.original_index) {
    is_conflict = is_payment_conflict(request.operation, get_receipt_transaction(answer, *payment.original_index));
  } else if (payment.state == AttemptState::cancelled && find_imported_id(consumer, request.id) != nullptr) {
    is_conflict = false;
    outcome = Outcome::cancelled;
  }
  status.state = is_conflict ? TransactionState::conflict : TransactionState::final;
  status.height = proof.finality.headers.front().height;
  if (!is_conflict) status.outcome = outcome;
}

}  // namespace

RowResult make_refused_row(const TransactionKey& key, RefusalReason reason) {
  return {.refusal = Refusal{.key = key, .reason = reason, .retry_after_ms = retry_delay_ms}};
}

bool is_payment_conflict(const std::optional<Operation>& requested, const Transaction& consumer) {
  return requested && !std::holds_alternative<AbortAttempt>(consumer.operation) &&
         !std::holds_alternative<CancelId>(consumer.operation) && !is_same_operation(consumer.operation, *requested);
}

std::vector<RowResult> add_payments_answer(std::span<const PaymentRequest> requests, PaymentsAnswer answer,
                                           BatchResult& result) {
  BulkLookupAnswer& transactions = answer.transactions;
  std::vector<PaymentId> ids(requests.size());
  std::ranges::transform(requests, ids.begin(), &PaymentRequest::id);
  const std::vector<PaymentStatus> payments = classify_payments(requests.front().account_id, ids, transactions);
  const auto shift_index = [offset = static_cast<uint32_t>(result.proofs.size())](ReceiptIndex index) {
    return ReceiptIndex{offset + index.proof_index, index.record_index};
  };
  std::vector<RowResult> rows(requests.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const PaymentStatus& payment = payments[index];
    TransactionStatus& status = rows[index].status;
    status.finalized_height = transactions.finalized_height;
    PaymentDetails& details = rows[index].payment.emplace(PaymentDetails{.id = ids[index]});
    if (answer.id_proof && read_id_status(answer.id_proof->proof, ids[index])) {
      details.id_proof_index = result.id_proofs.size();
    }
    if (payment.pending_index) {
      details.attempt = payment.find_open_attempt();
      const PendingTransaction& pending = transactions.pending_transactions[*payment.pending_index];
      set_pending_state(requests[index], pending, status);
      rows[index].pending_transaction = pending.transaction;
    } else if (payment.receipt_index) {
      details.attempt = payment.attempt;
      details.state = payment.state;
      set_final_state(requests[index], payment, *payment.receipt_index, transactions, status);
      status.receipt_index = shift_index(*payment.receipt_index);
      if (const auto& original = payment.original_index) {
        details.original = {shift_index(*original), get_receipt_transaction(transactions, *original)};
      }
    }
  }
  for (BlockReceipts& receipts : transactions.receipts) result.proofs.push_back(std::move(receipts.proof));
  if (answer.id_proof) result.id_proofs.push_back(std::move(*answer.id_proof));
  return rows;
}

void remove_unused_proofs(BatchResult& result) {
  ReferenceCollector proofs(result.proofs);
  ReferenceCollector id_proofs(result.id_proofs);
  for (auto& [status, refusal, payment, pending_transaction, is_void] : result.rows) {
    if (status.receipt_index) proofs.update_index(status.receipt_index->proof_index);
    if (payment && payment->original) proofs.update_index(payment->original->first.proof_index);
    if (payment && payment->id_proof_index) id_proofs.update_index(*payment->id_proof_index);
  }
}

}  // namespace proofledger
