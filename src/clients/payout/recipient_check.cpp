#include "payout/recipient_check.hpp"

#include "csv/csv_reader.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {

Result<bool> check_recipient_currencies(Client& client, const PayoutFile& file, const FinalAccount& sender) {
  if (sender.has_genesis_registry && client.get_chain().genesis.currencies.size() == 1) return true;
  const Currency& currency = sender.currency;
  RowErrors errors(file.path);
  for (size_t chunk_index = 0; chunk_index < file.rows.get_chunk_count(); ++chunk_index) {
    const RowChunk rows = file.rows.read_chunk(chunk_index);
    std::vector<AccountId> recipients(rows.size());
    std::ranges::transform(rows, recipients.begin(), [](const PayoutRow& row) { return row.transfer.recipient; });
    const Result<AccountsAnswer> answer = client.fetch_accounts(recipients);
    if (!answer && answer.error().code == "forbidden") return errors.get_status().map([] { return false; });
    PROOFLEDGER_RETURN_IF_ERROR(answer);
    for (size_t index = 0; index < rows.size(); ++index) {
      const std::optional<Account>& account = answer->accounts[index];
      if (!account || account->currency == currency.code) continue;
      errors.add_error(rows[index].line_number,
                       {"currency_mismatch",
                        fmt::format("recipient {} has the currency {}, but the sender has {}", recipients[index],
                                    quote_field(get_currency_code({account->currency})), get_currency_code(currency))});
    }
  }
  return errors.get_status().map([] { return true; });
}

}  // namespace proofledger
