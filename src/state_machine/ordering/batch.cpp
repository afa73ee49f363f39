#include "ordering/batch.hpp"

#include "crypto/ed25519_member.hpp"

namespace proofledger {
namespace {

constexpr HashDomain batch_content_domain("proofledger batch content");
constexpr HashDomain batch_domain("proofledger batch");
constexpr HashDomain batch_signature_domain("proofledger batch signature");

Hash hash_content(const HashedBatch& hashed) {
  return hash_values(batch_content_domain, hashed.batch.position, hashed.transaction_hashes);
}

}  // namespace

size_t count_governance_changes(std::span<const Transaction> transactions) {
  return std::ranges::count_if(transactions, is_governance_change, &Transaction::operation);
}

BatchPtr seal_batch(const Hash& chain_id, const SigningKey& key, const LanePosition& position,
                    std::vector<Transaction> transactions) {
  HashedBatch hashed{.batch = {.position = position, .transactions = std::move(transactions)}};
  hashed.transaction_hashes = hash_transactions(hashed.batch.transactions);
  const Hash content_hash = hash_content(hashed);
  hashed.batch.signature = key.sign(hash_values(batch_signature_domain, chain_id, content_hash).bytes);
  hashed.hash = hash_values(batch_domain, content_hash, hashed.batch.signature);
  return std::make_shared<const HashedBatch>(std::move(hashed));
}

BatchPtr hash_batch(Batch batch) {
  HashedBatch hashed{.batch = std::move(batch)};
  hashed.transaction_hashes = hash_transactions(hashed.batch.transactions);
  hashed.hash = hash_values(batch_domain, hash_content(hashed), hashed.batch.signature);
  return std::make_shared<const HashedBatch>(std::move(hashed));
}

Status verify_batch(const ChainContext& chain, const HashedBatch& batch) {
  const uint32_t producer_index = batch.batch.position.producer_index;
  if (!chain.is_member(make_producer_id(producer_index))) {
    return make_error("batch_producer_unknown", "batch names producer {}, which is not a member in epoch {}",
                      producer_index, chain.membership.epoch);
  }
  if (batch.governance_change_count > 1) {
    return make_error("batch_size_invalid", "batch has {} governance changes, expected at most 1",
                      batch.governance_change_count);
  }
  if (batch.weight == 0 || batch.weight > batch_transaction_count_max) {
    return make_error("batch_size_invalid", "batch has weight {}, expected 1 to {}", batch.weight,
                      batch_transaction_count_max);
  }
  if (!verify_member_signature(chain.membership.producers[producer_index].identity_key,
                               hash_values(batch_signature_domain, chain.chain_id, hash_content(batch)).bytes,
                               batch.batch.signature)) {
    return make_error("batch_signature_invalid", "batch is not signed by producer {}", producer_index);
  }
  return {};
}

}  // namespace proofledger
