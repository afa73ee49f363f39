// The messages whose encoding omits the fields of format 2 if they concern a transaction of format 1.

#include "api/messages.hpp"
#include "ledger/transaction_format.hpp"

namespace proofledger {

void TransactionKey::encode_to(Writer& writer) const {
  writer.write(sender);
  writer.write(nonce);
  if (nonce == no_nonce) writer.write(payment);
}

void TransactionKey::decode_from(Reader& reader) {
  reader.read(sender);
  reader.read(nonce);
  payment.reset();
  if (nonce == no_nonce) reader.read(payment);
}

void OutcomeEntry::encode_to(Writer& writer) const {
  writer.write(position);
  writer.write(ledger_time_ms);
  writer.write(record);
  if (format == TransactionFormat::version_2) {
    writer.write(format_2_marker);
    writer.write(payment);
  }
  write_operation(writer, operation, format);
  writer.write(time_range);
}

void OutcomeEntry::decode_from(Reader& reader) {
  *this = {};
  reader.read(position);
  reader.read(ledger_time_ms);
  reader.read(record);
  if (const auto kind = reader.read<uint8_t>(); kind == format_2_marker) {
    format = TransactionFormat::version_2;
    reader.read(payment);
    reader.read(operation);
  } else {
    operation = read_format_1_fields(reader, kind);
  }
  reader.read(time_range);
}

}  // namespace proofledger
