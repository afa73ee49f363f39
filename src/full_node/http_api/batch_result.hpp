#pragma once

#include "api/payment_status.hpp"

namespace proofledger {

/// The further results of a row that has a payment id.
struct PaymentDetails {
  PaymentId id;
  /// The one that the row's status describes.
  std::optional<uint16_t> attempt;
  /// Unused unless the row has a receipt.
  AttemptState state = AttemptState::unused;
  /// The transaction that an import names, with its receipt.
  std::optional<std::pair<ReceiptIndex, Transaction>> original;
  /// In BatchResult::id_proofs.
  std::optional<uint32_t> id_proof_index;
  /// The id is unused, but an unmatched payment of the wallet's import has the tag of its key.
  bool is_ambiguous = false;
};

/// What is known about one submitted transaction, nonce or id.
struct RowResult {
  /// Without a transaction if the submitted one consumed the key.
  TransactionStatus status;
  std::optional<Refusal> refusal;
  std::optional<PaymentDetails> payment;
  /// Only from a look-up.
  std::optional<Transaction> pending_transaction;
  /// The key is unused, and the look-up names an operation that can never execute.
  bool is_void = false;
};

/// `reason` must be retryable.
RowResult make_refused_row(const TransactionKey& key, RefusalReason reason);

struct BatchResult {
  Height finalized_height = 0;
  std::vector<RowResult> rows;
  std::vector<OutcomeProof> proofs;
  std::vector<IdProofAnswer> id_proofs;
};

/// Returns true if `consumer` has used the id for something other than `requested`. An abort or cancellation has not.
bool is_payment_conflict(const std::optional<Operation>& requested, const Transaction& consumer);

/// Appends the proofs of `answer` to `result`, and returns a row for each request. All are of one account.
std::vector<RowResult> add_payments_answer(std::span<const PaymentRequest> requests, PaymentsAnswer answer,
                                           BatchResult& result);

void remove_unused_proofs(BatchResult& result);

}  // namespace proofledger
