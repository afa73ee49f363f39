#include "availability/messages.hpp"

#include "ledger/packed_transactions.hpp"

namespace proofledger {
namespace {

void write_packed_batch(Writer& writer, const Batch& batch) {
  writer.write(batch.position);
  write_packed_transactions(writer, batch.transactions);
  writer.write(batch.signature);
}

Batch read_packed_batch(Reader& reader) {
  Batch batch;
  reader.read(batch.position);
  read_packed_transactions(reader, batch.transactions);
  reader.read(batch.signature);
  return batch;
}

}  // namespace

void LaneBatch::encode_to(Writer& writer) const {
  write_packed_batch(writer, batch);
  writer.write(is_forwarded);
  if (recovery_id != RecoveryId{}) writer.write(recovery_id);
}

void LaneBatch::decode_from(Reader& reader) {
  batch = read_packed_batch(reader);
  reader.read(is_forwarded);
  recovery_id = {};
  if (reader.get_remaining_size() == 0) return;
  reader.read(recovery_id);
  if (recovery_id == RecoveryId{}) reader.fail("a default recovery_id must be omitted");
}

void BlockResponse::encode_to(Writer& writer) const {
  writer.write(manifest);
  writer.write(static_cast<uint32_t>(batches.size()));
  for (const Batch& batch : batches) write_packed_batch(writer, batch);
}

void BlockResponse::decode_from(Reader& reader) {
  reader.read(manifest);
  const auto batch_count = reader.read<uint32_t>();
  batches.clear();
  while (batches.size() < batch_count && !reader.has_failed()) batches.push_back(read_packed_batch(reader));
}

Status validate_holder_status(const HolderStatus& status) {
  if (status.history.stored_ranges.size() > stored_range_count_max) {
    return make_error("status_invalid", "holder status has {} stored ranges, expected at most {}",
                      status.history.stored_ranges.size(), stored_range_count_max);
  }
  return {};
}

}  // namespace proofledger
