#pragma once

// The payload of a record in a block file. Its transactions are in groups of 64, after a table with the offset of each
// group, so that a few can be read without the rest. See docs/internals/storage.md.

#include <functional>

#include "ordering/manifest.hpp"
#include "storage/record_log.hpp"

namespace proofledger {

/// Format versions of a block file. They differ only in the encoding of a group of transactions.
inline constexpr uint32_t unpacked_block_format = 2;
inline constexpr uint32_t packed_block_format = 3;

struct BlockRecordPrefix {
  BlockKey key;
  /// Size of the block file at the last commit before this record.
  uint64_t committed_size = 0;
};

Bytes encode_block_record(const BlockRecordPrefix& prefix, const OrderedBlock& ordered, uint32_t format_version);
/// Checks the data against the record's descriptor.
Result<OrderedBlockPtr> decode_block_record(ByteSpan payload, uint32_t format_version);
/// Fails unless `payload` has the data that `key` commits to. Unlike decode_block_record(), it builds no block.
Status verify_block_record(ByteSpan payload, uint32_t format_version, const BlockKey& key);
/// Returns exactly `size` bytes of a payload, from `offset` on.
using PayloadReader = std::function<Result<Bytes>(uint64_t offset, uint64_t size)>;
/// See BlockStore::read_transactions().
Result<std::vector<Transaction>> read_record_transactions(const PayloadReader& read_payload, uint32_t format_version,
                                                          uint32_t begin, uint32_t end);

}  // namespace proofledger
