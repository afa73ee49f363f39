#include "cli/bank_statement_file.hpp"

#include "base/hex.hpp"
#include "csv/spreadsheet_row.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "payout/payout_file.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

consteval size_t get_column_index(std::string_view name) {
  return std::ranges::find(statement_column_names, name) - statement_column_names.begin();
}

/// Replaces the reference by its full text, and adds the id.
void add_payout_texts(const PayoutTexts& texts, const StatementRow& row, BankStatementEntry& booked) {
  const Result<PaymentId> id = parse_fixed_hex<PaymentId>(row[get_column_index("payment_id")]);
  const PayoutTexts::Texts* known = id ? texts.find_texts(*id) : nullptr;
  if (known == nullptr) return;
  if (is_xml_text(known->key, iso_identifier_length_max)) booked.end_to_end_id = known->key;
  if (is_xml_text(known->key, idempotency_key_length_max)) booked.additional_text += " id=" + known->key;
  // A row may have been corrected since these results.
  if (encode_reference(known->reference).map(format_reference) == booked.remittance_text)
    booked.remittance_text = known->reference;
}

}  // namespace

Result<PayoutTexts> PayoutTexts::load_files(std::span<const std::filesystem::path> paths, const Hash& chain_id) {
  const CsvFormat format{
      .required = {"id", "sender", "reference"}, .ignores_all_other_columns = true, .controlled_key_index = 0};
  PayoutTexts texts;
  const auto add_row = [&](const CsvRow& row) {
    const std::string key = unescape_field(row.fields[0]);
    return parse_account_field("sender", row.fields[1])
        .and_then([&](AccountId sender) { return derive_payment_id(chain_id, sender, key); })
        .map([&](const PaymentId& id) { texts.rows_.push_back({id, key, unescape_field(row.fields[2])}); });
  };
  for (const std::filesystem::path& path : paths) {
    if (const Status status = read_csv_file(path, format, add_row); !status)
      return make_error("results_invalid", "--payout-results: {}", status.error().message);
  }
  std::ranges::stable_sort(texts.rows_, {}, &Texts::id);
  return texts;
}

const PayoutTexts::Texts* PayoutTexts::find_texts(const PaymentId& id) const {
  const auto row = std::ranges::lower_bound(rows_, id, {}, &Texts::id);
  return row != rows_.end() && row->id == id ? &*row : nullptr;
}

Status write_booked_entries(BankStatementWriter& writer, const StatementFormatter& formatter, const PayoutTexts& texts,
                            const Currency& currency, const StatementEntry& entry) {
  const OutcomePosition& position = entry.entry.position;
  size_t booked_count = 0;
  for (const StatementRow& row : formatter.format_rows(entry, /*books_self_payment=*/true)) {
    for (const bool is_credit : {false, true}) {
      const std::string& amount = row[is_credit ? get_column_index("credit") : get_column_index("debit")];
      if (amount.empty()) continue;
      BankStatementEntry booked{
          .entry_reference = fmt::format("{}-{}-{}", position.height, position.index, booked_count++),
          .time = row[get_column_index("time")],
          .amount = parse_amount(amount, currency.decimal_count).value(),
          .is_credit = is_credit,
          .kind = row[get_column_index("kind")],
          .remittance_text = row[get_column_index("reference")]};
      if (const Result<AccountId> counterparty = parse_address(row[get_column_index("counterparty")]))
        booked.counterparty = *counterparty;
      if (const std::string& id = row[get_column_index("payment_id")]; !id.empty())
        booked.additional_text = "payment_id=" + id;
      add_payout_texts(texts, row, booked);
      // The bytes in hexadecimal are a valid form of any reference.
      if (!is_xml_text(booked.remittance_text, SIZE_MAX))
        booked.remittance_text = format_hex(encode_reference(booked.remittance_text).value());
      PROOFLEDGER_RETURN_IF_ERROR(writer.write_entry(booked));
    }
  }
  return {};
}

}  // namespace proofledger
