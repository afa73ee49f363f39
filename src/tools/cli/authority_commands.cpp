// The commands of issuers and compliance authorities.

#include "cli/commands.hpp"
#include "cli/local_registry.hpp"

namespace proofledger {
namespace {

enum class Action : uint8_t { issue, redeem, freeze, unfreeze };

struct AuthorityOptions {
  Action action = Action::issue;
  OperationOptions operation;
  std::optional<AccountId> authority;
  std::string amount;

  bool changes_supply() const { return action == Action::issue || action == Action::redeem; }
  const char* get_sender_option() const { return changes_supply() ? "--issuer" : "--authority"; }
};

Result<Operation> make_operation(const AuthorityOptions& options, const Currency& currency) {
  const AccountId account_id = options.operation.wallet.account_id;
  const Result<ClientReference> reference = parse_reference_option(options.operation);
  PROOFLEDGER_RETURN_IF_ERROR(reference);
  if (!options.changes_supply()) return SetFrozen{account_id, options.action == Action::freeze, *reference};
  const Result<Amount> amount = parse_amount_option(options.amount, currency.decimal_count);
  PROOFLEDGER_RETURN_IF_ERROR(amount);
  if (options.action == Action::issue) return Operation(Issue{account_id, *amount, *reference, {}, currency.code});
  return Operation(Redeem{account_id, *amount, *reference, {}, currency.code});
}

Result<CommandOutput> run_action(const AuthorityOptions& options) {
  const Result<WalletConnection> connection = connect_wallets(options.operation.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const Result<FinalAccount> state = connection->prove_account(options.operation.wallet.account_id);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  const Result<Operation> operation = make_operation(options, state->currency);
  PROOFLEDGER_RETURN_IF_ERROR(operation);
  Result<AccountId> sender = options.authority.value_or(0);
  if (!options.authority) {
    sender = options.changes_supply()
                 ? find_role_holder(*connection, options.operation, Role::issuer, state->currency.code)
                 : find_role_holder(*connection, options.operation, Role::compliance_authority, {});
  }
  PROOFLEDGER_RETURN_IF_ERROR(sender);
  return run_operation(options.operation, *connection,
                       {*sender, *operation, options.authority ? "" : options.get_sender_option()});
}

void add_action_command(CommandLine& command_line, CLI::App& group, Action action, const char* name,
                        const char* description) {
  const auto options = std::make_shared<AuthorityOptions>();
  options->action = action;
  CLI::App& command = command_line.add_command(group, name, description, [options] { return run_action(*options); });
  add_wallet_options(command, options->operation.wallet);
  if (options->changes_supply()) {
    command.add_option("--amount", options->amount, "In the wallet's currency, such as 12.50")
        ->required()
        ->type_name("DECIMAL");
  }
  command
      .add_option(options->get_sender_option(), options->authority,
                  "The wallet that sends it (default: the only one that has the role)")
      ->transform(make_address_parser())
      ->type_name("ID");
  add_operation_options(command, options->operation);
}

}  // namespace

void add_supply_commands(CommandLine& command_line) {
  CLI::App& group = command_line.add_group("supply", "Show, raise and lower the supply of a currency");
  add_registry_show_command(command_line, group);
  add_action_command(command_line, group, Action::issue, "issue", "Create money in a wallet");
  add_action_command(command_line, group, Action::redeem, "redeem", "Remove money from a wallet, which must sign too");
}

void add_freezing_commands(CommandLine& command_line, CLI::App& wallet_group) {
  add_action_command(command_line, wallet_group, Action::freeze, "freeze", "Stop a wallet from paying and being paid");
  add_action_command(command_line, wallet_group, Action::unfreeze, "unfreeze",
                     "Let a frozen wallet pay and be paid again");
}

}  // namespace proofledger
