#include "payout/payout_file.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <ranges>

#include "csv/file_kind.hpp"
#include "csv/spreadsheet_row.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "payout/ordered_pipeline.hpp"
#include "payout/row_key.hpp"
#include "payout/row_numbering.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "payout/totals_check.hpp"
#include "payout/unit_check.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

/// Above the size of any valid field, so a truncated one stays invalid.
constexpr size_t stored_field_size_max = 1100;
constexpr size_t listed_skipped_line_count_max = 10;

/// The transfers of a pain.001 are read as rows with these columns.
constexpr std::array<std::string_view, 8> message_column_names{"EndToEndId", "InstrId",  "UETR",   "PmtInfId",
                                                               "CdtrAcct",   "InstdAmt", "RmtInf", "currency"};

/// Where a row's fields are among those of `format`.
struct PayoutLayout {
  static constexpr size_t recipient_index = 0;
  static constexpr size_t amount_index = 1;
  static constexpr size_t first_key_index = 2;

  CsvFormat format;
  KeyTemplate key_template;
  size_t reference_index = 0;
  size_t currency_index = 0;
  /// For a pain.001, the index in message_column_names of each field. Empty for a table.
  std::vector<size_t> message_columns;

  size_t get_field_count() const { return format.required.size() + format.optional.size(); }
};

Result<PayoutLayout> plan_layout(const PayoutProfile& profile) {
  Result<std::map<std::string, std::string>> names = profile.parse_assignments();
  PROOFLEDGER_RETURN_IF_ERROR(names);
  const Result<KeyTemplate> key_template = KeyTemplate::choose_template(profile.id_template, names->at("id"));
  PROOFLEDGER_RETURN_IF_ERROR(key_template);
  PayoutLayout layout{.format = {.required = {names->at("recipient"), names->at("amount")},
                                 .ignored = profile.ignored_columns,
                                 .controlled_key_index = PayoutLayout::recipient_index,
                                 .encoding = profile.encoding,
                                 .row_count_max = payout_row_count_max,
                                 .row_limit_error_code = "payout_too_large",
                                 .amount_index = PayoutLayout::amount_index,
                                 .sheet_name = profile.sheet_name},
                      .key_template = *key_template};
  CsvFormat& format = layout.format;
  std::ranges::copy(key_template->get_columns(), std::back_inserter(format.required));
  // Such as a total whose label is in the recipient's column.
  format.is_footer = [key_count = key_template->get_columns().size()](std::span<const std::string_view> fields) {
    return std::ranges::all_of(fields.subspan(PayoutLayout::first_key_index, key_count), &std::string_view::empty) &&
           !may_be_wallet(fields[PayoutLayout::recipient_index]);
  };
  // A column that --column names must exist.
  const std::array roles{std::pair("reference", &layout.reference_index),
                         std::pair("currency", &layout.currency_index)};
  for (const bool is_named : {true, false}) {
    for (const auto& [role, index] : roles) {
      if (names->contains(role) != is_named) continue;
      *index = layout.get_field_count();
      (is_named ? format.required : format.optional).emplace_back(is_named ? names->at(role) : role);
    }
  }
  return layout;
}

Result<PayoutLayout> plan_message_layout(PayoutProfile profile) {
  CsvFields& assignments = profile.column_assignments;
  PROOFLEDGER_RETURN_IF_ERROR(profile.parse_assignments({"id"}, {"reference"}));
  assignments.insert(assignments.begin(), {"recipient=CdtrAcct", "amount=InstdAmt", "reference=RmtInf"});
  if (profile.id_template.empty()) assignments.insert(assignments.begin(), "id=EndToEndId");
  Result<PayoutLayout> layout = plan_layout(profile);
  PROOFLEDGER_RETURN_IF_ERROR(layout);
  for (const CsvFields& names : {layout->format.required, layout->format.optional}) {
    for (const std::string& name : names) {
      const auto* column = std::ranges::find_if(message_column_names,
                                                [&](std::string_view other) { return is_same_column(name, other); });
      if (column == message_column_names.end()) {
        return make_error("usage_invalid", "a pain.001 has no column {}; use EndToEndId, InstrId, UETR or PmtInfId",
                          quote_field(name));
      }
      layout->message_columns.push_back(column - message_column_names.begin());
    }
  }
  return layout;
}

/// Returns true for the standard's NOTPROVIDED, however it is spelled.
bool is_placeholder_id(std::string_view field) {
  if (!boost::istarts_with(field, "not", std::locale::classic())) return false;
  field.remove_prefix(std::min(field.find_first_not_of(" _-", 3), field.size()));
  return boost::iequals(field, "provided", std::locale::classic());
}

bool is_address(std::string_view field) {
  return field.starts_with("pl-") || boost::istarts_with(field, "pl-", std::locale::classic());
}

/// Rows whose fields are not parsed yet.
struct RawChunk {
  std::vector<uint64_t> line_numbers;
  std::string text;
  /// The end of each field in `text`.
  std::vector<size_t> field_ends;
  /// One for each row of a pain.001.
  std::vector<CreditTransferIds> message_ids;
};

struct ParsedChunk {
  RowChunk rows;
  std::vector<RowError> errors;
  DecimalSurvey survey;
  /// One for each row.
  std::vector<RowLabel> labels;
};

/// The part of the work on a chunk that does not depend on other chunks. Thread-safe.
class RowParser {
 public:
  RowParser(const PayoutFileOptions& options, const PayoutLayout& layout)
      : options_(options), layout_(layout), amount_parser_(options.currency) {}

  ParsedChunk parse_chunk(const RawChunk& raw) const {
    ParsedChunk chunk;
    chunk.rows.reserve(raw.line_numbers.size());
    std::vector<std::string_view> fields(layout_.get_field_count());
    auto field_end = raw.field_ends.begin();
    size_t offset = 0;
    for (const uint64_t line_number : raw.line_numbers) {
      for (std::string_view& field : fields) {
        field = std::string_view(raw.text).substr(offset, *field_end - offset);
        offset = *field_end++;
      }
      add_row(fields, line_number, chunk);
    }
    for (size_t index = 0; index < raw.message_ids.size(); ++index)
      chunk.rows[index].message_ids = raw.message_ids[index];
    return chunk;
  }

 private:
  /// An invalid row is added too, so that its amount is checked once the decimal separator is known.
  void add_row(std::span<const std::string_view> fields, uint64_t line_number, ParsedChunk& chunk) const {
    PayoutRow& row = chunk.rows.emplace_back(PayoutRow{.line_number = line_number,
                                                       .amount_text = std::string(fields[PayoutLayout::amount_index]),
                                                       .reference_text = std::string(fields[layout_.reference_index])});
    row.amount = chunk.survey.add_amount(amount_parser_, row.amount_text, line_number);
    for (const Status& status : {parse_key(fields.subspan(PayoutLayout::first_key_index), row),
                                 parse_recipient(fields[PayoutLayout::recipient_index], row), parse_reference(row),
                                 amount_parser_.check_currency(fields[layout_.currency_index])}) {
      if (!status) chunk.errors.push_back({line_number, status.error()});
    }
    const auto key_fields = fields.subspan(PayoutLayout::first_key_index, layout_.key_template.get_columns().size());
    chunk.labels.push_back({std::ranges::max(key_fields | std::views::transform(classify_label)),
                            is_address(fields[PayoutLayout::recipient_index])});
  }

  Status parse_key(std::span<const std::string_view> fields, PayoutRow& row) const {
    const bool is_message = !layout_.message_columns.empty();
    const auto key_fields = fields.first(layout_.key_template.get_columns().size());
    if (is_message && std::ranges::any_of(key_fields, is_placeholder_id)) {
      return make_error("id_invalid",
                        "NOTPROVIDED identifies no payment; export ids, or select others, as with --column id=InstrId");
    }
    return layout_.key_template.build_key(fields, /*is_from_message=*/is_message)
        .map_error([&](Error error) {
          if (is_message) boost::replace_last(error.message, "{id}", "{EndToEndId}");
          return error;
        })
        .and_then([&](std::string key) {
          row.key = std::move(key);
          return derive_payment_id(options_.chain_id, options_.sender, row.key);
        })
        .map([&](const PaymentId& id) { row.id = id; });
  }

  Status parse_recipient(std::string_view field, PayoutRow& row) const {
    const Result<AccountId> recipient = parse_account_field("recipient", field);
    PROOFLEDGER_RETURN_IF_ERROR(recipient);
    if (!options_.profile.allows_plain_ids && !is_address(field)) {
      return make_error("address_invalid",
                        "recipient {} is no address such as {}; give --plain-ids if the column has wallet ids",
                        quote_field(field), format_address(42));
    }
    if (*recipient >= options_.account_count)
      return make_error("unknown_recipient", "recipient {} does not exist", quote_field(field));
    row.recipient = *recipient;
    return {};
  }

  static Status parse_reference(PayoutRow& row) {
    const std::string& text = row.reference_text;
    const Result<ClientReference> reference = encode_reference(text);
    if (!reference) {
      return make_error(reference.error().code, "{}; correct it, save the file as \"CSV UTF-8\", or give --encoding",
                        reference.error().message);
    }
    if (text.starts_with('\'') && unescape_field(text) != text) {
      return make_error("reference_invalid",
                        "reference {} has the apostrophe that an export adds for spreadsheets; remove it",
                        quote_field(text));
    }
    row.reference = *reference;
    return {};
  }

  const PayoutFileOptions& options_;
  const PayoutLayout& layout_;
  AmountParser amount_parser_;
};

class PayoutFileReader {
 public:
  PayoutFileReader(const PayoutFileOptions& options, const PayoutLayout& layout, RowErrors& errors)
      : options_(options), layout_(layout), errors_(errors), file_{.options = options}, parser_(options, layout) {}

  Result<PayoutFile> read_file() && {
    PROOFLEDGER_RETURN_IF_ERROR(layout_.message_columns.empty() ? read_table() : read_message());
    if (!raw_.line_numbers.empty()) start_chunk();
    pipeline_.finish_tasks();
    report_duplicates();
    const std::string name = file_.message ? "point" : options_.profile.decimal_separator;
    const auto declared_total = options_.has_control_values ? std::optional(options_.total_amount) : std::nullopt;
    const Result<char> separator =
        name.empty() ? survey_.choose_separator(declared_total) : Result<char>(name == "point" ? '.' : ',');
    if (separator && (*separator != '.' || !survey_.compute_total('.'))) convert_amounts(*separator);
    PROOFLEDGER_RETURN_IF_ERROR(errors_.get_status());
    if (!separator)
      return make_error(separator.error().code, "{} {}", errors_.get_path().string(), separator.error().message);
    PROOFLEDGER_RETURN_IF_ERROR(check_control_values(*separator));
    for (const auto& [message, error] : unit_errors_) errors_.add_error(error.line_number, error.error);
    if (options_.has_control_values && !file_.message)
      report_totals_rows(file_.rows, labels_, options_.total_amount, errors_);
    return errors_.get_status().map([&] { return std::move(file_); });
  }

 private:
  Status read_table() {
    const auto add_record = [&](const CsvRecord& record) {
      if (record.kind == CsvRecordKind::skipped) add_skipped_line(record.line_number);
      if (record.kind != CsvRecordKind::row) check_units(record);
    };
    Status status =
        read_csv_file(layout_.format, errors_, std::bind_front(&PayoutFileReader::add_row, this), add_record);
    if (!status && status.error().code == "column_missing") {
      status.error().message +=
          "; --column ROLE=NAME selects another name, --id builds ids from other columns, and `payout add-ids` numbers "
          "the rows";
    }
    return status;
  }

  Status read_message() {
    const CreditTransferRules rules{options_.sender, options_.currency, options_.profile.ignored_columns,
                                    payout_row_count_max};
    Result<CreditTransferMessage> message =
        read_credit_transfers(rules, errors_, std::bind_front(&PayoutFileReader::add_transfer, this));
    PROOFLEDGER_RETURN_IF_ERROR(message);
    if (!options_.is_total_declared && !message->control_sum)
      return make_error("usage_invalid", "{} has no GrpHdr/CtrlSum, so --total is required",
                        errors_.get_path().string());
    if (!options_.is_count_declared) file_.options.row_count = message->transfer_count;
    if (!options_.is_total_declared) file_.options.total_amount = message->control_sum.value();
    file_.message = std::move(*message);
    return {};
  }

  void add_transfer(const CreditTransfer& transfer) {
    const std::string amount = format_amount(transfer.amount, options_.currency.decimal_count);
    const CreditTransferIds& ids = transfer.ids;
    // The reader has checked the currency.
    const std::array<std::string_view, message_column_names.size()> columns{ids.end_to_end_id,
                                                                            ids.instruction_id,
                                                                            ids.uetr,
                                                                            transfer.group_id,
                                                                            transfer.creditor_account,
                                                                            amount,
                                                                            transfer.remittance_text,
                                                                            ""};
    for (const size_t index : layout_.message_columns) add_field(columns[index]);
    raw_.message_ids.push_back(ids);
    finish_row(transfer.line_number);
  }

  /// The control values may come from the file itself, so they do not expose another unit.
  void check_units(const CsvRecord& record) {
    if (!options_.has_control_values || unit_errors_.size() == RowErrors::listed_count_max) return;
    const std::span amount_name(&layout_.format.required[PayoutLayout::amount_index], 1);
    if (record.kind == CsvRecordKind::header) {
      header_.assign(record.fields.begin(), record.fields.end());
      amount_column_index_ =
          std::ranges::find_if(header_, [&](const std::string& name) { return is_same_column(name, amount_name[0]); }) -
          header_.begin();
    }
    if (is_delimiter_declaration(record.fields)) return;
    const Status status = [&] {
      if (const std::optional<size_t> count = parse_precision_line(record.fields))
        return check_precision(*count, options_.currency);
      return std::ranges::equal(record.fields, header_) ? unit_check_.check_fields(amount_name)
                                                        : unit_check_.check_fields(record.fields, amount_column_index_);
    }();
    if (!status) unit_errors_.try_emplace(status.error().message, RowError{record.line_number, status.error()});
  }

  void add_skipped_line(uint64_t line_number) {
    if (skipped_lines_.size() < listed_skipped_line_count_max) skipped_lines_.push_back(line_number);
  }

  Status add_row(const CsvRow& row) {
    for (const std::string_view field : row.fields) add_field(field);
    finish_row(row.line_number);
    return {};
  }

  void add_field(std::string_view field) {
    raw_.text += field.substr(0, stored_field_size_max);
    raw_.field_ends.push_back(raw_.text.size());
  }

  void finish_row(uint64_t line_number) {
    raw_.line_numbers.push_back(line_number);
    if (raw_.line_numbers.size() == RowStore::chunk_row_count) start_chunk();
  }

  void start_chunk() {
    pipeline_.start_task([this, raw = std::exchange(raw_, {})] { return parser_.parse_chunk(raw); });
  }

  void add_chunk(const ParsedChunk& chunk) {
    for (const RowError& row : chunk.errors) errors_.add_error(row.line_number, row.error);
    for (const PayoutRow& row : chunk.rows) {
      file_.index.add_row(row.id);
      file_.has_non_ascii_reference |=
          std::ranges::any_of(row.reference_text, [](uint8_t byte) { return byte > 0x7F; });
    }
    survey_.merge_from(chunk.survey);
    std::ranges::copy(chunk.labels, std::back_inserter(labels_));
    file_.rows.append_chunk(chunk.rows);
  }

  void report_duplicates() {
    const std::map<uint32_t, uint32_t> first_indexes = file_.index.sort_entries();
    if (first_indexes.empty()) return;
    std::vector<uint64_t> line_numbers;
    file_.rows.visit_rows([&](const PayoutRow& row) {
      const auto first = first_indexes.find(static_cast<uint32_t>(line_numbers.size()));
      line_numbers.push_back(row.line_number);
      if (first == first_indexes.end() || row.key.empty()) return;
      errors_.add_error(row.line_number, make_duplicate_error(row.key, line_numbers[first->second]));
    });
  }

  void convert_amounts(char decimal_separator) {
    const AmountParser parser(options_.currency);
    file_.rows.update_rows([&](PayoutRow& row) {
      const Result<Amount> amount = parser.read_amount(row.amount_text, decimal_separator).amount;
      if (!amount) errors_.add_error(row.line_number, amount.error());
      row.amount = amount.value_or(0);
      return true;
    });
  }

  Status check_control_values(char decimal_separator) const {
    const uint32_t row_count = file_.index.get_row_count();
    const std::optional<Amount> total = survey_.compute_total(decimal_separator);
    const PayoutFileOptions& declared = file_.options;
    if (!declared.has_control_values || (row_count == declared.row_count && total == declared.total_amount)) return {};
    const uint8_t decimal_count = options_.currency.decimal_count;
    return make_error(
        "control_mismatch", "{} has {} rows with the total {}, but --count is {} and --total is {}{}",
        errors_.get_path().string(), row_count, total ? format_amount(*total, decimal_count) : "above the maximum",
        declared.row_count, format_amount(declared.total_amount, decimal_count),
        skipped_lines_.empty() ? "" : fmt::format("; lines without a recipient: {}", fmt::join(skipped_lines_, ", ")));
  }

  const PayoutFileOptions& options_;
  const PayoutLayout& layout_;
  RowErrors& errors_;
  PayoutFile file_;
  RowParser parser_;
  DecimalSurvey survey_;
  RawChunk raw_;
  std::vector<uint64_t> skipped_lines_;
  CsvFields header_;
  std::optional<size_t> amount_column_index_;
  UnitCheck unit_check_{options_.currency, options_.total_amount, options_.profile.ignored_texts};
  /// The first error with each message.
  std::map<std::string, RowError> unit_errors_;
  std::vector<RowLabel> labels_;
  OrderedPipeline<ParsedChunk> pipeline_{[this](const ParsedChunk& chunk) { add_chunk(chunk); }};
};

}  // namespace

std::map<uint32_t, uint32_t> RowIndex::sort_entries() {
  std::ranges::sort(entries_);
  std::map<uint32_t, uint32_t> first_indexes;
  for (auto first = entries_.begin(), entry = first; entry != entries_.end(); ++entry) {
    if (entry->id != first->id) first = entry;
    if (entry != first) first_indexes.emplace(entry->row_index, first->row_index);
  }
  return first_indexes;
}

std::optional<uint32_t> RowIndex::find_row(const PaymentId& id) const {
  const auto entry = std::ranges::lower_bound(entries_, id, {}, &Entry::id);
  return entry != entries_.end() && entry->id == id ? std::optional(entry->row_index) : std::nullopt;
}

Result<AccountId> parse_account_field(std::string_view column_name, std::string_view field) {
  // Data frames write the integers of a column with an empty cell with ".0".
  std::string text(field.substr(0, field.size() - (field.ends_with(".0") ? 2 : 0)));
  if (is_address(text)) text.replace(0, 2, "pl");
  if (Result<AccountId> account_id = parse_address(text)) return account_id;
  if (is_address(text))
    return make_error("address_invalid", "{} {} has an incorrect checksum or length", column_name, quote_field(field));
  return make_error("address_invalid", "{} {} is neither an address such as {} nor a wallet id", column_name,
                    quote_field(field), format_address(42));
}

Result<PayoutFile> read_payout_file(const PayoutFileOptions& options, RowErrors& errors) {
  const bool is_message = detect_file_kind(errors.get_path()) == FileKind::xml;
  return (is_message ? plan_message_layout(options.profile) : plan_layout(options.profile))
      .and_then([&](const PayoutLayout& layout) { return PayoutFileReader(options, layout, errors).read_file(); });
}

}  // namespace proofledger
