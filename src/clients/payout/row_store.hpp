#pragma once

#include <functional>

#include "chain/block_header.hpp"
#include "iso20022/credit_transfers.hpp"
#include "ledger/transaction_format.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

enum class RowStatus : uint8_t {
  /// The attempt has no receipt yet.
  unknown,
  /// A verified receipt shows its outcome.
  finalized,
  /// A verified receipt shows that its id was used for another operation.
  conflict,
};
constexpr RowStatus get_last_enumerator(RowStatus) {
  return RowStatus::conflict;
}

/// Every field has a fixed size, so that an updated chunk fits where it was.
struct PayoutRowResult {
  RowStatus status = RowStatus::unknown;
  Outcome outcome = Outcome::applied;
  /// The attempt that has the outcome, or else the one to send.
  uint16_t attempt = 0;
  Height height = 0;

  bool is_paid() const { return status == RowStatus::finalized && outcome == Outcome::applied; }
};

struct PayoutRow {
  uint64_t line_number = 0;
  std::string key;
  PaymentId id;
  AccountId recipient = 0;
  Amount amount = 0;
  ClientReference reference;
  std::string amount_text;
  std::string reference_text;
  PayoutRowResult result;
  /// Empty unless the file is a pain.001.
  CreditTransferIds message_ids;
};

inline Bytes encode_row_transfer(const Transfer& transfer) {
  Writer writer;
  write_operation_fields(writer, transfer, TransactionFormat::version_1);
  return std::move(writer).take_bytes();
}

using RowChunk = std::vector<PayoutRow>;

/// The validated rows of a file, in an unlinked temporary file. Memory therefore does not grow with the row count, and
/// what is paid is what was validated, even if the input changes meanwhile. Failures throw IoError.
class RowStore {
 public:
  static constexpr size_t chunk_row_count = 4096;

  RowStore();

  void append_chunk(const RowChunk& rows);
  RowChunk read_chunk(size_t index) const;
  /// Threads may write different chunks at once. `rows` may differ from the stored chunk only in fields of a fixed
  /// size.
  void write_chunk(size_t index, const RowChunk& rows);
  size_t get_chunk_count() const { return offsets_.size() - 1; }

  void visit_rows(const std::function<void(const PayoutRow&)>& visit) const;
  /// Calls `update` for each row in order, and stores the rows for which it returns true.
  void update_rows(const std::function<bool(PayoutRow&)>& update);

 private:
  std::unique_ptr<File> file_;
  /// The start of each chunk, and the end of the last.
  std::vector<uint64_t> offsets_{0};
};

}  // namespace proofledger
