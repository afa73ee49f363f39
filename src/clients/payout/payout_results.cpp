#include "payout/payout_results.hpp"

#include "csv/record_parser.hpp"
#include "csv/spreadsheet_row.hpp"
#include "files/output_file.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "payout/ordered_pipeline.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

using RecordedState = RecordedResult::State;

enum ResultColumn : uint8_t {
  id_column,
  sender_column,
  attempt_column,
  outcome_column,
  recipient_column,
  amount_column,
  reference_column,
  message_id_column
};

CsvFormat make_results_format() {
  return {.required = {"id", "sender", "attempt", "outcome"},
          .optional = {"recipient", "amount", "reference", "message_id"},
          .ignores_all_other_columns = true,
          .controlled_key_index = 0};
}

std::string format_results(const RowChunk& rows, const PayoutFile& file) {
  const PayoutFileOptions& options = file.options;
  const std::string sender = format_address(options.sender);
  std::string text;
  for (const PayoutRow& row : rows) {
    const PayoutRowResult& result = row.result;
    const std::string recipient =
        options.profile.allows_plain_ids ? std::to_string(row.recipient) : format_address(row.recipient);
    append_spreadsheet_row(
        text,
        {std::to_string(row.line_number), row.key, recipient, format_amount(row.amount, options.currency.decimal_count),
         get_currency_code(options.currency), row.reference_text, get_result_name(result),
         result.height == 0 ? "" : std::to_string(result.height), std::to_string(result.attempt), sender});
    if (!file.message) continue;
    text.back() = ',';
    append_spreadsheet_row(text, {file.message->id});
  }
  return text;
}

RecordedState parse_recorded_state(std::string_view outcome_name) {
  if (outcome_name == get_result_name({})) return RecordedState::unknown;
  if (outcome_name == get_outcome_name(Outcome::applied)) return RecordedState::applied;
  return outcome_name == get_outcome_name(Outcome::cancelled) ? RecordedState::cancelled : RecordedState::unpaid;
}

std::optional<Transfer> parse_recorded_transfer(const CsvRow& row, const Currency& currency) {
  const Result<AccountId> recipient = parse_account_field("recipient", row.fields[recipient_column]);
  const Result<Amount> amount = parse_amount(unescape_field(row.fields[amount_column]), currency.decimal_count);
  const Result<ClientReference> reference = encode_reference(unescape_field(row.fields[reference_column]));
  if (!recipient || !amount || !reference) return std::nullopt;
  return Transfer{*recipient, *amount, *reference, currency.code};
}

Status add_result(const CsvRow& row, const PayoutFile& file, EarlierResults& results) {
  const Result<AccountId> sender = parse_account_field("sender", row.fields[sender_column]);
  PROOFLEDGER_RETURN_IF_ERROR(sender);
  // Each wallet has its own ids, so another one would pay the rows again.
  if (*sender != file.options.sender)
    return make_error("results_invalid", "the sender is wallet {}, but --from is {}", *sender, file.options.sender);
  const Result<uint64_t> attempt = parse_csv_integer("attempt", row.fields[attempt_column], UINT16_MAX);
  PROOFLEDGER_RETURN_IF_ERROR(attempt);
  std::string key = unescape_field(row.fields[id_column]);
  const Result<PaymentId> id = derive_payment_id(file.options.chain_id, *sender, key);
  PROOFLEDGER_RETURN_IF_ERROR(id);
  if (const std::optional<uint32_t> row_index = file.index.find_row(*id)) {
    const RecordedState state = parse_recorded_state(row.fields[outcome_column]);
    results.rows[*row_index] = {state, static_cast<uint16_t>(*attempt)};
    if (state == RecordedState::unpaid || *attempt != 0) {
      results.payments[*id] = {escape_field(row.fields[outcome_column]),
                               parse_recorded_transfer(row, file.options.currency)};
    }
  } else {
    results.removed_rows.push_back({row.line_number, std::move(key), *id});
  }
  if (const std::string_view field = row.fields[message_id_column]; file.message && !field.empty()) {
    std::string expected_id = file.message->id;
    normalize_field(expected_id);
    if (field != expected_id && unescape_field(field) != expected_id) results.other_message_id = field;
  }
  return {};
}

}  // namespace

std::string_view get_result_name(const PayoutRowResult& result) {
  constexpr std::array status_names{"unknown", "", "conflict"};
  if (result.status == RowStatus::finalized) return get_outcome_name(result.outcome);
  return status_names.at(static_cast<size_t>(result.status));
}

PayoutTotals compute_totals(const RowStore& rows) {
  PayoutTotals totals;
  rows.visit_rows([&](const PayoutRow& row) {
    ++totals.row_counts[get_result_name(row.result)];
    if (!row.result.is_paid()) return;
    ++totals.paid_row_count;
    totals.paid_amount += row.amount;
  });
  return totals;
}

Status write_payout_results(const std::filesystem::path& path, const PayoutFile& file) {
  return write_output_file(path, [&](std::ostream& output) {
    // Some CSV libraries take the mark for a part of the first name, so it is written only where Excel needs it.
    if (file.has_non_ascii_reference) output << utf8_byte_order_mark;
    output << "line,id,recipient,amount,currency,reference,outcome,height,attempt,sender"
           << (file.message ? ",message_id\n" : "\n");
    OrderedPipeline<std::string> pipeline([&](const std::string& text) { output << text; });
    for (size_t index = 0; index < file.rows.get_chunk_count(); ++index) {
      pipeline.start_task([&, index] { return format_results(file.rows.read_chunk(index), file); });
    }
    pipeline.finish_tasks();
    return Status();
  });
}

bool is_payout_results_file(const std::filesystem::path& path) {
  if (!is_replaceable_file(path)) return false;
  CsvFormat format = make_results_format();
  // Stops at the first row.
  format.row_count_max = 0;
  bool has_header = false;
  RowErrors errors(path, /*stored_count_max=*/1);
  std::ignore = read_csv_file(format, errors, {},
                              [&](const CsvRecord& record) { has_header |= record.kind == CsvRecordKind::header; });
  return has_header;
}

Result<EarlierResults> read_payout_results(const std::filesystem::path& path, const PayoutFile& file) {
  EarlierResults results{.rows = std::vector<RecordedResult>(file.index.get_row_count())};
  if (!is_replaceable_file(path) || !std::filesystem::exists(path) || std::filesystem::is_empty(path)) return results;
  const CsvFormat format = make_results_format();
  RowErrors errors(path, /*stored_count_max=*/1);
  const Status status = read_csv_file(format, errors, [&](const CsvRow& row) {
                          return add_result(row, file, results);
                        }).and_then([&] { return errors.get_status(); });
  if (status) return results;
  return make_error("results_invalid",
                    "--results names a file that is no result of this wallet's payouts with ids. If a version before "
                    "0.3.0 wrote it, import that payout first; otherwise name a new file. {}",
                    status.error().message);
}

bool has_later_results(const EarlierResults& results, const PayoutFile& file) {
  bool is_later = !results.removed_rows.empty() || !results.other_message_id.empty();
  auto next_result = results.rows.begin();
  file.rows.visit_rows([&](const PayoutRow& row) {
    const RecordedResult recorded = *next_result++;
    const bool is_final = recorded.state != RecordedState::absent && recorded.state != RecordedState::unknown;
    const bool has_other_outcome = is_final && recorded.state != parse_recorded_state(get_result_name(row.result));
    is_later |= recorded.attempt > row.result.attempt || (recorded.attempt == row.result.attempt && has_other_outcome);
  });
  return is_later;
}

}  // namespace proofledger
