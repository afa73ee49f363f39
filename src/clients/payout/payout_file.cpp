#include "payout/payout_file.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <map>
#include <set>

#include "base/hex.hpp"
#include "csv/csv_reader.hpp"
#include "csv/spreadsheet_row.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "payout/ordered_pipeline.hpp"
#include "payout/row_hashes.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "payout/totals_row.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

/// Above what a chunk of valid rows can have.
constexpr size_t raw_chunk_size_max = size_t{8} << 20;

/// What the amounts show about the file's decimal separator.
struct SeparatorEvidence {
  /// The first ambiguous amount with each separator.
  std::map<char, RawRow> ambiguous_rows;
  /// The decimal separators of the amounts that have one reading.
  std::set<char> proven_separators;
};

/// The part of the work on a chunk that does not depend on other chunks.
struct ParsedChunk {
  RowChunk rows;
  /// By the index in `rows`.
  std::vector<RowText> texts;
  std::vector<std::pair<uint64_t, Error>> errors;
  SeparatorEvidence evidence;
  RowHashes hashes;
};

Status add_row(const RawRow& row, const PayoutFileOptions& options, ParsedChunk& chunk) {
  const Result<AccountId> recipient = parse_account_field("recipient", row.recipient);
  PROOFLEDGER_RETURN_IF_ERROR(recipient);
  if (*recipient >= options.account_count) {
    return make_error("unknown_recipient", "recipient {} does not exist", quote_field(row.recipient));
  }
  const auto amount = parse_spreadsheet_amount(row.amount, options.currency, options.decimal_separator);
  PROOFLEDGER_RETURN_IF_ERROR(amount);
  if (amount->is_ambiguous) {
    chunk.evidence.ambiguous_rows.try_emplace(amount->decimal_separator, row);
  } else if (amount->decimal_separator != 0) {
    chunk.evidence.proven_separators.insert(amount->decimal_separator);
  }
  const Result<ClientReference> reference =
      row.reference.empty() ? default_row_reference : encode_reference(row.reference);
  if (!reference)
    return make_error(reference.error().code, "{}; correct it, or save the file as \"CSV UTF-8\"",
                      reference.error().message);
  if (is_escaped_field(row.reference)) {
    return make_error("reference_invalid",
                      "reference {} starts with the apostrophe that an export adds for spreadsheets. Remove it or, if "
                      "an earlier run of this file has signed it, write the reference as {}",
                      quote_field(row.reference), format_hex(reference->bytes));
  }
  chunk.texts.push_back(row.text);
  chunk.rows.push_back({row.line_number, {*recipient, amount->amount, *reference}, row.reference});
  return {};
}

ParsedChunk parse_chunk(const std::vector<RawRow>& rows, const PayoutFileOptions& options) {
  ParsedChunk chunk;
  chunk.rows.reserve(rows.size());
  for (const RawRow& row : rows) {
    if (const Status status = add_row(row, options, chunk); !status)
      chunk.errors.emplace_back(row.line_number, status.error());
  }
  if (!chunk.errors.empty()) return chunk;
  chunk.hashes = hash_row_chunk(chunk.rows);
  return chunk;
}

class PayoutFileReader {
 public:
  PayoutFileReader(const std::filesystem::path& path, const PayoutFileOptions& options)
      : options_(options), file_{.path = path}, errors_(path) {}

  Result<PayoutFile> read_file() && {
    const Result<ExtraColumns> extra_columns = read_payout_table(
        file_.path, options_.columns, options_.currency, options_.account_count, errors_, [&](RawRow row) -> Status {
          if (file_.row_count++ == payout_row_count_max) {
            return make_error("payout_too_large", "a file has at most {} rows", payout_row_count_max);
          }
          raw_size_ += row.recipient.size() + row.amount.size() + row.reference.size() + row.text.label.size();
          raw_rows_.push_back(std::move(row));
          if (raw_size_ > raw_chunk_size_max) {
            return make_error("payout_too_large", "{} rows have over {} bytes", raw_rows_.size(), raw_chunk_size_max);
          }
          if (raw_rows_.size() == RowStore::chunk_row_count) start_chunk();
          return {};
        });
    PROOFLEDGER_RETURN_IF_ERROR(extra_columns);
    if (!raw_rows_.empty()) start_chunk();
    pipeline_.finish_tasks();
    totals_check_.finish_file();
    for (const auto& [separator, row] : evidence_.ambiguous_rows) {
      if (evidence_.proven_separators != std::set{separator})
        errors_.add_error(row.line_number, make_ambiguity_error(row.amount));
    }
    PROOFLEDGER_RETURN_IF_ERROR(errors_.get_status());
    if (file_.row_count == 0) return make_error("payout_empty", "{} has no row below its header", file_.path.string());
    file_.content_hash = hashes_.content_hash;
    file_.sequence_hash = hashes_.sequence_hash;
    file_.extra_columns = *extra_columns;
    return std::move(file_);
  }

 private:
  void start_chunk() {
    pipeline_.start_task(
        [rows = std::exchange(raw_rows_, {}), &options = options_] { return parse_chunk(rows, options); });
    raw_rows_.reserve(RowStore::chunk_row_count);
    raw_size_ = 0;
  }

  void add_chunk(ParsedChunk chunk) {
    for (const auto& [line_number, error] : chunk.errors) errors_.add_error(line_number, error);
    for (size_t index = 0; index < chunk.rows.size(); ++index) {
      const PayoutRow& row = chunk.rows[index];
      if (const Status status = add_to_total(row); !status) errors_.add_error(row.line_number, status.error());
      totals_check_.add_row(row.line_number, row.transfer.recipient, row.transfer.amount, chunk.texts[index]);
    }
    evidence_.ambiguous_rows.merge(chunk.evidence.ambiguous_rows);
    evidence_.proven_separators.merge(chunk.evidence.proven_separators);
    hashes_.append_chunk(chunk.hashes);
    file_.rows.append_chunk(chunk.rows);
  }

  Status add_to_total(const PayoutRow& row) {
    const Amount amount = row.transfer.amount;
    if (amount > amount_max - file_.total_amount) {
      return make_error("amount_invalid", "the total exceeds the maximum {}",
                        format_amount(amount_max, options_.currency.decimal_count));
    }
    file_.total_amount += amount;
    return {};
  }

  const PayoutFileOptions& options_;
  PayoutFile file_;
  RowHashes hashes_;
  RowErrors errors_;
  SeparatorEvidence evidence_;
  TotalsRowCheck totals_check_{errors_, options_.columns.payment_lines};
  std::vector<RawRow> raw_rows_;
  size_t raw_size_ = 0;
  OrderedPipeline<ParsedChunk> pipeline_{[this](ParsedChunk chunk) { add_chunk(std::move(chunk)); }};
};

}  // namespace

Result<AccountId> parse_account_field(std::string_view column_name, const std::string& text) {
  std::string lower_case_text = boost::to_lower_copy(text, std::locale::classic());
  // Data frames write the integers of a column with an empty cell this way.
  if (lower_case_text.ends_with(".0")) lower_case_text.resize(text.size() - 2);
  Result<AccountId> account_id = parse_address(lower_case_text);
  if (account_id) return account_id;
  if (lower_case_text.starts_with("pl-")) {
    return make_error("address_invalid", "{} {} has an incorrect checksum or length", column_name, quote_field(text));
  }
  const bool may_be_total = text.find_first_of("0123456789") == std::string::npos;
  return make_error("address_invalid", "{} {} is neither an address such as {} nor a wallet id{}", column_name,
                    quote_field(text), format_address(42), may_be_total ? "; if this is a totals row, remove it" : "");
}

Result<PayoutFile> read_payout_file(const std::filesystem::path& path, const PayoutFileOptions& options) {
  return PayoutFileReader(path, options).read_file();
}

}  // namespace proofledger
