#include "availability/messages.hpp"

#include "ledger/packed_transactions.hpp"

namespace proofledger {
namespace {

enum class BatchRoute : uint8_t { direct, forwarded, relayed };
constexpr BatchRoute get_last_enumerator(BatchRoute) {
  return BatchRoute::relayed;
}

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
  if (relay_recipients) {
    writer.write(BatchRoute::relayed);
    writer.write(*relay_recipients);
  } else {
    writer.write(is_forwarded ? BatchRoute::forwarded : BatchRoute::direct);
  }
  if (recovery_id != RecoveryId{}) writer.write(recovery_id);
}

void LaneBatch::decode_from(Reader& reader) {
  batch = read_packed_batch(reader);
  const auto route = reader.read<BatchRoute>();
  is_forwarded = route == BatchRoute::forwarded;
  relay_recipients.reset();
  if (route == BatchRoute::relayed) reader.read(relay_recipients.emplace());
  if (relay_recipients && relay_recipients->size() > producer_count_max) reader.fail("a batch has too many recipients");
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
