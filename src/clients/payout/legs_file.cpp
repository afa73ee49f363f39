#include "payout/legs_file.hpp"

#include <boost/algorithm/string/case_conv.hpp>

#include "payout/payout_file.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {

Result<LegsFile> read_legs_file(RowErrors& errors) {
  const CsvFormat format{.required = {"sender", "recipient", "amount"},
                         .optional = {"currency"},
                         .row_count_max = leg_count_max,
                         .row_limit_error_code = "too_many_legs",
                         .amount_index = 2};
  LegsFile file;
  const auto add_row = [&](const CsvRow& row) -> Status {
    const Result<AccountId> sender = parse_account_field("sender", row.fields[0]);
    PROOFLEDGER_RETURN_IF_ERROR(sender);
    const Result<AccountId> recipient = parse_account_field("recipient", row.fields[1]);
    PROOFLEDGER_RETURN_IF_ERROR(recipient);
    file.rows.push_back({row.line_number, *sender, *recipient, std::string(row.fields[2]),
                         boost::to_upper_copy(std::string(row.fields[3]), std::locale::classic())});
    return {};
  };
  PROOFLEDGER_RETURN_IF_ERROR(read_csv_file(format, errors, add_row));
  if (!file.rows.empty()) return file;
  PROOFLEDGER_RETURN_IF_ERROR(errors.get_status());
  return make_error("csv_invalid", "{} has no row below its header", errors.get_path().string());
}

Result<std::vector<Leg>> convert_legs(RowErrors& errors, const LegsFile& file, char decimal_separator,
                                      const std::function<Result<Currency>(const LegRow&)>& find_currency) {
  std::vector<std::pair<const LegRow*, Currency>> rows;
  DecimalSurvey survey;
  for (const LegRow& row : file.rows) {
    const Status status = find_currency(row).and_then([&](const Currency& currency) {
      const AmountParser parser(currency);
      rows.emplace_back(&row, currency);
      survey.add_amount(parser, row.amount, row.line_number);
      return parser.check_currency(row.currency);
    });
    if (!status) errors.add_error(row.line_number, status.error());
  }
  const Result<char> separator = decimal_separator != 0 ? decimal_separator : survey.choose_separator(std::nullopt);
  std::vector<Leg> legs;
  if (!separator) {
    PROOFLEDGER_RETURN_IF_ERROR(errors.get_status());
    return make_error(separator.error().code, "{} {}", errors.get_path().string(), separator.error().message);
  }
  for (const auto& [row, currency] : rows) {
    const Result<Amount> amount = AmountParser(currency).read_amount(row->amount, *separator).amount;
    if (!amount) errors.add_error(row->line_number, amount.error());
    legs.push_back({row->sender, row->recipient, amount.value_or(0), currency.code});
  }
  return errors.get_status().map([&] { return legs; });
}

}  // namespace proofledger
