#pragma once

#include "api/transaction_status.hpp"
#include "ledger/attempt.hpp"

namespace proofledger {

struct PaymentRequest {
  AccountId account_id = 0;
  PaymentId id;
  /// Without it, the payment is never a conflict.
  std::optional<Operation> operation;
  /// Set if the caller named the id by its idempotency key.
  std::optional<std::string> key;
};

/// What a PaymentsAnswer has for one id.
struct PaymentStatus {
  /// Of the last used attempt that has a receipt, or unused. Only an IdProof shows that no later one is used.
  AttemptState state = AttemptState::unused;
  uint16_t attempt = 0;
  std::optional<ReceiptIndex> receipt_index;
  /// For an imported id, the applied transaction that the import names, if the wallet signed or cosigned it.
  std::optional<ReceiptIndex> original_index;
  /// In pending_transactions, of the open attempt.
  std::optional<uint32_t> pending_index;

  /// Returns nothing if the id is applied or cancelled.
  std::optional<uint16_t> find_open_attempt() const {
    if (state == AttemptState::unused) return 0;
    return state == AttemptState::failed ? std::optional<uint16_t>(attempt + 1) : std::nullopt;
  }
};

/// Returns the entry of `id`, or null unless `transaction` is an import_ids that lists it.
const ImportedId* find_imported_id(const Transaction& transaction, const PaymentId& id);

/// Returns true if `account_id` is the sender or a cosigner.
bool is_signer(const Transaction& transaction, AccountId account_id);

/// Returns one status for each id. It verifies no proof. `answer` must have a transaction for each record.
std::vector<PaymentStatus> classify_payments(AccountId account_id, std::span<const PaymentId> ids,
                                             const BulkLookupAnswer& answer);

}  // namespace proofledger
