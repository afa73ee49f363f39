#include "chain/block_descriptor.hpp"

namespace proofledger {
namespace {

constexpr size_t transaction_count_size = 3;

}  // namespace

void BlockDescriptor::encode_to(Writer& writer) const {
  writer.write(parent_ordering_id);
  writer.write(height);
  writer.write(timestamp_ms);
  writer.write_raw(&transaction_count, transaction_count_size);
  writer.write(rules_version);
  writer.write(data_root);
  writer.write(batch_list_hash);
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
}

Hash compute_ordering_id(const BlockDescriptor& descriptor) {
  static constexpr HashDomain ordering_id_domain("proofledger ordering id");
  return hash_values(ordering_id_domain, descriptor);
}

}  // namespace proofledger
