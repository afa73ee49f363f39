#include "objects/object_reads.hpp"

#include "history/block_record.hpp"

namespace proofledger {

Result<OrderedBlockPtr> read_block_object(ObjectStore& store, const ObjectKeys& keys, const BlockKey& key) {
  return read_verified_object(store, keys.get_block_key(key),
                              [&](ByteSpan content) { return decode_block_object(content, key); });
}

Result<OrderedBlockPtr> read_any_block_copy(const ObjectStores& stores, const ObjectKeys& keys, const BlockKey& key) {
  return read_any_copy(stores, keys.get_block_key(key),
                       [&](ByteSpan content) { return decode_block_object(content, key); });
}

Result<Bytes> read_block_object_part(ObjectStore& store, const ObjectKeys& keys, const BlockPart& part) {
  if (part.end == 0)
    return read_block_object(store, keys, part.block).map([](const OrderedBlockPtr& block) { return encode(*block); });
  const std::string key = keys.get_block_key(part.block);
  const auto read_range = [&](uint64_t offset, uint64_t size) -> Result<Bytes> {
    if (size != 0 && size <= object_size_max) return store.read_object(key, ByteRange{offset, size});
    return make_error("object_damaged", "{} in store {} has a damaged table of offsets", key, store.get_name());
  };
  return read_record_transactions(read_range, packed_block_format, part.begin, part.end).map(encode_transaction_part);
}

}  // namespace proofledger
