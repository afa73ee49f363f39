#pragma once

#include "ledger/operation.hpp"

namespace proofledger {

struct Transaction {
  AccountId sender = 0;
  Nonce nonce = 0;
  /// The highest block that may execute the transaction.
  Height expiry_height = 0;
  Operation operation;
  /// The signature check needs no state; execution compares this key with the account's.
  PublicKey public_key;
  Signature signature;

  bool operator==(const Transaction&) const = default;
};

/// Returns the last nonce that `transaction` consumes. It differs from the first only for a cancellation.
inline Nonce get_last_nonce(const Transaction& transaction) {
  const auto* cancellation = std::get_if<CancelNonces>(&transaction.operation);
  return cancellation != nullptr ? cancellation->last_nonce : transaction.nonce;
}

/// Returns true if `transaction` appends an account when it has `outcome`.
inline bool opens_account(const Transaction& transaction, Outcome outcome) {
  return outcome == Outcome::applied && std::holds_alternative<OpenAccount>(transaction.operation);
}

/// Returns null unless `transaction` is a change_membership.
inline const MembershipChange* find_membership_change(const Transaction& transaction) {
  const auto* operation = std::get_if<ChangeMembership>(&transaction.operation);
  return operation != nullptr ? operation->change.get() : nullptr;
}

uint64_t sum_weights(std::span<const Transaction> transactions);

/// Returns the digest that each cosigner signs with its account id. It covers all fields but keys and signatures.
Hash compute_cosigned_digest(const Transaction& transaction, const Hash& chain_id);
/// Adds or replaces the cosignature of `account_id`. Cosigners sign in any order, and the sender last.
void cosign_transaction(Transaction& transaction, const Hash& chain_id, AccountId account_id, const SigningKey& key);

/// Sets public_key and signature. The signature covers the chain id and all other fields, cosignatures included.
void sign_transaction(Transaction& transaction, const Hash& chain_id, const SigningKey& key);
/// The same with SigningKey::sign_randomized(), so the signer can tell its transaction from another with equal fields.
void sign_transaction_randomized(Transaction& transaction, const Hash& chain_id, const SigningKey& key);
/// Signs each transaction with the seed of the same index. It is faster than sign_transaction() from two on.
void sign_transactions(std::span<Transaction> transactions, const Hash& chain_id, std::vector<KeySeed> seeds);

/// Returns the ascending indexes of the transactions with an invalid signature or cosignature. Ingress and provers both
/// use it.
std::vector<uint32_t> find_invalid_signatures(std::span<const Transaction> transactions, const Hash& chain_id);

/// Hashes all fields, the signature included. The hashes are the leaves of a block's data tree.
std::vector<Hash> hash_transactions(std::span<const Transaction> transactions);
Hash hash_transaction(const Transaction& transaction);

}  // namespace proofledger
