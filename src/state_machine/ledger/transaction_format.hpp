#pragma once

// The bytes of a transaction in each format, and those that its hash and signatures cover.

#include "ledger/transaction.hpp"

namespace proofledger {

/// Format 2 has this byte where format 1 has the kind.
inline constexpr uint8_t format_2_marker = 255;

/// Fails with "format_invalid" if `format` has no bytes for a field or the kind of `operation`, or needs a currency
/// that it lacks.
Status check_operation_format(const Operation& operation, TransactionFormat format);

/// The kind and the fields. Format 1 omits the fields that only format 2 has.
void write_operation(Writer& writer, const Operation& operation, TransactionFormat format);
/// The fields alone.
void write_operation_fields(Writer& writer, const Operation& operation, TransactionFormat format);
Operation read_operation(Reader& reader, TransactionFormat format);
/// Reads the fields of a format 1 operation whose `kind` has been read.
Operation read_format_1_fields(Reader& reader, uint8_t kind);

inline bool has_extensions(const Transaction& transaction) {
  return !get_approvals(transaction).empty() && transaction.format == TransactionFormat::version_2;
}
/// The count and the extensions of format 2.
void write_extensions(Writer& writer, const Transaction& transaction);
void read_extensions(Reader& reader, Transaction& transaction);

/// Writes what precedes the kind.
void write_transaction_prefix(Writer& writer, const Transaction& transaction);
/// Writes what lies between the operation and the sender's signature.
void write_transaction_signer(Writer& writer, const Transaction& transaction);

}  // namespace proofledger
