#include "ledger/transaction.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "crypto/ed25519_bulk.hpp"
#include "ledger/cosigner_message.hpp"
#include "ledger/salted_signature.hpp"

namespace proofledger {
namespace {

constexpr HashDomain signature_domain("proofledger transaction signing");
constexpr HashDomain transaction_domain("proofledger transaction");
constexpr HashDomain change_domain("proofledger membership change");
constexpr HashDomain operation_domain("proofledger operation");
constexpr HashDomain cosignature_domain("proofledger cosigning");

/// Encodings are padded with zeros to this size, so that all kinds of transaction share one multi-buffer pass.
constexpr size_t padded_transaction_size = 3 * hash_block_size;
/// Number of transactions that are encoded and hashed together. Their encodings fit in the L1 cache.
constexpr size_t hash_batch_size = 64;

/// The encoding of a transaction of variable size, with the fields of the operation replaced by their hash.
struct AbbreviatedTransaction {
  AccountId sender = 0;
  Nonce nonce = 0;
  Height expiry_height = 0;
  uint8_t operation_index = 0;
  Hash operation_hash;
  PublicKey public_key;
  Signature signature;
};

Hash compute_signed_digest(const Transaction& transaction, const Hash& chain_id) {
  return hash_values(signature_domain, chain_id, transaction.sender, transaction.nonce, transaction.expiry_height,
                     transaction.operation, transaction.public_key);
}

/// Returns nothing for a kind that fits in padded_transaction_size.
std::optional<Hash> hash_large_operation(const Operation& operation) {
  return visit_operation(
      operation, [](const ChangeMembership& kind) { return std::optional(hash_values(change_domain, *kind.change)); },
      [](const OneOf<AtomicTransfer, Redeem, ChangeRegistry> auto& kind) {
        return std::optional(hash_values(operation_domain, kind));
      },
      [](const OneOf<Transfer, OpenAccount, RotateKey, CancelNonces, SaltAccounts, Issue, SetFrozen> auto&) {
        return std::optional<Hash>();
      });
}

void write_padded_transaction(Writer& writer, const Transaction& transaction) {
  static constexpr std::array<uint8_t, padded_transaction_size> padding{};
  const size_t start_offset = writer.get_bytes().size();
  if (const std::optional<Hash> operation_hash = hash_large_operation(transaction.operation)) {
    writer.write(AbbreviatedTransaction{transaction.sender, transaction.nonce, transaction.expiry_height,
                                        static_cast<uint8_t>(transaction.operation.index()), *operation_hash,
                                        transaction.public_key, transaction.signature});
  } else {
    writer.write(transaction);
  }
  const size_t size = writer.get_bytes().size() - start_offset;
  PROOFLEDGER_ASSERT(size <= padded_transaction_size, "a transaction encoding has {} bytes", size);
  writer.write_raw(padding.data(), padded_transaction_size - size);
}

}  // namespace

uint64_t sum_weights(std::span<const Transaction> transactions) {
  uint64_t weight = 0;
  for (const Transaction& transaction : transactions) weight += get_weight(transaction.operation);
  return weight;
}

Hash compute_cosigned_digest(const Transaction& transaction, const Hash& chain_id) {
  return hash_values(cosignature_domain, chain_id, transaction.sender, transaction.nonce, transaction.expiry_height,
                     replace_cosignatures(transaction.operation, {}));
}

void cosign_transaction(Transaction& transaction, const Hash& chain_id, AccountId account_id, const SigningKey& key) {
  const std::span<const Cosignature> existing = get_cosignatures(transaction.operation);
  std::vector<Cosignature> cosignatures(existing.begin(), existing.end());
  std::erase_if(cosignatures, [&](const Cosignature& cosignature) { return cosignature.account_id == account_id; });
  cosignatures.push_back(
      {account_id, key.get_public_key(),
       key.sign(compute_cosigner_message(compute_cosigned_digest(transaction, chain_id), account_id).bytes)});
  std::ranges::sort(cosignatures, {}, &Cosignature::account_id);
  transaction.operation = replace_cosignatures(transaction.operation, cosignatures);
}

void sign_transaction(Transaction& transaction, const Hash& chain_id, const SigningKey& key) {
  transaction.public_key = key.get_public_key();
  transaction.signature = key.sign(compute_signed_digest(transaction, chain_id).bytes);
}

void sign_transaction_randomized(Transaction& transaction, const Hash& chain_id, const SigningKey& key) {
  transaction.public_key = key.get_public_key();
  transaction.signature = key.sign_randomized(compute_signed_digest(transaction, chain_id).bytes);
}

void sign_transaction_with_salt(Transaction& transaction, const Hash& chain_id, const SigningKey& key,
                                const SignatureSalt& salt) {
  transaction.public_key = key.get_public_key();
  transaction.signature = sign_with_salt(key, compute_signed_digest(transaction, chain_id).bytes, salt);
}

void sign_transactions(std::span<Transaction> transactions, const Hash& chain_id, std::vector<KeySeed> seeds) {
  PROOFLEDGER_ASSERT(seeds.size() == transactions.size(), "{} seeds for {} transactions", seeds.size(),
                     transactions.size());
  const SigningKeyList keys(std::move(seeds));
  std::vector<Hash> digests(transactions.size());
  for (size_t index = 0; index < transactions.size(); ++index) {
    transactions[index].public_key = keys.get_public_keys()[index];
    digests[index] = compute_signed_digest(transactions[index], chain_id);
  }
  const std::vector<Signature> signatures = keys.sign_digests(digests);
  for (size_t index = 0; index < transactions.size(); ++index) transactions[index].signature = signatures[index];
}

std::vector<uint32_t> find_invalid_signatures(std::span<const Transaction> transactions, const Hash& chain_id) {
  std::vector<SignedDigest> digests;
  std::vector<uint32_t> transaction_indexes;
  digests.reserve(transactions.size());
  transaction_indexes.reserve(transactions.size());
  for (uint32_t index = 0; index < transactions.size(); ++index) {
    const Transaction& transaction = transactions[index];
    digests.push_back({transaction.public_key, compute_signed_digest(transaction, chain_id), transaction.signature});
    if (const std::span<const Cosignature> cosignatures = get_cosignatures(transaction.operation);
        !cosignatures.empty()) {
      const Hash digest = compute_cosigned_digest(transaction, chain_id);
      for (const Cosignature& entry : cosignatures)
        digests.push_back({entry.public_key, compute_cosigner_message(digest, entry.account_id), entry.signature});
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
  }
  return hashes;
}

Hash hash_transaction(const Transaction& transaction) {
  return hash_transactions({&transaction, 1}).front();
}

}  // namespace proofledger
