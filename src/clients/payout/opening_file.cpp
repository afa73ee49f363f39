#include "payout/opening_file.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <thread>

#include "chain/public_key_text.hpp"
#include "csv/spreadsheet_row.hpp"
#include "files/output_file.hpp"
#include "ledger/address.hpp"
#include "payout/chunk_sender.hpp"
#include "payout/ordered_pipeline.hpp"
#include "payout/payout_results.hpp"
#include "payout/row_key.hpp"
#include "payout/row_payment.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

constexpr size_t chunk_row_count = RowStore::chunk_row_count;

std::span<OpeningRow> get_chunk(std::span<OpeningRow> rows, size_t offset) {
  return rows.subspan(offset, std::min(chunk_row_count, rows.size() - offset));
}

Result<CurrencyCode> parse_currency(const OpeningFileOptions& options, std::string_view field) {
  if (field.empty()) return options.default_currency;
  for (const Currency& currency : options.currencies) {
    if (boost::iequals(field, get_currency_code(currency), std::locale::classic())) return currency.code;
  }
  return make_error("unknown_currency", "currency {} is not in the registry", quote_field(field));
}

/// A check takes a scalar multiplication, so the chunks run on all cores.
void check_owner_keys(std::span<OpeningRow> rows, RowErrors& errors) {
  const size_t thread_count = std::max(std::thread::hardware_concurrency(), 1U);
  const auto add_errors = [&](const std::vector<uint64_t>& line_numbers) {
    for (const uint64_t line_number : line_numbers)
      errors.add_error(line_number, {"public_key_invalid", "the public key is no valid Ed25519 key"});
  };
  OrderedPipeline<std::vector<uint64_t>> pipeline(add_errors, {thread_count, thread_count});
  for (size_t offset = 0; offset < rows.size(); offset += chunk_row_count) {
    pipeline.start_task([chunk = get_chunk(rows, offset)] {
      std::vector<uint64_t> line_numbers;
      for (const OpeningRow& row : chunk) {
        if (!is_valid_public_key(row.owner_key)) line_numbers.push_back(row.line_number);
      }
      return line_numbers;
    });
  }
  pipeline.finish_tasks();
}

void report_duplicates(std::span<const OpeningRow> rows, RowErrors& errors) {
  RowIndex index;
  for (const OpeningRow& row : rows) index.add_row(row.id);
  for (const auto& [row_index, first_index] : index.sort_entries())
    errors.add_error(rows[row_index].line_number,
                     make_duplicate_error(rows[row_index].key, rows[first_index].line_number));
}

/// Runs on any thread.
ChunkOutcome open_chunk(const Payer& registrar, std::span<OpeningRow> rows,
                        const std::optional<RecoveryPolicy>& recovery, bool retries_failed_rows) {
  std::vector<OpeningRow*> open_rows;
  std::vector<KeyedPayment> openings;
  for (OpeningRow& row : rows) {
    if (row.height != 0) continue;
    open_rows.push_back(&row);
    openings.push_back({.id = row.id,
                        .operation = recovery
                                         ? Operation(OpenRecoverableAccount{row.owner_key, row.currency, *recovery})
                                         : OpenAccount{row.owner_key, row.currency},
                        .retries_failed = retries_failed_rows,
                        .key = row.key});
  }
  ChunkOutcome outcome;
  if (openings.empty()) return outcome;
  auto next_row = open_rows.begin();
  for (const PaymentResult& result : registrar.send_payments(openings)) {
    OpeningRow& row = **next_row++;
    if (!outcome.add_result(row.key, result)) continue;
    row.result_name = get_result_name(make_row_result(result));
    row.height = result.receipt.get_height();
    if (result.status == PaymentState::applied) row.opened_wallet = result.receipt.get_record().opened_account;
  }
  return outcome;
}

}  // namespace

Result<std::vector<OpeningRow>> read_opening_file(const OpeningFileOptions& options, RowErrors& errors) {
  const PayoutProfile& profile = options.profile;
  const Result<std::map<std::string, std::string>> names =
      profile.parse_assignments({"id", "public_key"}, {"currency"});
  PROOFLEDGER_RETURN_IF_ERROR(names);
  const Result<KeyTemplate> key_template = KeyTemplate::choose_template(profile.id_template, names->at("id"));
  PROOFLEDGER_RETURN_IF_ERROR(key_template);
  CsvFormat format{.required = key_template->get_columns(),
                   .ignored = profile.ignored_columns,
                   .encoding = profile.encoding,
                   .row_count_max = payout_row_count_max,
                   .sheet_name = profile.sheet_name};
  const size_t owner_key_index = format.required.size();
  format.required.push_back(names->at("public_key"));
  const bool names_currency = names->contains("currency");
  (names_currency ? format.required : format.optional)
      .emplace_back(names_currency ? names->at("currency") : "currency");

  std::vector<OpeningRow> rows;
  const auto add_row = [&](const CsvRow& row) -> Status {
    Result<std::string> key = key_template->build_key(row.fields);
    PROOFLEDGER_RETURN_IF_ERROR(key);
    const Result<PaymentId> id = derive_payment_id(options.chain_id, options.registrar, *key);
    PROOFLEDGER_RETURN_IF_ERROR(id);
    const Result<PublicKey> owner_key = parse_public_key(row.fields[owner_key_index]);
    PROOFLEDGER_RETURN_IF_ERROR(owner_key);
    return parse_currency(options, row.fields[owner_key_index + 1]).map([&](const CurrencyCode& currency) {
      rows.push_back({row.line_number, std::move(*key), *id, *owner_key, currency});
    });
  };
  PROOFLEDGER_RETURN_IF_ERROR(read_csv_file(format, errors, add_row));
  check_owner_keys(rows, errors);
  report_duplicates(rows, errors);
  PROOFLEDGER_RETURN_IF_ERROR(errors.get_status());
  if (rows.empty()) return make_error("csv_invalid", "{} has no row below its header", errors.get_path().string());
  return rows;
}

Status open_wallets(const Payer& registrar, std::span<OpeningRow> rows, const std::optional<RecoveryPolicy>& recovery,
                    bool retries_failed_rows, const std::function<void(uint32_t)>& on_progress) {
  const auto send_chunk = [&](size_t index) {
    return open_chunk(registrar, get_chunk(rows, index * chunk_row_count), recovery, retries_failed_rows);
  };
  Status status = send_chunks((rows.size() + chunk_row_count - 1) / chunk_row_count, send_chunk, on_progress);
  // A restore of the cluster may have lost the block of any receipt, and its addresses.
  if (!status && status.error().code == "chain_mismatch") {
    for (OpeningRow& row : rows) row = {row.line_number, std::move(row.key), row.id, row.owner_key, row.currency};
  }
  return status;
}

Status write_opening_results(const std::filesystem::path& path, std::span<const OpeningRow> rows) {
  return write_output_file(path, [&](std::ostream& output) {
    output << "line,id,public_key,currency,outcome,wallet,address,height\n";
    std::string text;
    for (const OpeningRow& row : rows) {
      text.clear();
      append_spreadsheet_row(text, {std::to_string(row.line_number), row.key, format_public_key(row.owner_key),
                                    get_currency_code({row.currency}), row.result_name,
                                    row.opened_wallet ? std::to_string(*row.opened_wallet) : "",
                                    row.opened_wallet ? format_address(*row.opened_wallet) : "",
                                    row.height == 0 ? "" : std::to_string(row.height)});
      output << text;
    }
    return Status();
  });
}

}  // namespace proofledger
