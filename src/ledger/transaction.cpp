#include "ledger/transaction.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "crypto/ed25519_bulk.hpp"

namespace proofledger {
namespace {

constexpr HashDomain signature_domain("proofledger transaction signing");
constexpr HashDomain transaction_domain("proofledger transaction");
constexpr HashDomain change_domain("proofledger membership change");

/// Encodings are padded with zeros to this size, so that all kinds of transaction share one multi-buffer pass.
constexpr size_t padded_transaction_size = 3 * hash_block_size;
/// Number of transactions that are encoded and hashed together. Their encodings fit in the L1 cache.
constexpr size_t hash_batch_size = 64;

/// The encoding of a change_membership transaction with the change replaced by its hash.
struct AbbreviatedChange {
  AccountId sender = 0;
  Nonce nonce = 0;
  Height expiry_height = 0;
  uint8_t operation_index = 0;
  Hash change_hash;
  PublicKey public_key;
  Signature signature;
};

Hash compute_signed_digest(const Transaction& transaction, const Hash& chain_id) {
  return hash_values(signature_domain, chain_id, transaction.sender, transaction.nonce, transaction.expiry_height,
                     transaction.operation, transaction.public_key);
}

void write_padded_transaction(Writer& writer, const Transaction& transaction) {
  static constexpr std::array<uint8_t, padded_transaction_size> padding{};
  const size_t start_offset = writer.get_bytes().size();
  if (const MembershipChange* change = find_membership_change(transaction)) {
    writer.write(AbbreviatedChange{transaction.sender, transaction.nonce, transaction.expiry_height,
                                   static_cast<uint8_t>(transaction.operation.index()),
                                   hash_values(change_domain, *change), transaction.public_key, transaction.signature});
  } else {
    writer.write(transaction);
  }
  const size_t size = writer.get_bytes().size() - start_offset;
  PROOFLEDGER_ASSERT(size <= padded_transaction_size, "a transaction encoding has {} bytes", size);
  writer.write_raw(padding.data(), padded_transaction_size - size);
}

}  // namespace

void ChangeMembership::decode_from(Reader& reader) {
  const size_t initial_size = reader.get_remaining_size();
  reader.read(change);
  if (initial_size - reader.get_remaining_size() > membership_change_size_max) {
    reader.fail("membership change exceeds its size limit");
  }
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
  digests.reserve(transactions.size());
  for (const Transaction& transaction : transactions) {
    digests.push_back({transaction.public_key, compute_signed_digest(transaction, chain_id), transaction.signature});
  }
  return find_invalid_digest_signatures(digests);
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
