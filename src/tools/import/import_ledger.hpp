#pragma once

#include "import/key_matches.hpp"
#include "payout/payout.hpp"

namespace proofledger {

/// Reads and sends the transactions with a wallet's reserved ids. All are signed for one generation, so none executes
/// after a restore that may have changed the history from which it was computed.
class ImportLedger {
 public:
  /// `context` must be proven before the history is read. Without `key_seed`, the object only reads.
  ImportLedger(Wallet& wallet, const std::optional<KeySeed>& key_seed, const SigningContext& context);

  /// Of api/unmatched_payments.hpp, as of the last call of read_imported_ids(), whose result omits them.
  const std::set<PaymentId>& get_unmatched_ids() const { return unmatched_ids_; }
  /// Returns the height of the wallet's begin_import, or nothing. `proof_height` is the lowest acceptable final height.
  Result<std::optional<Height>> find_begin_height(Height proof_height) const;
  /// Returns what earlier runs have imported. It precedes import_ids().
  Result<KeyMatches> read_imported_ids(Height proof_height);

  /// Each returns once its transactions are final and applied. This one returns the height.
  Result<Height> begin_import() const;
  Status import_ids(std::span<const ImportedId> ids);
  Status enable_ids() const;

 private:
  /// Returns the height of the receipt.
  Result<Height> send_operation(const PaymentId& id, const Operation& operation) const;
  Result<std::vector<PaymentResult>> look_up_ids(std::span<const PaymentId> ids, Height proof_height) const;

  Wallet& wallet_;
  std::optional<KeySeed> key_seed_;
  SigningContext context_;
  /// Of the final import_ids. They have consecutive reserved ids, and each is sent only after its sender has read all
  /// earlier ones, so concurrent runs cannot record contradicting matches.
  uint32_t record_count_ = 0;
  std::set<PaymentId> unmatched_ids_;
};

}  // namespace proofledger
