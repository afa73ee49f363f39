#include "payout/payout_results.hpp"

#include "csv/spreadsheet_row.hpp"
#include "files/output_file.hpp"
#include "ledger/amount.hpp"
#include "payout/ordered_pipeline.hpp"

namespace proofledger {
namespace {

std::string format_results(const RowChunk& rows, const Currency& currency) {
  std::string text;
  for (const PayoutRow& row : rows) {
    const PayoutRowResult& result = row.result;
    append_spreadsheet_row(text, {std::to_string(row.line_number), std::to_string(row.transfer.recipient),
                                  format_amount(row.transfer.amount, currency.decimal_count), row.reference_text,
                                  get_result_name(result), result.height == 0 ? "" : std::to_string(result.height),
                                  result.status == RowStatus::unpaid ? "" : std::to_string(result.nonce)});
  }
  return text;
}

}  // namespace

std::string_view get_result_name(const PayoutRowResult& result) {
  constexpr std::array status_names{"unpaid", "unknown", "", "conflict", "cancelled"};
  if (result.status == RowStatus::finalized) return get_outcome_name(result.outcome);
  return status_names.at(static_cast<size_t>(result.status));
}

PayoutTotals compute_totals(const RowStore& rows, Height initial_height) {
  PayoutTotals totals;
  rows.visit_rows([&](const PayoutRow& row) {
    ++totals.row_counts[get_result_name(row.result)];
    totals.has_non_ascii_reference |= std::ranges::any_of(row.reference_text, [](uint8_t byte) { return byte > 0x7F; });
    if (!row.result.is_paid()) return;
    ++totals.paid_row_count;
    totals.paid_amount += row.transfer.amount;
    if (row.result.height <= initial_height) ++totals.previously_paid_row_count;
  });
  return totals;
}

Status write_payout_results(const std::filesystem::path& path, const PayoutFile& file, const PayoutTotals& totals,
                            const Currency& currency) {
  return write_output_file(path, [&](std::ostream& output) {
    // Some CSV libraries take the mark for a part of the first name, so it is written only where Excel needs it.
    if (totals.has_non_ascii_reference) output << utf8_byte_order_mark;
    output << "line,recipient,amount,reference,outcome,height,nonce\n";
    OrderedPipeline<std::string> pipeline([&](const std::string& text) { output << text; });
    for (size_t index = 0; index < file.rows.get_chunk_count(); ++index) {
      pipeline.start_task([&, index] { return format_results(file.rows.read_chunk(index), currency); });
    }
    pipeline.finish_tasks();
    return Status();
  });
}

}  // namespace proofledger
