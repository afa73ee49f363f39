#pragma once

#include <functional>

#include "api/messages.hpp"

namespace proofledger {

struct StatusRequest {
  TransactionKey key;
  /// Without it, the state is never `expired`.
  std::optional<Height> expiry_height;
  /// Without it, the state is never `conflict`.
  std::optional<Operation> operation;
};

enum class TransactionState : uint8_t {
  /// Never evidence of non-payment.
  unknown,
  pending,
  final,
  /// The nonce is unused at a final height that is at least the expiry height.
  expired,
  /// Another operation consumed the nonce.
  conflict,
};

constexpr const char* get_state_name(TransactionState state) {
  return std::array{"unknown", "pending", "final", "expired", "conflict"}.at(static_cast<size_t>(state));
}

/// Returns true if the payer should submit again with the same nonce; after `expired`, with a later expiry height.
constexpr bool should_resubmit(TransactionState state) {
  return state == TransactionState::unknown || state == TransactionState::expired;
}

/// Identifies answer.receipts[proof_index].proof.records[record_index].
struct ReceiptIndex {
  uint32_t proof_index = 0;
  uint32_t record_index = 0;
};

/// Calls visit(transaction, outcome, index) for each receipt of `answer`, which must have a transaction for each
/// record.
template <typename Visitor>
void visit_receipts(const BulkLookupAnswer& answer, const Visitor& visit) {
  for (uint32_t proof_index = 0; proof_index < answer.receipts.size(); ++proof_index) {
    const auto& [proof, transactions] = answer.receipts[proof_index];
    for (uint32_t index = 0; index < transactions.size(); ++index) {
      visit(transactions[index], proof.records[index].outcome, ReceiptIndex{proof_index, index});
    }
  }
}

inline const Transaction& get_receipt_transaction(const BulkLookupAnswer& answer, ReceiptIndex index) {
  return answer.receipts[index.proof_index].transactions[index.record_index];
}

struct TransactionStatus {
  TransactionState state = TransactionState::unknown;
  /// The height at which the state is valid.
  Height finalized_height = 0;
  /// The block that consumed the nonce.
  std::optional<Height> height;
  /// Of the requested operation, so never for a conflict.
  std::optional<Outcome> outcome;
  /// The transaction that consumed the nonce, for `final` and `conflict`.
  std::optional<Transaction> transaction;
  std::optional<ReceiptIndex> receipt_index;
  /// The request names no operation, and `outcome` is that of a cancellation, so it does not mean a payment.
  bool is_cancelled = false;
};

/// Returns true if `consumer`, which consumed the requested key, is the requested operation. Another expiry height or
/// signature makes no difference.
bool is_requested_operation(const StatusRequest& request, const Transaction& consumer);

/// Returns one status for each request. Each receipt of `answer` must have a header, and a transaction for each record.
std::vector<TransactionStatus> classify_transactions(std::span<const StatusRequest> requests,
                                                     const BulkLookupAnswer& answer);

/// Like classify_transactions(), but a state is `expired` only if the verified proof from `prove_account` shows it, and
/// `unknown` otherwise. It never shows that for an attempt.
Result<std::vector<TransactionStatus>> verify_statuses(
    std::span<const StatusRequest> requests, const BulkLookupAnswer& answer,
    const std::function<Result<AccountProofAnswer>(const AccountProofQuery&)>& prove_account);

}  // namespace proofledger
