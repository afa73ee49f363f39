#include "chain/public_key_text.hpp"
#include "cli/commands.hpp"
#include "cli/control_options.hpp"
#include "cli/integer_option.hpp"
#include "cli/membership_options.hpp"
#include "cli/operation_command.hpp"
#include "cli/stale_option.hpp"
#include "ledger/amount.hpp"

namespace proofledger {
namespace {

/// The options of all signer commands, of which one runs.
struct SignerOptions {
  OperationOptions operation;
  std::vector<std::string> signers;
  uint32_t threshold = 0;
  std::optional<std::string> hot_key;
  std::string limit;
  uint32_t period_seconds = 0;
  std::string public_key;
};

Result<std::vector<PublicKey>> parse_signers(const SignerOptions& options) {
  std::vector<PublicKey> keys;
  for (const std::string& text : options.signers) {
    const Result<PublicKey> key = parse_key_option("--signer", text);
    PROOFLEDGER_RETURN_IF_ERROR(key);
    if (std::ranges::count(keys, *key) != 0) return make_error(usage_error_code, "--signer {} is given twice", text);
    keys.push_back(*key);
  }
  if (keys.size() < options.threshold || keys.size() > signer_count_max) {
    return make_error(usage_error_code, "--signer is given {} times, expected from --threshold {} to {}", keys.size(),
                      options.threshold, signer_count_max);
  }
  std::ranges::sort(keys);
  return keys;
}

Status add_hot_key(const SignerOptions& options, const std::string& hot_key, const Currency& currency,
                   SetSigners& change) {
  const Result<PublicKey> key = parse_key_option("--hot-key", hot_key);
  PROOFLEDGER_RETURN_IF_ERROR(key);
  if (std::ranges::binary_search(change.policy.keys, *key))
    return make_error(usage_error_code, "--hot-key is also a --signer, so it could do more than pay");
  const Result<Amount> limit = parse_amount(options.limit, currency.decimal_count);
  if (!limit || *limit == 0)
    return make_error(usage_error_code, "--limit: {}", limit ? "it must be positive" : limit.error().message);
  change.new_key = *key;
  change.policy.hot_key_limit = *limit;
  change.policy.hot_key_period_ms = uint64_t{options.period_seconds} * 1000;
  return {};
}

Result<CommandOutput> send_change(const SignerOptions& options, const WalletConnection& connection,
                                  const SetSigners& change) {
  print_progress(
      "keep the earlier keys while the cluster has a backup from before this change: after its restore, only they can "
      "repeat it");
  return run_operation(options.operation, connection, {options.operation.wallet.account_id, change});
}

Result<CommandOutput> run_change(const SignerOptions& options) {
  const AccountId account_id = options.operation.wallet.account_id;
  const Result<std::vector<PublicKey>> keys = parse_signers(options);
  PROOFLEDGER_RETURN_IF_ERROR(keys);
  const Result<WalletConnection> connection = connect_wallets(options.operation.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const Result<FinalAccount> state = connection->prove_account(account_id);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  // Without a limit, the wallet's own key has no authority, so any serves.
  SetSigners change{{*keys, options.threshold}, keys->front()};
  if (options.hot_key) PROOFLEDGER_RETURN_IF_ERROR(add_hot_key(options, *options.hot_key, state->currency, change));
  if (const RecoveryState* recovery = find_recovery(state->account.controls))
    print_progress(fmt::format("the recovery wallet {} can remove the signers", recovery->policy.recovery_account));
  return send_change(options, *connection, change);
}

Result<CommandOutput> run_removal(const SignerOptions& options) {
  const Result<PublicKey> key = parse_key_option("--public-key", options.public_key);
  PROOFLEDGER_RETURN_IF_ERROR(key);
  return connect_wallets(options.operation.wallet).and_then([&](const WalletConnection& connection) {
    return send_change(options, connection, {.new_key = *key});
  });
}

Result<CommandOutput> run_show(const SignerOptions& options) {
  const Result<WalletSession> session = open_wallet(options.operation.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  const Account& account = session->state.account;
  const SignerState* signers = find_signers(account.controls);
  const SignerPolicy policy = signers != nullptr ? signers->policy : SignerPolicy();
  boost::json::object summary{
      {"wallet", session->wallet.get_id()}, {"final_height", session->state.height}, {"threshold", policy.threshold}};
  boost::json::array& keys = summary["signers"].emplace_array();
  for (const PublicKey& key : policy.keys) keys.emplace_back(format_public_key(key));
  if (signers != nullptr && policy.hot_key_limit != 0) {
    summary["hot_key"] = format_public_key(account.key);
    summary["limit"] = session->format_amount(policy.hot_key_limit);
    summary["period_ms"] = policy.hot_key_period_ms;
    summary["remaining_limit"] = session->format_amount(signers->get_remaining_limit(get_unix_time_ms()));
  }
  return CommandOutput{.json = std::move(summary)};
}

void add_policy_options(CLI::App& command, SignerOptions& options) {
  add_list_option(command, "--signer", options.signers, "KEY", "A signer's public key")->required();
  command.add_option("--threshold", options.threshold, "The number of signers that a transaction needs")
      ->transform(make_decimal_range(1, signer_count_max))
      ->required()
      ->type_name("N");
  CLI::Option* hot_key =
      command.add_option("--hot-key", options.hot_key, "A public key that may pay without the signers")
          ->type_name("KEY");
  hot_key->needs(
      command.add_option("--limit", options.limit, "What the hot key may pay in each period, such as 500.00")
          ->needs(hot_key)
          ->type_name("DECIMAL"));
  hot_key->needs(command.add_option("--period", options.period_seconds, "Such as 86400, for each day in UTC")
                     ->transform(make_decimal_range(1, control_duration_ms_max / 1000))
                     ->needs(hot_key)
                     ->type_name("SECONDS"));
}

}  // namespace

void add_signer_commands(CommandLine& command_line, CLI::App& wallet_group) {
  const auto options = std::make_shared<SignerOptions>();
  CLI::App& group = CommandLine::add_group(wallet_group, "signers", "Require m of n signers, and limit a hot key");
  const auto add_command = [&](const char* name, const char* description, const auto& run) -> CLI::App& {
    CLI::App& command = command_line.add_command(group, name, description, [options, run] { return run(*options); });
    add_wallet_options(command, options->operation.wallet);
    add_control_operation_options(command, options->operation);
    return command;
  };
  add_policy_options(
      add_command("set", "Replace the signers and the hot key; the earlier key loses its authority", run_change),
      *options);
  add_command("remove", "Return all authority to one key", run_removal)
      .add_option("--public-key", options->public_key, "The wallet's new key")
      ->required()
      ->type_name("KEY");
  add_wallet_options(add_read_command(command_line, group, "show", "Print the signers and the hot key, from a proof",
                                      options->operation.wallet.connection, [options] { return run_show(*options); }),
                     options->operation.wallet);
}

}  // namespace proofledger
