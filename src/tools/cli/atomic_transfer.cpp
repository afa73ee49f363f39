#include "cli/invalid_rows.hpp"
#include "cli/operation_command.hpp"
#include "payout/legs_file.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

/// A party's token may cover neither wallet of a leg. The file must then name the currency, which the leg's signer sees
/// verified.
Result<Currency> find_leg_currency(const WalletConnection& connection, const LegRow& row) {
  for (const AccountId account_id : {row.sender, row.recipient}) {
    const Result<std::optional<FinalAccount>> state = connection.find_readable_account(account_id);
    PROOFLEDGER_RETURN_IF_ERROR(state);
    if (*state) return (*state)->currency;
  }
  const Result<RegistryAnswer> answer = connection.client->prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  for (const Currency& currency : answer->proof.registry.currencies) {
    if (get_currency_code(currency) == row.currency) return currency;
  }
  return make_error("unknown_currency",
                    "the token may read neither wallet, so a column \"currency\" must name a currency of the registry");
}

}  // namespace

void add_legs_options(CLI::App& command, LegsOptions& options, const std::string& description) {
  command.add_option("--legs", options.file, description)->type_name("CSV");
  command.add_option("--decimal-separator", options.decimal_separator, "For amounts of --legs such as 1.234")
      ->check(CLI::IsMember({"point", "comma"}))
      ->needs("--legs");
}

Result<CommandOutput> run_with_legs(
    const OperationOptions& options, const LegsOptions& legs,
    const std::function<Result<CommandOutput>(const WalletConnection&, const std::vector<Leg>&)>& run) {
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file, {legs.file}));
  RowErrors errors(legs.file);
  const Result<LegsFile> file = read_legs_file(errors);
  if (!file) return report_invalid_rows({}, file.error(), errors);
  const Result<WalletConnection> connection = connect_wallets(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const char separator = legs.decimal_separator == "point" ? '.' : ',';
  const Result<std::vector<Leg>> rows = convert_legs(errors, *file, legs.decimal_separator.empty() ? '\0' : separator,
                                                     std::bind_front(find_leg_currency, std::cref(*connection)));
  return rows ? run(*connection, *rows) : report_invalid_rows({}, rows.error(), errors);
}

Result<CommandOutput> run_atomic_transfer(const OperationOptions& options, const LegsOptions& legs,
                                          std::optional<AccountId> sender) {
  const Result<ClientReference> reference = parse_reference_option(options);
  PROOFLEDGER_RETURN_IF_ERROR(reference);
  return run_with_legs(options, legs, [&](const WalletConnection& connection, const std::vector<Leg>& rows) {
    return run_operation(options, connection,
                         {.sender = sender.value_or(rows.front().sender),
                          .operation = AtomicTransfer{rows, *reference},
                          .sender_option = sender ? "" : "--from"});
  });
}

}  // namespace proofledger
