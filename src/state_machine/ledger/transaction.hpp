#pragma once

#include "ledger/operation.hpp"

namespace proofledger {

enum class TransactionFormat : uint8_t { version_1, version_2 };
constexpr TransactionFormat get_last_enumerator(TransactionFormat) {
  return TransactionFormat::version_2;
}

struct Transaction {
  AccountId sender = 0;
  /// no_nonce if the transaction has a `payment`.
  Nonce nonce = 0;
  /// The highest block that may execute the transaction.
  Height expiry_height = 0;
  Operation operation;
  /// The signature check needs no state; execution compares this key with the account's.
  PublicKey public_key;
  Signature signature;
  /// Format 1 has none of the later fields.
  TransactionFormat format = TransactionFormat::version_1;
  /// The attempt that the transaction uses instead of a nonce.
  std::optional<PaymentAttempt> payment;
  uint64_t generation = 0;
  /// The latest block timestamp that may execute the transaction, or 0 for any.
  uint64_t expiry_time_ms = 0;
  /// Use get_approvals() and set_approvals().
  HeapOptional<std::vector<Approval>> approvals;

  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  bool operator==(const Transaction&) const = default;
};

/// Those of a valid transaction ascend strictly by get_approver().
inline std::span<const Approval> get_approvals(const Transaction& transaction) {
  return transaction.approvals ? std::span(*transaction.approvals) : std::span<const Approval>();
}
inline void set_approvals(Transaction& transaction, std::vector<Approval> approvals) {
  transaction.approvals = {};
  if (!approvals.empty()) transaction.approvals = HeapOptional(std::move(approvals));
}
inline std::pair<AccountId, PublicKey> get_approver(const Approval& approval) {
  return {approval.account_id, approval.public_key};
}

/// Adds one unit for each approval to the weight of the operation.
inline uint32_t get_weight(const Transaction& transaction) {
  return get_weight(transaction.operation) + static_cast<uint32_t>(get_approvals(transaction).size());
}

/// Returns the existing account whose controls the kind of `transaction` changes, if any.
inline std::optional<AccountId> find_controlled_account(const Transaction& transaction) {
  const Operation& operation = transaction.operation;
  if (const auto* step = find_kind<RequestRecovery>(operation)) return step->account_id;
  if (const auto* step = find_kind<CancelRecovery>(operation)) return step->account_id;
  if (const auto* step = find_kind<CompleteRecovery>(operation)) return step->account_id;
  const bool is_own = find_kind<SetRecovery>(operation) != nullptr || find_kind<SetSigners>(operation) != nullptr;
  return is_own ? std::optional(transaction.sender) : std::nullopt;
}

/// Returns the last nonce that `transaction` consumes. It differs from the first only for a cancellation.
inline Nonce get_last_nonce(const Transaction& transaction) {
  const auto* cancellation = std::get_if<CancelNonces>(&transaction.operation);
  return cancellation != nullptr ? cancellation->last_nonce : transaction.nonce;
}

/// Returns true if `transaction` appends an account when it has `outcome`.
inline bool opens_account(const Transaction& transaction, Outcome outcome) {
  return outcome == Outcome::applied && find_opening(transaction.operation);
}

/// Returns null unless `transaction` is a change_membership.
inline const MembershipChange* find_membership_change(const Transaction& transaction) {
  const auto* operation = std::get_if<ChangeMembership>(&transaction.operation);
  return operation != nullptr ? operation->change.get() : nullptr;
}

/// Returns the reservation that `transaction` creates or resolves, if any. A reserve without a payment id has none.
inline std::optional<Reservation> find_reservation(const Transaction& transaction) {
  if (const auto resolved = find_resolution(transaction.operation)) return resolved->reservation;
  const auto* reserve = find_kind<Reserve>(transaction.operation);
  if (reserve == nullptr || !transaction.payment) return std::nullopt;
  return make_reservation(transaction.sender, transaction.payment->id, *reserve);
}

/// Returns the expiry of `reservation`, without its generation, expiry_height and signature.
inline Transaction make_expiry_transaction(const Reservation& reservation) {
  return {.sender = reservation.payer,
          .nonce = no_nonce,
          .operation = ExpireReservation{reservation},
          .format = TransactionFormat::version_2,
          .payment = PaymentAttempt{derive_resolution_id(reservation, Resolution::expired)}};
}

uint64_t sum_weights(std::span<const Transaction> transactions);

/// Returns the digest that identifies a draft. It covers all fields but signatures, and in format 1 no key either.
Hash compute_cosigned_digest(const Transaction& transaction, const Hash& chain_id);
/// Returns the Ed25519 message of the sender or a cosigner.
Hash compute_signed_message(const Transaction& transaction, const Hash& chain_id, AccountId signer);
/// Returns the Ed25519 message of an approval with these `account_id` and `expiry_time_ms`.
Hash compute_approval_message(const Transaction& transaction, const Hash& chain_id, AccountId account_id,
                              uint64_t expiry_time_ms);
/// Returns an approval that expires with `transaction`, which has format 2 and the attempts of its cosigners.
Approval make_approval(const Transaction& transaction, const Hash& chain_id, AccountId account_id,
                       const SigningKey& key);
/// Adds or replaces the approval of that account and key, and keeps the list ascending. The sender and the cosigners
/// sign afterwards.
void add_approval(Transaction& transaction, const Approval& approval);
/// Adds or replaces the cosignature of cosignature.account_id, and keeps the list ascending. It does nothing if the
/// kind has no cosignatures in the transaction's format.
void set_cosignature(Transaction& transaction, const Cosignature& cosignature);
/// Signs for `account_id`, whose cosignature keeps its payment or is added. In format 1 the sender signs last. In
/// format 2 the order is free, but every signer's public key and payment must be set before the first signs.
void cosign_transaction(Transaction& transaction, const Hash& chain_id, AccountId account_id, const SigningKey& key);

/// Sets public_key and signature. The signature covers the chain id and all other fields, except for the cosigners'
/// signatures in format 2.
void sign_transaction(Transaction& transaction, const Hash& chain_id, const SigningKey& key);
/// The same with SigningKey::sign_randomized(), so the signer can tell its transaction from another with equal fields.
void sign_transaction_randomized(Transaction& transaction, const Hash& chain_id, const SigningKey& key);
/// Signs each transaction with the seed of the same index. It is faster than sign_transaction() from two on.
void sign_transactions(std::span<Transaction> transactions, const Hash& chain_id, std::vector<KeySeed> seeds);

/// Returns the ascending indexes of the transactions with an invalid signature, cosignature or approval. Ingress and
/// provers both use it.
std::vector<uint32_t> find_invalid_signatures(std::span<const Transaction> transactions, const Hash& chain_id);

/// Hashes all fields, the signature included. The hashes are the leaves of a block's data tree.
std::vector<Hash> hash_transactions(std::span<const Transaction> transactions);
Hash hash_transaction(const Transaction& transaction);

}  // namespace proofledger
