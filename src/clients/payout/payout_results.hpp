#pragma once

// The results file reports each row's outcome. It also lists the ids that a run may have sent, so that a later run
// notices an id that an edit has added to the paid ones or removed from the open ones, and a failure or cancellation
// that a restore has lost. The ledger pays no id twice, with or without it.

#include "payout/payout_file.hpp"

namespace proofledger {

struct PayoutTotals {
  uint32_t paid_row_count = 0;
  Amount paid_amount = 0;
  /// By get_result_name().
  std::map<std::string_view, uint32_t> row_counts;
};

/// Returns the name of the outcome of a final row, and otherwise that of its status.
std::string_view get_result_name(const PayoutRowResult& result);

PayoutTotals compute_totals(const RowStore& rows);

/// Writes one CSV row for each row of `file`, or fails with "file_unwritable".
Status write_payout_results(const std::filesystem::path& path, const PayoutFile& file);

struct RemovedRow {
  /// In the results file.
  uint64_t line_number = 0;
  std::string key;
  PaymentId id;
};

struct RecordedResult {
  /// `unpaid` is a failure, an abort or a conflict.
  enum class State : uint8_t { absent, unknown, applied, cancelled, unpaid };

  State state = State::absent;
  uint16_t attempt = 0;
};

struct RecordedPayment {
  std::string outcome_name;
  /// As written; unset if a spreadsheet has made it unreadable.
  std::optional<Transfer> transfer;

  bool matches_row(const PayoutRow& row) const {
    return transfer && transfer->recipient == row.recipient && transfer->amount == row.amount &&
           transfer->reference == row.reference;
  }
};

/// What an earlier run recorded.
struct EarlierResults {
  /// For each row of the payout file.
  std::vector<RecordedResult> rows;
  /// Of the results with the state `unpaid` or an attempt above 0.
  std::map<PaymentId, RecordedPayment> payments;
  /// The MsgId that the results answer, if the payout file is a pain.001 with another one.
  std::string other_message_id;
  /// The results whose ids the payout file lacks.
  std::vector<RemovedRow> removed_rows;
};

/// A missing or empty file, a pipe and a device have no results. Any other content than the results of the same sender
/// fails with "results_invalid".
Result<EarlierResults> read_payout_results(const std::filesystem::path& path, const PayoutFile& file);

/// Returns true if `results` have an id, an attempt or an outcome that writing the results of `file` would lose.
bool has_later_results(const EarlierResults& results, const PayoutFile& file);

/// Returns true if `path` is a regular file with the header that read_payout_results() requires.
bool is_payout_results_file(const std::filesystem::path& path);

}  // namespace proofledger
