#include "ordering/manifest.hpp"

namespace proofledger {
namespace {

constexpr HashDomain batch_list_domain("proofledger batch list");

Status check_block_limits(const BlockDescriptor& descriptor, size_t batch_count) {
  if (descriptor.height == 0) return make_error("block_height_invalid", "only the genesis has height 0");
  if (descriptor.transaction_count > block_transaction_count_max || batch_count > block_batch_count_max) {
    return make_error("block_too_large", "block {} has {} transactions in {} batches, limits are {} and {}",
                      descriptor.height, descriptor.transaction_count, batch_count, block_transaction_count_max,
                      block_batch_count_max);
  }
  return {};
}

}  // namespace

Status validate_manifest(const Manifest& manifest) {
  PROOFLEDGER_RETURN_IF_ERROR(check_block_limits(manifest.descriptor, manifest.batch_hashes.size()));
  if (hash_values(batch_list_domain, manifest.batch_hashes) != manifest.descriptor.batch_list_hash) {
    return make_error("manifest_mismatch", "batch hashes of block {} do not match its descriptor",
                      manifest.descriptor.height);
  }
  return {};
}

Manifest OrderedBlock::get_manifest() const {
  Manifest manifest{.descriptor = block->descriptor};
  manifest.batch_hashes.reserve(batches.size());
  for (const BatchEntry& entry : batches) manifest.batch_hashes.push_back(entry.hash);
  return manifest;
}

std::vector<BatchPtr> OrderedBlock::extract_batches() const {
  std::vector<BatchPtr> extracted;
  size_t offset = 0;
  for (const BatchEntry& entry : batches) {
    const auto transactions = std::span(block->transactions).subspan(offset, entry.transaction_count);
    const auto hashes = block->data_tree.get_leaves().subspan(offset, entry.transaction_count);
    extracted.push_back(std::make_shared<const HashedBatch>(
        HashedBatch{.batch = {entry.position, {transactions.begin(), transactions.end()}, entry.signature},
                    .hash = entry.hash,
                    .transaction_hashes = {hashes.begin(), hashes.end()}}));
    offset += entry.transaction_count;
  }
  return extracted;
}

void OrderedBlock::encode_to(Writer& writer) const {
  writer.write(block->descriptor);
  writer.write(static_cast<uint32_t>(batches.size()));
  auto transaction = block->transactions.begin();
  for (const BatchEntry& entry : batches) {
    writer.write(entry.position);
    writer.write(entry.transaction_count);
    for (uint32_t index = 0; index < entry.transaction_count; ++index) writer.write(*transaction++);
    writer.write(entry.signature);
  }
}

OrderedBlockPtr create_block(const BlockKey& parent, uint64_t timestamp_ms, std::span<const BatchPtr> batches,
                             RulesVersion rules_version, uint32_t certified_account_count, uint64_t paused_ms) {
  size_t transaction_count = 0;
  for (const BatchPtr& hashed : batches) transaction_count += hashed->batch.transactions.size();

  auto ordered = std::make_shared<OrderedBlock>();
  auto block = std::make_shared<Block>();
  std::vector<Hash> transaction_hashes;
  std::vector<Hash> batch_hashes;
  block->transactions.reserve(transaction_count);
  transaction_hashes.reserve(transaction_count);
  for (const BatchPtr& hashed : batches) {
    const Batch& batch = hashed->batch;
    block->transactions.insert(block->transactions.end(), batch.transactions.begin(), batch.transactions.end());
    transaction_hashes.insert(transaction_hashes.end(), hashed->transaction_hashes.begin(),
                              hashed->transaction_hashes.end());
    batch_hashes.push_back(hashed->hash);
    ordered->weight += hashed->weight;
    ordered->resource_weight += hashed->resource_weight;
    ordered->governance_change_count += hashed->governance_change_count;
    ordered->batches.push_back(
        {hashed->hash, batch.position, batch.signature, static_cast<uint32_t>(batch.transactions.size())});
  }
  block->data_tree = MerkleTree(std::move(transaction_hashes));
  block->descriptor = {.parent_ordering_id = parent.ordering_id,
                       .height = parent.height + 1,
                       .timestamp_ms = timestamp_ms,
                       .transaction_count = static_cast<uint32_t>(transaction_count),
                       .data_root = block->data_tree.get_root(),
                       .batch_list_hash = hash_values(batch_list_domain, batch_hashes),
                       .rules_version = rules_version};
  if (rules_version >= RulesVersion::version_4) {
    block->descriptor.certified_account_count = certified_account_count;
    block->descriptor.paused_ms = paused_ms;
  }
  block->ordering_id = compute_ordering_id(block->descriptor);
  ordered->block = std::move(block);
  return ordered;
}

Result<OrderedBlockPtr> assemble_block(const BlockDescriptor& descriptor, std::span<const BatchPtr> batches) {
  PROOFLEDGER_RETURN_IF_ERROR(check_block_limits(descriptor, batches.size()));
  size_t transaction_count = 0;
  uint64_t weight = 0;
  size_t change_count = 0;
  for (const BatchPtr& hashed : batches) {
    transaction_count += hashed->batch.transactions.size();
    weight += hashed->weight;
    change_count += hashed->governance_change_count;
  }
  if (change_count > 1 || weight > block_transaction_count_max) {
    return make_error("block_too_large", "block {} has {} governance changes and weight {}, limits are 1 and {}",
                      descriptor.height, change_count, weight, block_transaction_count_max);
  }
  if (transaction_count == descriptor.transaction_count) {
    auto ordered =
        create_block({descriptor.height - 1, descriptor.parent_ordering_id}, descriptor.timestamp_ms, batches,
                     descriptor.rules_version, descriptor.certified_account_count, descriptor.paused_ms);
    if (ordered->block->descriptor == descriptor) return ordered;
  }
  return make_error("block_data_mismatch", "data of block {} does not match its descriptor", descriptor.height);
}

Result<OrderedBlockPtr> assemble_block(BlockData data) {
  PROOFLEDGER_RETURN_IF_ERROR(check_block_limits(data.descriptor, data.batches.size()));
  std::vector<BatchPtr> batches;
  batches.reserve(data.batches.size());
  for (Batch& batch : data.batches) batches.push_back(hash_batch(std::move(batch)));
  return assemble_block(data.descriptor, batches);
}

}  // namespace proofledger
