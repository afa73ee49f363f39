#include "history/block_record.hpp"

#include "ledger/packed_transactions.hpp"

namespace proofledger {
namespace {

constexpr uint32_t group_size = 64;
/// Above that of a packed transfer with a new sender, and of a BatchHeader.
constexpr size_t expected_transaction_size = 128;
/// After the prefix and the table's count.
constexpr size_t table_offset = sizeof(BlockRecordPrefix) + sizeof(uint32_t);
static_assert(std::has_unique_object_representations_v<BlockRecordPrefix>);

struct BatchHeader {
  LanePosition position;
  uint32_t transaction_count = 0;
  Signature signature;
};

size_t count_groups(size_t transaction_count) {
  return (transaction_count + group_size - 1) / group_size;
}

void write_group(Writer& writer, std::span<const Transaction> group, uint32_t format_version) {
  if (format_version == packed_block_format) return write_packed_transactions(writer, group);
  for (const Transaction& transaction : group) writer.write(transaction);
}

/// Reads `count` transactions from the start of a group. Returns fewer only if `reader` has failed.
std::vector<Transaction> read_groups(Reader& reader, size_t count, uint32_t format_version) {
  std::vector<Transaction> transactions;
  transactions.reserve(std::min(count_groups(count) * group_size, reader.get_remaining_size() / sizeof(Signature)));
  while (transactions.size() < count && !reader.has_failed()) {
    if (format_version == packed_block_format) {
      read_packed_transactions(reader, transactions);
    } else {
      reader.read(transactions.emplace_back());
    }
  }
  transactions.resize(std::min(count, transactions.size()));
  return transactions;
}

Result<BlockData> decode_block_data(ByteSpan payload, uint32_t format_version) {
  Reader reader(payload);
  reader.read<BlockRecordPrefix>();
  reader.read<std::vector<uint32_t>>();
  const std::vector<Transaction> block_transactions = read_groups(reader, reader.read<uint32_t>(), format_version);
  BlockData data{.descriptor = reader.read<BlockDescriptor>()};
  const auto headers = reader.read<std::vector<BatchHeader>>();
  PROOFLEDGER_RETURN_IF_ERROR(reader.finish());
  std::span<const Transaction> remaining = block_transactions;
  for (const BatchHeader& header : headers) {
    const auto transactions = remaining.first(std::min<size_t>(header.transaction_count, remaining.size()));
    data.batches.push_back({header.position, {transactions.begin(), transactions.end()}, header.signature});
    remaining = remaining.subspan(transactions.size());
  }
  return data;
}

}  // namespace

Bytes encode_block_record(const BlockRecordPrefix& prefix, const OrderedBlock& ordered, uint32_t format_version) {
  const std::span<const Transaction> transactions = ordered.block->transactions;
  // The payload offset of each group of transactions, and that of their end.
  std::vector<uint32_t> group_offsets(count_groups(transactions.size()) + 1);
  Writer writer((transactions.size() + ordered.batches.size() + 2) * expected_transaction_size);
  writer.write(prefix);
  writer.write(group_offsets);
  writer.write(static_cast<uint32_t>(transactions.size()));
  for (size_t index = 0; index < transactions.size(); index += group_size) {
    group_offsets[index / group_size] = static_cast<uint32_t>(writer.get_bytes().size());
    write_group(writer, transactions.subspan(index, std::min<size_t>(group_size, transactions.size() - index)),
                format_version);
  }
  group_offsets.back() = static_cast<uint32_t>(writer.get_bytes().size());
  writer.write(ordered.block->descriptor);
  writer.write(static_cast<uint32_t>(ordered.batches.size()));
  for (const OrderedBlock::BatchEntry& entry : ordered.batches) {
    writer.write(BatchHeader{entry.position, entry.transaction_count, entry.signature});
  }
  Bytes payload = std::move(writer).take_bytes();
  std::memcpy(&payload[table_offset], group_offsets.data(), std::span(group_offsets).size_bytes());
  return payload;
}

Result<OrderedBlockPtr> decode_block_record(ByteSpan payload, uint32_t format_version) {
  return decode_block_data(payload, format_version).and_then([](BlockData&& data) {
    return assemble_block(std::move(data));
  });
}

Status verify_block_record(ByteSpan payload, uint32_t format_version, const BlockKey& key) {
  auto data = decode_block_data(payload, format_version);
  PROOFLEDGER_RETURN_IF_ERROR(data);
  Manifest manifest{.descriptor = data->descriptor};
  for (Batch& batch : data->batches) manifest.batch_hashes.push_back(hash_batch(std::move(batch))->hash);
  if (Reader(payload).read<BlockRecordPrefix>().key != key || manifest.compute_key() != key) {
    return make_error("corrupt", "the descriptor of block {} does not have its ordering id", key.height);
  }
  return validate_manifest(manifest);
}

Result<std::vector<Transaction>> read_record_transactions(const PayloadReader& read_payload, uint32_t format_version,
                                                          uint32_t begin, uint32_t end) {
  const uint32_t first_group = begin / group_size;
  const auto table = read_payload(table_offset + (first_group * sizeof(uint32_t)),
                                  (count_groups(end) - first_group + 1) * sizeof(uint32_t));
  PROOFLEDGER_RETURN_IF_ERROR(table);
  const auto first_offset = Reader(*table).read<uint32_t>();
  const auto end_offset = Reader(ByteSpan(*table).last(sizeof(uint32_t))).read<uint32_t>();
  const auto bytes = read_payload(first_offset, end_offset - first_offset);
  PROOFLEDGER_RETURN_IF_ERROR(bytes);

  // Damage leaves transactions with other hashes, which the caller detects.
  Reader reader(*bytes);
  const uint32_t first_index = first_group * group_size;
  std::vector<Transaction> transactions = read_groups(reader, end - first_index, format_version);
  transactions.resize(end - first_index);
  transactions.erase(transactions.begin(), transactions.begin() + (begin - first_index));
  return transactions;
}

}  // namespace proofledger
