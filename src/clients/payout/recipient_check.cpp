#include "payout/recipient_check.hpp"

#include <map>
#include <set>

#include "csv/csv_reader.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

using CurrencyByAccount = std::map<AccountId, CurrencyCode>;

/// Splits a query whose accounts have too many nonce ranges for one answer.
Status fetch_currencies(Client& client, std::span<const AccountId> account_ids, CurrencyByAccount& currencies) {
  const Result<AccountsAnswer> answer = client.fetch_accounts({account_ids.begin(), account_ids.end()});
  if (!answer && answer.error().code == "answer_too_large" && account_ids.size() > 1) {
    const size_t half_size = account_ids.size() / 2;
    PROOFLEDGER_RETURN_IF_ERROR(fetch_currencies(client, account_ids.first(half_size), currencies));
    return fetch_currencies(client, account_ids.subspan(half_size), currencies);
  }
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  for (size_t index = 0; index < account_ids.size(); ++index) {
    if (const std::optional<Account>& account = answer->accounts[index])
      currencies[account_ids[index]] = account->currency;
  }
  return {};
}

}  // namespace

Result<bool> check_recipient_currencies(Client& client, const PayoutFile& file, const FinalAccount& sender,
                                        RowErrors& errors) {
  if (sender.has_genesis_registry && client.get_chain().genesis.currencies.size() == 1) return true;
  const Currency& currency = sender.currency;
  for (size_t chunk_index = 0; chunk_index < file.rows.get_chunk_count(); ++chunk_index) {
    const RowChunk rows = file.rows.read_chunk(chunk_index);
    std::set<AccountId> recipients;
    for (const PayoutRow& row : rows) recipients.insert(row.recipient);
    CurrencyByAccount currencies;
    const Status status = fetch_currencies(client, std::vector(recipients.begin(), recipients.end()), currencies);
    if (!status && status.error().code == "forbidden") return false;
    PROOFLEDGER_RETURN_IF_ERROR(status);
    for (const PayoutRow& row : rows) {
      const auto entry = currencies.find(row.recipient);
      if (entry == currencies.end() || entry->second == currency.code) continue;
      errors.add_error(row.line_number,
                       {"currency_mismatch",
                        fmt::format("recipient {} has the currency {}, but the sender has {}", entry->first,
                                    quote_field(get_currency_code({entry->second})), get_currency_code(currency))});
    }
  }
  return true;
}

}  // namespace proofledger
