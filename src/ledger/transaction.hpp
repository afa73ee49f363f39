#pragma once

#include <variant>

#include "chain/membership_delta.hpp"
#include "chain/outcome.hpp"

namespace proofledger {

/// Minor units of a currency.
using Amount = uint64_t;
inline constexpr Amount amount_max = (Amount{1} << 63) - 1;
/// The highest usable nonce. The first is 0.
inline constexpr Nonce nonce_max = UINT64_MAX - 1;
using ClientReference = FixedBytes<16, struct ClientReferenceTag>;

struct Transfer {
  AccountId recipient = 0;
  Amount amount = 0;
  ClientReference reference;

  bool operator==(const Transfer&) const = default;
};

/// Opens an account with a zero balance. The sender must be a registrar.
struct OpenAccount {
  PublicKey owner_key;
  CurrencyCode currency{};

  bool operator==(const OpenAccount&) const = default;
};

struct RotateKey {
  PublicKey new_key;

  bool operator==(const RotateKey&) const = default;
};

/// Consumes the nonces from the transaction's own to `last_nonce` inclusive, if all of them are unused.
struct CancelNonces {
  Nonce last_nonce = 0;

  bool operator==(const CancelNonces&) const = default;
};

/// Ends the epoch. The governance signatures authorize it; the sender, any account, only supplies a nonce.
struct ChangeMembership {
  /// Never null. A pointer keeps every Transaction as small as a transfer needs.
  std::shared_ptr<const MembershipChange> change = std::make_shared<const MembershipChange>();

  /// Rejects a change of over membership_change_size_max bytes.
  void decode_from(Reader& reader);
  bool operator==(const ChangeMembership& other) const { return *change == *other.change; }
};

/// The largest delta, and a list with a signature of every governance key.
inline constexpr size_t membership_change_size_max =
    membership_delta_size_max + sizeof(uint32_t) + governance_key_count_max * sizeof(GovernanceSignature);

/// Changes the salts of the accounts from `first_account` to `last_account` inclusive, for accounts that were created
/// without one. Any account may send it.
struct SaltAccounts {
  AccountId first_account = 0;
  AccountId last_account = 0;

  bool operator==(const SaltAccounts&) const = default;
};
inline constexpr uint32_t salted_account_count_max = 32;

using Operation = std::variant<Transfer, OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts>;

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

/// Sets public_key and signature. The signature covers the chain id and all other fields.
void sign_transaction(Transaction& transaction, const Hash& chain_id, const SigningKey& key);
/// The same with SigningKey::sign_randomized(), so the signer can tell its transaction from another with equal fields.
void sign_transaction_randomized(Transaction& transaction, const Hash& chain_id, const SigningKey& key);
/// Signs each transaction with the seed of the same index. It is faster than sign_transaction() from two on.
void sign_transactions(std::span<Transaction> transactions, const Hash& chain_id, std::vector<KeySeed> seeds);

/// Returns the ascending indexes of the transactions whose signatures are invalid. Ingress and provers both use it.
std::vector<uint32_t> find_invalid_signatures(std::span<const Transaction> transactions, const Hash& chain_id);

/// Hashes all fields, the signature included. The hashes are the leaves of a block's data tree.
std::vector<Hash> hash_transactions(std::span<const Transaction> transactions);
Hash hash_transaction(const Transaction& transaction);

}  // namespace proofledger
