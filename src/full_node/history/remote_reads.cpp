#include "history/remote_reads.hpp"

#include "ledger/packed_transactions.hpp"

namespace proofledger {

Result<OrderedBlockPtr> RemoteReads::read_block(const BlockKey& key) {
  return read_part({key}, [&](ByteSpan bytes) -> Result<OrderedBlockPtr> {
    auto data = decode<BlockData>(bytes);
    PROOFLEDGER_RETURN_IF_ERROR(data);
    if (compute_ordering_id(data->descriptor) == key.ordering_id) return assemble_block(std::move(*data));
    return make_error("corrupt", "the descriptor does not match the ordering id at height {}", key.height);
  });
}

bool RemoteReads::has_pending_reads() const {
  return std::ranges::any_of(reads_, [](const auto& entry) { return entry.second.is_pending(); });
}

Result<Bytes> encode_block_part(const BlockStore& store, const BlockPart& part) {
  if (part.end == 0)
    return store.read_block(part.block).map([](const OrderedBlockPtr& block) { return encode(*block); });
  return store.read_transactions(part.block, part.begin, part.end).map(encode_transaction_part);
}

Bytes encode_transaction_part(std::span<const Transaction> transactions) {
  Writer writer;
  write_packed_transactions(writer, transactions);
  return std::move(writer).take_bytes();
}

}  // namespace proofledger
