#pragma once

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
  /// Follows a transaction of the wallet that has a payment and all its signatures. It signs nothing.
  PaymentResult submit_transaction(const Transaction& transaction) const;

  /// Returns the proven state of each id, in order: `unused`, `applied`, `failed` or `cancelled`.
  Result<std::vector<PaymentResult>> look_up_payments(std::span<const PaymentId> ids) const;
  Result<PaymentResult> look_up_payment(const PaymentId& id) const;

 private:
  class Run;

  Client& client_;
  AccountId account_id_;
  PayerOptions options_;
};

}  // namespace proofledger
