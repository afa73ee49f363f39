#include "payout/legs_file.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>

#include "csv/csv_reader.hpp"
#include "payout/payout_file.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

std::optional<size_t> find_column(const CsvFields& header, std::string_view name) {
  const auto column = std::ranges::find_if(
      header, [&](const std::string& field) { return boost::iequals(field, name, std::locale::classic()); });
  return column != header.end() ? std::optional<size_t>(column - header.begin()) : std::nullopt;
}

class LegsTable : public CsvTableHandler {
 public:
  explicit LegsTable(std::vector<LegRow>& rows) : rows_(rows) {}

  std::string describe_header() const override { return "\"sender,recipient,amount\""; }

  bool is_header(const CsvFields& fields) const override {
    return find_column(fields, "sender") && find_column(fields, "recipient") && find_column(fields, "amount");
  }

  // Any other column could hold a currency, or the rest of an amount with a comma.
  Status handle_header(const CsvFields& fields, char /*delimiter*/) override {
    header_ = fields;
    if (fields.size() == (find_column(fields, "currency") ? 4 : 3)) return {};
    return make_error("csv_invalid",
                      "the header has {} columns, expected only sender, recipient, amount and optionally currency",
                      fields.size());
  }

  Status handle_row(CsvFields& fields, size_t line_number) override {
    if (rows_.size() == leg_count_max)
      return make_error("too_many_legs", "a transfer has at most {} legs", leg_count_max);
    const auto get_field = [&](std::string_view name) {
      const std::optional<size_t> index = find_column(header_, name);
      return index ? fields[*index] : std::string();
    };
    const Result<AccountId> sender = parse_account_field("sender", get_field("sender"));
    PROOFLEDGER_RETURN_IF_ERROR(sender);
    const Result<AccountId> recipient = parse_account_field("recipient", get_field("recipient"));
    PROOFLEDGER_RETURN_IF_ERROR(recipient);
    rows_.push_back({line_number, *sender, *recipient, get_field("amount"),
                     boost::to_upper_copy(get_field("currency"), std::locale::classic())});
    return {};
  }

 private:
  std::vector<LegRow>& rows_;
  CsvFields header_;
};

Result<Amount> convert_amount(const LegRow& row, const Currency& currency, char decimal_separator) {
  if (!row.currency.empty() && row.currency != get_currency_code(currency)) {
    return make_error("currency_mismatch", "currency is {}, but the wallets have {}", quote_field(row.currency),
                      get_currency_code(currency));
  }
  const Result<SpreadsheetAmount> amount = parse_spreadsheet_amount(row.amount, currency, decimal_separator);
  PROOFLEDGER_RETURN_IF_ERROR(amount);
  if (amount->is_ambiguous) return tl::unexpected(make_ambiguity_error(row.amount));
  return amount->amount;
}

}  // namespace

Result<std::vector<LegRow>> read_legs_file(const std::filesystem::path& path) {
  std::vector<LegRow> rows;
  LegsTable table(rows);
  PROOFLEDGER_RETURN_IF_ERROR(read_csv_table(path, table));
  if (rows.empty()) return make_error("csv_invalid", "{} has no row below its header", path.string());
  return rows;
}

Result<std::vector<Leg>> convert_legs(const std::filesystem::path& path, std::span<const LegRow> rows,
                                      char decimal_separator,
                                      const std::function<Result<Currency>(const LegRow&)>& find_currency) {
  RowErrors errors(path);
  std::vector<Leg> legs;
  for (const LegRow& row : rows) {
    const Result<Amount> amount = find_currency(row).and_then(
        [&](const Currency& currency) { return convert_amount(row, currency, decimal_separator); });
    if (!amount) errors.add_error(row.line_number, amount.error());
    legs.push_back({row.sender, row.recipient, amount.value_or(0)});
  }
  return errors.get_status().map([&] { return legs; });
}

}  // namespace proofledger
