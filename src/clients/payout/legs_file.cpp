#include "payout/legs_file.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "csv/csv_reader.hpp"
#include "csv/currency_text.hpp"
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
  explicit LegsTable(LegsFile& file) : file_(file) {}

  std::string describe_header() const override { return "\"sender,recipient,amount\""; }

  bool is_header(const CsvFields& fields) const override {
    return find_column(fields, "sender") && find_column(fields, "recipient") && find_column(fields, "amount");
  }

  Status handle_title(const CsvFields& fields) override {
    return check_unit_text("the title row", file_.titles.emplace_back(join_title(fields)), {});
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
    if (file_.rows.size() == leg_count_max)
      return make_error("too_many_legs", "a transfer has at most {} legs", leg_count_max);
    const auto get_field = [&](std::string_view name) {
      const std::optional<size_t> index = find_column(header_, name);
      return index ? fields[*index] : std::string();
    };
    const Result<AccountId> sender = parse_account_field("sender", get_field("sender"));
    PROOFLEDGER_RETURN_IF_ERROR(sender);
    const Result<AccountId> recipient = parse_account_field("recipient", get_field("recipient"));
    PROOFLEDGER_RETURN_IF_ERROR(recipient);
    file_.rows.push_back({line_number, *sender, *recipient, get_field("amount"),
                          boost::to_upper_copy(get_field("currency"), std::locale::classic())});
    return {};
  }

 private:
  LegsFile& file_;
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

/// Titles that name any currency must name exactly those of the legs.
Status check_titles(const std::filesystem::path& path, std::span<const std::string> titles,
                    const std::set<std::string>& codes) {
  std::vector<UnitMention> mentions;
  for (const std::string& title : titles) {
    const Status status = check_unit_text("the title row", title, {.currency_codes = {codes.begin(), codes.end()}});
    if (!status) return make_error(status.error().code, "{}: {}", path.string(), status.error().message);
    std::ranges::copy(list_unit_mentions(title), std::back_inserter(mentions));
  }
  const auto is_named = [&](const std::string& code) {
    return std::ranges::any_of(mentions, [&](const UnitMention& mention) { return mention.includes_currency(code); });
  };
  if (mentions.empty() || std::ranges::all_of(codes, is_named)) return {};
  return make_error("currency_mismatch",
                    "{}: a title row has {}, but the wallets have {}; name all these currencies in the title, or none",
                    path.string(), quote_field(mentions.front().word), fmt::join(codes, " and "));
}

}  // namespace

Result<LegsFile> read_legs_file(const std::filesystem::path& path) {
  LegsFile file;
  LegsTable table(file);
  PROOFLEDGER_RETURN_IF_ERROR(read_csv_table(path, table));
  if (file.rows.empty()) return make_error("csv_invalid", "{} has no row below its header", path.string());
  return file;
}

Result<std::vector<Leg>> convert_legs(const std::filesystem::path& path, const LegsFile& file, char decimal_separator,
                                      const std::function<Result<Currency>(const LegRow&)>& find_currency) {
  RowErrors errors(path);
  std::vector<Leg> legs;
  std::set<std::string> codes;
  for (const LegRow& row : file.rows) {
    const Result<Amount> amount = find_currency(row).and_then([&](const Currency& currency) {
      codes.emplace(get_currency_code(currency));
      return convert_amount(row, currency, decimal_separator);
    });
    if (!amount) errors.add_error(row.line_number, amount.error());
    legs.push_back({row.sender, row.recipient, amount.value_or(0)});
  }
  return errors.get_status().and_then([&] { return check_titles(path, file.titles, codes); }).map([&] { return legs; });
}

}  // namespace proofledger
