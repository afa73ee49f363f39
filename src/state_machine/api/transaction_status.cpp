#include "api/transaction_status.hpp"

#include <map>

#include "api/consumed_keys.hpp"

namespace proofledger {
namespace {

void set_outcome(const StatusRequest& request, const Transaction& consumer, Outcome outcome,
                 TransactionStatus& status) {
  if (!is_requested_operation(request, consumer)) return;
  status.outcome = outcome;
  status.is_cancelled = !request.operation && std::holds_alternative<CancelNonces>(consumer.operation);
}

void set_final_state(const StatusRequest& request, const BulkLookupAnswer& answer, ReceiptIndex index,
                     TransactionStatus& status) {
  const BlockReceipts& receipts = answer.receipts[index.proof_index];
  const Transaction& transaction = status.transaction.emplace(receipts.transactions[index.record_index]);
  const bool is_requested = is_requested_operation(request, transaction);
  status.state = is_requested ? TransactionState::final : TransactionState::conflict;
  status.height = receipts.proof.finality.headers.front().height;
  status.receipt_index = index;
  set_outcome(request, transaction, receipts.proof.records[index.record_index].outcome, status);
}

}  // namespace

bool is_requested_operation(const StatusRequest& request, const Transaction& consumer) {
  return !request.operation || ((request.key.payment || consumer.nonce == request.key.nonce) &&
                                is_same_operation(consumer.operation, *request.operation));
}

std::vector<TransactionStatus> classify_transactions(std::span<const StatusRequest> requests,
                                                     const BulkLookupAnswer& answer) {
  ConsumedKeyMap<ReceiptIndex> receipts;
  visit_receipts(answer, [&](const Transaction& transaction, Outcome outcome, ReceiptIndex index) {
    receipts.add_transaction(transaction, outcome, index);
  });
  ConsumedKeyMap<const PendingTransaction*> pending_transactions;
  for (const PendingTransaction& pending : answer.pending_transactions) {
    pending_transactions.add_transaction(pending.transaction, pending.outcome, &pending);
  }

  std::vector<TransactionStatus> statuses;
  statuses.reserve(requests.size());
  for (const StatusRequest& request : requests) {
    TransactionStatus& status = statuses.emplace_back(TransactionStatus{.finalized_height = answer.finalized_height});
    // Expiry comes last: a paid transfer passes its expiry height too.
    if (const ReceiptIndex* index = receipts.find_value(request.key)) {
      set_final_state(request, answer, *index, status);
    } else if (const auto* const* pending = pending_transactions.find_value(request.key)) {
      status.state = TransactionState::pending;
      status.height = (*pending)->height;
      set_outcome(request, (*pending)->transaction, (*pending)->outcome, status);
    } else if (request.expiry_height && *request.expiry_height <= answer.finalized_height) {
      status.state = TransactionState::expired;
    }
  }
  return statuses;
}

Result<std::vector<TransactionStatus>> verify_statuses(
    std::span<const StatusRequest> requests, const BulkLookupAnswer& answer,
    const std::function<Result<AccountProofAnswer>(const AccountProofQuery&)>& prove_account) {
  std::vector<TransactionStatus> statuses = classify_transactions(requests, answer);
  std::map<AccountId, Result<AccountProofAnswer>> proofs;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (statuses[index].state != TransactionState::expired) continue;
    const auto& [sender, nonce, payment] = requests[index].key;
    if (payment) {
      statuses[index].state = TransactionState::unknown;
      continue;
    }
    const auto [entry, is_new] = proofs.try_emplace(sender);
    Result<AccountProofAnswer>& proof = entry->second;
    if (is_new || (proof && proof->proof.account.is_nonce_omitted(nonce))) proof = prove_account({sender, nonce});
    if (!proof && proof.error().code != "unknown_account") return tl::unexpected(proof.error());
    if (proof && proof->finality.headers.front().height >= requests[index].expiry_height &&
        proof->proof.account.is_nonce_unused(nonce)) {
      statuses[index].finalized_height = proof->finality.headers.front().height;
    } else {
      statuses[index].state = TransactionState::unknown;
    }
  }
  return statuses;
}

}  // namespace proofledger
