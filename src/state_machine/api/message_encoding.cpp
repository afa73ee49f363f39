// The messages in whose encoding the fields that version 0.2.1 lacks take no bytes while they are unset.

#include "api/messages.hpp"
#include "ledger/transaction_format.hpp"

namespace proofledger {
namespace {

constexpr uint8_t currencies_marker = 254;

/// The first flag is bit 0.
void write_flags(Writer& writer, std::initializer_list<bool> flags) {
  unsigned bits = 0;
  for (unsigned index = 0; const bool flag : flags) bits |= (flag ? 1U : 0U) << index++;
  writer.write(static_cast<uint8_t>(bits));
}

void read_flags(Reader& reader, std::initializer_list<bool*> flags) {
  unsigned bits = reader.read<uint8_t>();
  for (bool* flag : flags) *flag = (std::exchange(bits, bits >> 1U) & 1U) != 0;
  if (bits != 0) reader.fail("a query has an unknown flag");
}

}  // namespace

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
  if (!currencies.empty()) {
    writer.write(currencies_marker);
    writer.write(currencies);
  }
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
  auto kind = reader.read<uint8_t>();
  if (kind == currencies_marker) {
    reader.read(currencies);
    if (currencies.empty()) reader.fail("the currencies of an entry are marked but empty");
    reader.read(kind);
  }
  if (kind == format_2_marker) {
    format = TransactionFormat::version_2;
    reader.read(payment);
    reader.read(operation);
  } else {
    operation = read_format_1_fields(reader, kind);
  }
  reader.read(time_range);
}

void OutcomesQuery::encode_to(Writer& writer) const {
  writer.write(first_position);
  writer.write(last_height);
  writer.write(account_id);
  writer.write(entry_count_max);
  write_flags(writer, {includes_receipts, includes_currencies, selects_granted_accounts});
}

void OutcomesQuery::decode_from(Reader& reader) {
  reader.read(first_position);
  reader.read(last_height);
  reader.read(account_id);
  reader.read(entry_count_max);
  read_flags(reader, {&includes_receipts, &includes_currencies, &selects_granted_accounts});
}

void StatementQuery::encode_to(Writer& writer) const {
  writer.write(account_id);
  writer.write(from);
  writer.write(to);
  writer.write(cursor);
  writer.write(entry_count_max);
  write_flags(writer, {is_descending, includes_currencies});
}

void StatementQuery::decode_from(Reader& reader) {
  reader.read(account_id);
  reader.read(from);
  reader.read(to);
  reader.read(cursor);
  reader.read(entry_count_max);
  read_flags(reader, {&is_descending, &includes_currencies});
}

}  // namespace proofledger
