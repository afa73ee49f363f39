#include "cli/invalid_rows.hpp"
#include "cli/operation_command.hpp"
#include "payout/legs_file.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "wallet/deal_nonce.hpp"

namespace proofledger {
namespace {

/// A party's token may cover neither wallet of a leg. The file must then name the currency, which the leg's signer sees
/// verified.
Result<Currency> find_leg_currency(const WalletConnection& connection, const LegRow& row) {
  const auto sender_currency = connection.find_readable_currency(row.sender);
  PROOFLEDGER_RETURN_IF_ERROR(sender_currency);
  if (*sender_currency) return **sender_currency;
  const auto recipient_currency = connection.find_readable_currency(row.recipient);
  PROOFLEDGER_RETURN_IF_ERROR(recipient_currency);
  if (*recipient_currency) return **recipient_currency;
  const Result<RegistryAnswer> answer = connection.client->prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  for (const Currency& currency : answer->proof.registry.currencies) {
    if (get_currency_code(currency) == row.currency) return currency;
  }
  return make_error("unknown_currency",
                    "the token may read neither wallet, so a column \"currency\" must name a currency of the registry");
}

}  // namespace

Result<CommandOutput> run_atomic_transfer(const OperationOptions& options, const std::filesystem::path& legs_file,
                                          char decimal_separator, std::optional<AccountId> sender) {
  const Result<ClientReference> reference = parse_reference_option(options);
  PROOFLEDGER_RETURN_IF_ERROR(reference);
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file, {legs_file}));
  RowErrors errors(legs_file);
  const Result<LegsFile> file = read_legs_file(errors);
  if (!file) return report_invalid_rows({}, file.error(), errors);
  const Result<WalletConnection> connection = connect_wallets(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const Result<std::vector<Leg>> legs =
      convert_legs(errors, *file, decimal_separator, std::bind_front(find_leg_currency, std::cref(*connection)));
  if (!legs) return report_invalid_rows({}, legs.error(), errors);
  const AtomicTransfer transfer{*legs, *reference};
  if (sender) return run_operation(options, *connection, *sender, transfer);
  return run_operation(options, *connection, choose_default_sender(transfer, options.nonce), transfer, "--from");
}

}  // namespace proofledger
