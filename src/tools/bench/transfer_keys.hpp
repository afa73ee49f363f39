#pragma once

#include "bench/load_options.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// Gives the transfers of a generated load idempotency keys that no other run has. Thread-safe.
class TransferKeys {
 public:
  TransferKeys(const Hash& chain_id, const LoadOptions& options, AccountId hot_wallet);

  /// Replaces the nonces of those transactions that the key form selects. A consecutive key ends with that nonce.
  void assign_keys(std::span<Transaction> transactions) const;

 private:
  Hash chain_id_;
  KeyForm key_form_;
  AccountId hot_wallet_;
  /// The same in all shards of a load, which share the hot wallet's series of keys.
  uint64_t series_id_;
};

}  // namespace proofledger
