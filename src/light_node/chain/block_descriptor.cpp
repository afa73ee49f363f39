#include "chain/block_descriptor.hpp"

#include "chain/block_link.hpp"

namespace proofledger {
namespace {

constexpr size_t transaction_count_size = 3;

Hash hash_descriptor(const BlockDescriptor& descriptor) {
  static constexpr HashDomain descriptor_domain("proofledger ordering id");
  return hash_values(descriptor_domain, descriptor);
}

}  // namespace

void BlockDescriptor::encode_to(Writer& writer) const {
  writer.write(parent_ordering_id);
  writer.write(height);
  writer.write(timestamp_ms);
  writer.write_raw(&transaction_count, transaction_count_size);
  writer.write(rules_version);
  writer.write(data_root);
  writer.write(batch_list_hash);
  if (rules_version < RulesVersion::version_4) return;
  writer.write(certified_account_count);
  writer.write(paused_ms);
}

void BlockDescriptor::decode_from(Reader& reader) {
  reader.read(parent_ordering_id);
  reader.read(height);
  reader.read(timestamp_ms);
  transaction_count = 0;
  reader.read_raw(&transaction_count, transaction_count_size);
  reader.read(rules_version);
  reader.read(data_root);
  reader.read(batch_list_hash);
  certified_account_count = 0;
  paused_ms = 0;
  if (rules_version < RulesVersion::version_4) return;
  reader.read(certified_account_count);
  reader.read(paused_ms);
}

BlockLink make_block_link(const BlockDescriptor& descriptor) {
  if (descriptor.rules_version == RulesVersion::version_1) return descriptor;
  return hash_descriptor(descriptor);
}

BlockKey compute_child_key(const BlockKey& parent, const BlockLink& link) {
  static constexpr HashDomain link_domain("proofledger ordering link");
  const Height height = parent.height + 1;
  if (const Hash* hash = std::get_if<Hash>(&link)) return {height, hash_values(link_domain, parent, *hash)};
  BlockDescriptor descriptor = std::get<BlockDescriptor>(link);
  descriptor.parent_ordering_id = parent.ordering_id;
  descriptor.height = height;
  return {height, hash_descriptor(descriptor)};
}

Hash compute_ordering_id(const BlockDescriptor& descriptor) {
  return compute_child_key({descriptor.height - 1, descriptor.parent_ordering_id}, make_block_link(descriptor))
      .ordering_id;
}

std::vector<BlockKey> list_linked_keys(const BlockKey& first, std::span<const BlockLink> links) {
  std::vector keys{first};
  for (const BlockLink& link : links) keys.push_back(compute_child_key(keys.back(), link));
  return keys;
}

}  // namespace proofledger
