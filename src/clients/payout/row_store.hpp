#pragma once

#include <functional>

#include "chain/block_header.hpp"
#include "ledger/transaction_format.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

enum class RowStatus : uint8_t {
  /// The ledger shows no payment of the row.
  unpaid,
  /// It has a nonce, and no receipt yet.
  unknown,
  /// A verified receipt shows its outcome.
  finalized,
  /// A verified receipt shows that another operation took its nonce.
  conflict,
  /// A verified receipt shows that its nonce was cancelled.
  cancelled,
};
constexpr RowStatus get_last_enumerator(RowStatus) {
  return RowStatus::cancelled;
}

/// Every field has a fixed size, so that an updated chunk fits where it was.
struct PayoutRowResult {
  RowStatus status = RowStatus::unpaid;
  Outcome outcome = Outcome::applied;
  Nonce nonce = 0;
  Height height = 0;

  bool is_paid() const { return status == RowStatus::finalized && outcome == Outcome::applied; }
};

/// What a row without a reference signs, so that it differs from any other transfer without one.
inline constexpr ClientReference default_row_reference{{'p', 'a', 'y', 'o', 'u', 't'}};

struct PayoutRow {
  uint64_t line_number = 0;
  Transfer transfer;
  std::string reference_text;
  PayoutRowResult result;
};

inline Bytes encode_row_transfer(const Transfer& transfer) {
  Writer writer;
  write_operation_fields(writer, transfer, TransactionFormat::version_1);
  return std::move(writer).take_bytes();
}

using RowChunk = std::vector<PayoutRow>;

/// Gives each `unpaid` row the status `unknown` and `next_nonce`, which it increments.
inline RowChunk assign_row_nonces(RowChunk rows, Nonce& next_nonce) {
  for (PayoutRow& row : rows) {
    if (row.result.status == RowStatus::unpaid) row.result = {.status = RowStatus::unknown, .nonce = next_nonce++};
  }
  return rows;
}

/// The validated rows of a file, in an unlinked temporary file. Memory therefore does not grow with the row count, and
/// what is paid is what was validated, even if the input changes meanwhile. Failures throw IoError.
class RowStore {
 public:
  /// PayoutFile::sequence_hash depends on it, and with that the payout log.
  static constexpr size_t chunk_row_count = 4096;

  RowStore();

  void append_chunk(const RowChunk& rows);
  RowChunk read_chunk(size_t index) const;
  /// `rows` may differ from the stored chunk only in the results.
  void write_chunk(size_t index, const RowChunk& rows);
  size_t get_chunk_count() const { return offsets_.size() - 1; }

  void visit_rows(const std::function<void(const PayoutRow&)>& visit) const;

 private:
  std::unique_ptr<File> file_;
  /// The start of each chunk, and the end of the last.
  std::vector<uint64_t> offsets_{0};
};

}  // namespace proofledger
