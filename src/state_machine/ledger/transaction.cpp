#include "ledger/transaction.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "crypto/ed25519_bulk.hpp"
#include "crypto/hash_list.hpp"
#include "ledger/cosigner_message.hpp"
#include "ledger/randomized_signing.hpp"
#include "ledger/transaction_format.hpp"

namespace proofledger {
namespace {

constexpr HashDomain signature_domain("proofledger transaction signing");
constexpr HashDomain format_2_signature_domain("proofledger signing 2");
constexpr HashDomain transaction_domain("proofledger transaction");
constexpr HashDomain change_domain("proofledger membership change");
constexpr HashDomain operation_domain("proofledger operation");
constexpr HashDomain cosignature_domain("proofledger cosigning");
constexpr HashDomain approval_domain("proofledger approval");
constexpr HashDomain approved_transaction_domain("proofledger approved transaction");

/// Encodings are padded with zeros to this size, so that all kinds of transaction share one multi-buffer pass.
constexpr size_t padded_transaction_size = 3 * hash_block_size;
/// Number of transactions that are encoded and hashed together. Their encodings fit in the L1 cache.
constexpr size_t hash_batch_size = 64;

/// Writes the encoding up to the sender's signature, with `operation` in place of the transaction's own.
void write_signed_fields(Writer& writer, const Transaction& transaction, const Operation& operation) {
  write_transaction_prefix(writer, transaction);
  write_operation(writer, operation, transaction.format);
  write_transaction_signer(writer, transaction);
}

/// Writes what each signature of a format 2 transaction covers.
void write_unsigned_transaction(Writer& writer, const Transaction& transaction) {
  const std::span<const Cosignature> existing = get_cosignatures(transaction.operation);
  if (existing.empty()) return write_signed_fields(writer, transaction, transaction.operation);
  std::vector<Cosignature> cosignatures(existing.begin(), existing.end());
  for (Cosignature& cosignature : cosignatures) cosignature.signature = {};
  write_signed_fields(writer, transaction, replace_cosignatures(transaction.operation, cosignatures));
}

void write_format_2_message(Writer& writer, const Transaction& transaction, const Hash& chain_id, AccountId signer) {
  writer.write(chain_id);
  writer.write(signer);
  write_unsigned_transaction(writer, transaction);
}

Hash compute_format_2_message(const Transaction& transaction, const Hash& chain_id, AccountId signer) {
  Writer writer;
  write_format_2_message(writer, transaction, chain_id, signer);
  return hash_bytes(format_2_signature_domain, writer.get_bytes());
}

Hash compute_signed_digest(const Transaction& transaction, const Hash& chain_id) {
  if (transaction.format == TransactionFormat::version_2) {
    return compute_format_2_message(transaction, chain_id, transaction.sender);
  }
  Writer writer;
  writer.write(chain_id);
  write_signed_fields(writer, transaction, transaction.operation);
  return hash_bytes(signature_domain, writer.get_bytes());
}

/// Returns compute_signed_digest() of each transaction.
std::vector<Hash> compute_signed_digests(std::span<const Transaction> transactions, const Hash& chain_id) {
  std::vector<Hash> digests;
  digests.reserve(transactions.size());
  Writer writer;
  for (size_t offset = 0; offset < transactions.size(); offset += hash_batch_size) {
    const auto group = transactions.subspan(offset, std::min(hash_batch_size, transactions.size() - offset));
    std::array<size_t, hash_batch_size + 1> offsets{};
    writer.clear();
    for (size_t index = 0; index < group.size(); ++index) {
      if (group[index].format == TransactionFormat::version_2)
        write_format_2_message(writer, group[index], chain_id, group[index].sender);
      offsets[index + 1] = writer.get_bytes().size();
    }
    std::array<ByteSpan, hash_batch_size> messages;
    for (size_t index = 0; index < group.size(); ++index)
      messages[index] = writer.get_bytes().subspan(offsets[index], offsets[index + 1] - offsets[index]);
    const std::vector<Hash> hashes = hash_list(format_2_signature_domain, std::span(messages).first(group.size()));
    for (size_t index = 0; index < group.size(); ++index)
      digests.push_back(messages[index].empty() ? compute_signed_digest(group[index], chain_id) : hashes[index]);
  }
  return digests;
}

/// Unlike compute_signed_message(), it never gives a format 1 cosignature the message of the sender.
Hash compute_cosignature_message(const Transaction& transaction, const Hash& chain_id, AccountId account_id) {
  if (transaction.format == TransactionFormat::version_2) {
    return compute_format_2_message(transaction, chain_id, account_id);
  }
  return compute_cosigner_message(compute_cosigned_digest(transaction, chain_id), account_id);
}

/// Returns nothing for a kind whose fields are hashed in place, within padded_transaction_size.
std::optional<Hash> hash_large_operation(const Operation& operation, TransactionFormat format) {
  if (std::holds_alternative<Transfer>(operation)) return std::nullopt;
  if (format == TransactionFormat::version_1) {
    if (const auto* kind = find_kind<ChangeMembership>(operation)) return hash_values(change_domain, *kind->change);
    if (find_kind<AtomicTransfer>(operation) == nullptr && find_kind<Redeem>(operation) == nullptr &&
        find_kind<ChangeRegistry>(operation) == nullptr) {
      return std::nullopt;
    }
  }
  Writer writer;
  write_operation_fields(writer, operation, format);
  return hash_bytes(operation_domain, writer.get_bytes());
}

void write_padded_transaction(Writer& writer, const Transaction& transaction) {
  static constexpr std::array<uint8_t, padded_transaction_size> padding{};
  const size_t start_offset = writer.get_bytes().size();
  // hash_transactions() replaces the hash of such a transaction.
  if (has_extensions(transaction)) [[unlikely]]
    return writer.write(padding);
  if (const std::optional<Hash> operation_hash = hash_large_operation(transaction.operation, transaction.format)) {
    write_transaction_prefix(writer, transaction);
    writer.write(static_cast<uint8_t>(transaction.operation.index()));
    writer.write(*operation_hash);
    write_transaction_signer(writer, transaction);
    writer.write(transaction.signature);
  } else {
    writer.write(transaction);
  }
  const size_t size = writer.get_bytes().size() - start_offset;
  PROOFLEDGER_ASSERT(size <= padded_transaction_size, "a transaction encoding has {} bytes", size);
  writer.write_raw(padding.data(), padded_transaction_size - size);
}

void sign_with_keys(std::span<Transaction> transactions, const Hash& chain_id, const SigningKeyList& keys) {
  for (size_t index = 0; index < transactions.size(); ++index)
    transactions[index].public_key = keys.get_public_keys()[index];
  const std::vector<Signature> signatures = keys.sign_digests(compute_signed_digests(transactions, chain_id));
  for (size_t index = 0; index < transactions.size(); ++index) transactions[index].signature = signatures[index];
}

}  // namespace

uint64_t sum_weights(std::span<const Transaction> transactions) {
  uint64_t weight = 0;
  for (const Transaction& transaction : transactions) weight += get_weight(transaction);
  return weight;
}

Hash compute_cosigned_digest(const Transaction& transaction, const Hash& chain_id) {
  Writer writer;
  writer.write(chain_id);
  if (transaction.format == TransactionFormat::version_2) {
    write_unsigned_transaction(writer, transaction);
  } else {
    write_transaction_prefix(writer, transaction);
    write_operation(writer, replace_cosignatures(transaction.operation, {}), transaction.format);
  }
  return hash_bytes(cosignature_domain, writer.get_bytes());
}

Hash compute_signed_message(const Transaction& transaction, const Hash& chain_id, AccountId signer) {
  if (transaction.format == TransactionFormat::version_1) {
    return signer == transaction.sender ? compute_signed_digest(transaction, chain_id)
                                        : compute_cosignature_message(transaction, chain_id, signer);
  }
  return compute_format_2_message(transaction, chain_id, signer);
}

Hash compute_approval_message(const Transaction& transaction, const Hash& chain_id, AccountId account_id,
                              uint64_t expiry_time_ms) {
  std::vector<Cosignature> cosigners;
  for (const Cosignature& cosigner : get_cosignatures(transaction.operation)) {
    cosigners.push_back({.account_id = cosigner.account_id, .payment = cosigner.payment});
  }
  Transaction terms = transaction;
  terms.expiry_time_ms = expiry_time_ms;
  Writer writer;
  writer.write(chain_id);
  writer.write(account_id);
  write_transaction_prefix(writer, terms);
  write_operation(writer, replace_cosignatures(terms.operation, cosigners), terms.format);
  return hash_bytes(approval_domain, writer.get_bytes());
}

Approval make_approval(const Transaction& transaction, const Hash& chain_id, AccountId account_id,
                       const SigningKey& key) {
  const Hash message = compute_approval_message(transaction, chain_id, account_id, transaction.expiry_time_ms);
  return {account_id, transaction.expiry_time_ms, key.get_public_key(), key.sign(message.bytes)};
}

void add_approval(Transaction& transaction, const Approval& approval) {
  std::vector<Approval> approvals{approval};
  std::ranges::copy_if(get_approvals(transaction), std::back_inserter(approvals),
                       [&](const Approval& entry) { return get_approver(entry) != get_approver(approval); });
  std::ranges::sort(approvals, {}, get_approver);
  set_approvals(transaction, std::move(approvals));
}

void set_cosignature(Transaction& transaction, const Cosignature& cosignature) {
  if (transaction.format == TransactionFormat::version_1 && find_kind<Issue>(transaction.operation) != nullptr) return;
  const std::span<const Cosignature> existing = get_cosignatures(transaction.operation);
  std::vector<Cosignature> cosignatures(existing.begin(), existing.end());
  std::erase_if(cosignatures, [&](const Cosignature& entry) { return entry.account_id == cosignature.account_id; });
  cosignatures.push_back(cosignature);
  std::ranges::sort(cosignatures, {}, &Cosignature::account_id);
  transaction.operation = replace_cosignatures(transaction.operation, cosignatures);
}

void cosign_transaction(Transaction& transaction, const Hash& chain_id, AccountId account_id, const SigningKey& key) {
  Cosignature cosignature{.account_id = account_id, .public_key = key.get_public_key()};
  for (const Cosignature& existing : get_cosignatures(transaction.operation)) {
    if (existing.account_id == account_id) cosignature.payment = existing.payment;
  }
  set_cosignature(transaction, cosignature);
  cosignature.signature = key.sign(compute_cosignature_message(transaction, chain_id, account_id).bytes);
  set_cosignature(transaction, cosignature);
}

void sign_transaction(Transaction& transaction, const Hash& chain_id, const SigningKey& key) {
  transaction.public_key = key.get_public_key();
  transaction.signature = key.sign(compute_signed_digest(transaction, chain_id).bytes);
}

void sign_transaction_randomized(Transaction& transaction, const Hash& chain_id, const SigningKey& key) {
  transaction.public_key = key.get_public_key();
  transaction.signature = key.sign_randomized(compute_signed_digest(transaction, chain_id).bytes);
}

void sign_transactions(std::span<Transaction> transactions, const Hash& chain_id, std::vector<KeySeed> seeds) {
  PROOFLEDGER_ASSERT(seeds.size() == transactions.size(), "{} seeds for {} transactions", seeds.size(),
                     transactions.size());
  sign_with_keys(transactions, chain_id, SigningKeyList(std::move(seeds)));
}

void sign_transactions_randomized(std::span<Transaction> transactions, const Hash& chain_id, const KeySeed& seed) {
  SigningKeyList keys(std::vector(transactions.size(), seed));
  keys.randomize_nonces();
  sign_with_keys(transactions, chain_id, keys);
}

std::vector<uint32_t> find_invalid_signatures(std::span<const Transaction> transactions, const Hash& chain_id) {
  std::vector<SignedDigest> digests;
  std::vector<uint32_t> transaction_indexes;
  digests.reserve(transactions.size());
  transaction_indexes.reserve(transactions.size());
  const std::vector<Hash> sender_digests = compute_signed_digests(transactions, chain_id);
  for (uint32_t index = 0; index < transactions.size(); ++index) {
    const Transaction& transaction = transactions[index];
    digests.push_back({transaction.public_key, sender_digests[index], transaction.signature});
    for (const Cosignature& entry : get_cosignatures(transaction.operation)) {
      digests.push_back(
          {entry.public_key, compute_cosignature_message(transaction, chain_id, entry.account_id), entry.signature});
    }
    for (const auto& [account_id, expiry_time_ms, public_key, signature] : get_approvals(transaction)) {
      digests.push_back(
          {public_key, compute_approval_message(transaction, chain_id, account_id, expiry_time_ms), signature});
    }
    transaction_indexes.resize(digests.size(), index);
  }
  std::vector<uint32_t> invalid_indexes = find_invalid_digest_signatures(digests);
  for (uint32_t& index : invalid_indexes) index = transaction_indexes[index];
  invalid_indexes.erase(std::ranges::unique(invalid_indexes).begin(), invalid_indexes.end());
  return invalid_indexes;
}

std::vector<Hash> hash_transactions(std::span<const Transaction> transactions) {
  std::vector<Hash> hashes(transactions.size());
  Writer writer(std::min(hash_batch_size, transactions.size()) * padded_transaction_size);
  for (size_t offset = 0; offset < transactions.size(); offset += hash_batch_size) {
    const size_t count = std::min(hash_batch_size, transactions.size() - offset);
    writer.clear();
    for (const Transaction& transaction : transactions.subspan(offset, count)) {
      write_padded_transaction(writer, transaction);
    }
    hash_contiguous(transaction_domain, writer.get_bytes(), std::span(hashes).subspan(offset, count));
    for (size_t index = offset; index < offset + count; ++index) {
      if (has_extensions(transactions[index])) [[unlikely]] {
        hashes[index] = hash_values(approved_transaction_domain, transactions[index]);
      }
    }
  }
  return hashes;
}

Hash hash_transaction(const Transaction& transaction) {
  return hash_transactions({&transaction, 1}).front();
}

}  // namespace proofledger
