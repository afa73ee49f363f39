#pragma once

#include <atomic>

#include "client/payment_attempts.hpp"
#include "client/signing.hpp"

namespace proofledger {

struct PayerOptions {
  /// Without it, the payer only looks up.
  std::optional<KeySeed> key_seed;
  /// The key of each account that a cosignature names.
  KeySeeds cosigner_key_seeds;
  /// No block with a later timestamp executes a payment, which then ends as `unknown` with the error "expired". Without
  /// it, each signature is valid for 10 minutes, and is renewed until the client's submission_timeout.
  std::optional<uint64_t> expiry_time_ms;
  /// For wallets with signers. key_seed is then a signer's key or the hot key.
  ApprovalSource approval_source;
};

/// Pays and looks up the payment ids of one wallet, and stores nothing. The methods block, and are thread-safe. For
/// throughput, call them from several threads with some thousand payments each.
class Payer {
 public:
  Payer(Client& client, AccountId account_id, PayerOptions options = {});

  /// Returns one result for each payment, in order. A new payment takes one round of finality. After the client has
  /// detected a lost block, unresolved payments have the error "chain_mismatch".
  std::vector<PaymentResult> send_payments(std::span<const KeyedPayment> payments) const;
  PaymentResult send_payment(const KeyedPayment& payment) const;
  /// Follows a transaction of the wallet that has a payment and all its signatures. It signs nothing. See
  /// KeyedPayment for `key`.
  PaymentResult submit_transaction(const Transaction& transaction, std::string_view key = {}) const;

  /// Returns the proven state of each id, in order: `unused`, `applied`, `failed` or `cancelled`.
  Result<std::vector<PaymentResult>> look_up_payments(std::span<const PaymentId> ids) const;
  Result<PaymentResult> look_up_payment(const PaymentId& id) const;
  /// Like look_up_payments(), but also finds a payment of the key that the wallet's import did not match. A result has
  /// the error "possible_duplicate" if such a payment only has the operation and the 16-bit tag of the key. For a
  /// CancelId or AbortAttempt, the tag suffices.
  Result<std::vector<PaymentResult>> look_up_keys(std::span<const KeyedPayment> payments) const;
  /// Fails with the error of the result.
  Result<PaymentResult> look_up_key(const KeyedPayment& payment) const;

 private:
  class Run;

  /// Returns true if the wallet's import has recorded unmatched payments. Fails with "import_required" if it still can.
  Result<bool> has_unmatched_payments() const;
  /// Returns, by index, the result of each key that only an unmatched payment has used.
  Result<std::map<size_t, PaymentResult>> find_unmatched_payments(std::span<const KeyedPayment> payments) const;

  Client& client_;
  AccountId account_id_;
  PayerOptions options_;
  /// It is final, because no id can be imported in the mode `ids`.
  mutable std::atomic<std::optional<bool>> has_unmatched_payments_{std::nullopt};
};

}  // namespace proofledger
