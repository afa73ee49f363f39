#include "bench/trace.hpp"

#include <algorithm>

#include "csv/csv_reader.hpp"

namespace proofledger {
namespace {

constexpr std::array action_names{"submit", "submit_after", "resubmit", "conflict", "status", "invalid_signature"};
constexpr Duration offset_max = 24h * 30;

Status parse_action(std::string_view text, size_t row_index, TraceRow& row) {
  const size_t colon = text.find(':');
  const auto* name = std::ranges::find(action_names, text.substr(0, colon));
  if (name != action_names.end()) row.action = static_cast<TraceAction>(name - action_names.begin());
  if (name == action_names.end() || row.has_target() != (colon != std::string_view::npos)) {
    return make_error("trace_invalid",
                      "action must be submit, submit_after:ROW, resubmit:ROW, conflict:ROW, status:ROW or "
                      "invalid_signature, got \"{}\"",
                      text);
  }
  if (!row.has_target()) return {};
  const Result<uint64_t> target = parse_csv_integer("ROW", text.substr(colon + 1), UINT32_MAX);
  PROOFLEDGER_RETURN_IF_ERROR(target);
  if (*target >= row_index) {
    return make_error("trace_invalid", "row {} names row {}, which is not an earlier row", row_index, *target);
  }
  row.target_row = static_cast<uint32_t>(*target);
  return {};
}

Status parse_transfer(std::span<const std::string_view> fields, uint32_t wallet_count, TraceRow& row) {
  const Result<uint64_t> sender = parse_csv_integer("sender", fields[1], UINT32_MAX);
  PROOFLEDGER_RETURN_IF_ERROR(sender);
  const Result<uint64_t> recipient = parse_csv_integer("recipient", fields[2], UINT32_MAX);
  PROOFLEDGER_RETURN_IF_ERROR(recipient);
  const Result<uint64_t> amount = parse_csv_integer("amount", fields[3], amount_max);
  PROOFLEDGER_RETURN_IF_ERROR(amount);
  if (*amount == 0) return make_error("trace_invalid", "amount must be positive");
  if (*sender >= wallet_count) {
    return make_error("trace_invalid", "sender {} is not one of the {} wallets", *sender, wallet_count);
  }
  row.sender = static_cast<AccountId>(*sender);
  row.recipient = static_cast<AccountId>(*recipient);
  row.amount = *amount;
  return {};
}

/// `target` is the row of the transaction that `row` names.
Status check_target(const TraceRow& row, const TraceRow& target) {
  if (target.action == TraceAction::invalid_signature) {
    return make_error("trace_invalid", "{} names row {}, which has an invalid signature and so no nonce or receipt",
                      get_trace_action_name(row.action), row.target_row);
  }
  if (row.action == TraceAction::conflict && row.sender != target.sender) {
    return make_error("trace_invalid", "conflict has the sender {}, but row {} has the sender {}", row.sender,
                      row.target_row, target.sender);
  }
  return {};
}

Result<TraceRow> parse_row(std::span<const std::string_view> fields, std::span<const TraceRow> earlier_rows,
                           uint32_t wallet_count) {
  const Result<uint64_t> offset = parse_csv_integer("offset_us", fields[0], offset_max.count());
  PROOFLEDGER_RETURN_IF_ERROR(offset);
  TraceRow row{.offset = Duration(*offset), .transaction_row = static_cast<uint32_t>(earlier_rows.size())};
  PROOFLEDGER_RETURN_IF_ERROR(parse_action(fields[4], earlier_rows.size(), row));
  if (row.action == TraceAction::resubmit || row.action == TraceAction::status) {
    row.transaction_row = earlier_rows[row.target_row].transaction_row;
    return row;
  }
  PROOFLEDGER_RETURN_IF_ERROR(parse_transfer(fields, wallet_count, row));
  if (row.has_target()) {
    PROOFLEDGER_RETURN_IF_ERROR(check_target(row, earlier_rows[earlier_rows[row.target_row].transaction_row]));
  }
  return row;
}

}  // namespace

const char* get_trace_action_name(TraceAction action) {
  return action_names.at(static_cast<size_t>(action));
}

Result<std::vector<TraceRow>> read_trace_file(const std::filesystem::path& path, uint32_t wallet_count) {
  std::vector<TraceRow> rows;
  const CsvFormat format{.required = {"offset_us", "sender", "recipient", "amount", "action"},
                         .ignores_all_other_columns = true};
  PROOFLEDGER_RETURN_IF_ERROR(read_csv_file(path, format, [&](const CsvRow& csv_row) {
    const Result<TraceRow> row = parse_row(csv_row.fields, rows, wallet_count);
    // An invalid row keeps its index, which later rows name.
    rows.push_back(row.value_or(TraceRow{.transaction_row = static_cast<uint32_t>(rows.size())}));
    return row.map([](const TraceRow&) {});
  }));
  return rows;
}

std::string format_trace_outcomes(std::span<const TraceOutcome> outcomes) {
  std::string text = "height,index,row,outcome\n";
  for (const TraceOutcome& outcome : outcomes) {
    fmt::format_to(std::back_inserter(text), "{},{},{},{}\n", outcome.height, outcome.index, outcome.row,
                   get_outcome_name(outcome.outcome));
  }
  return text;
}

}  // namespace proofledger
