#include "chain/public_key_text.hpp"
#include "cli/commands.hpp"
#include "cli/control_options.hpp"
#include "cli/integer_option.hpp"
#include "cli/operation_command.hpp"
#include "cli/receipt_summary.hpp"
#include "cli/stale_option.hpp"
#include "files/key_file.hpp"
#include "ledger/address.hpp"
#include "payout/payout_log.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

/// A cancellation cannot be undone, and one of all nonces would lock the wallet's funds.
constexpr uint64_t cancelled_nonce_count_max = uint64_t{1} << 32;

struct OpeningOptions {
  /// Its wallet is the registrar.
  OperationOptions operation;
  std::string public_key;
  std::filesystem::path owner_key_file;
  std::string currency;
  RecoveryOptions recovery;
};

struct StatusOptions {
  WalletOptions wallet;
  std::optional<Nonce> nonce;
  std::optional<std::string> idempotency_key;
  std::filesystem::path receipt_file;
};

struct CancellationOptions {
  WalletOptions wallet;
  NonceRange nonces;
  std::filesystem::path draft_file;
};

Result<PublicKey> load_owner_key(const OpeningOptions& options) {
  if (!options.owner_key_file.empty()) {
    return read_key_file(options.owner_key_file).map([](const KeySeed& seed) {
      return SigningKey(seed).get_public_key();
    });
  }
  if (options.public_key.empty())
    return make_error(usage_error_code, "either --owner-key-file or --public-key is required");
  return parse_key_option("--public-key", options.public_key);
}

Result<CurrencyCode> choose_currency(const std::string& code, const Registry& registry, const FinalAccount& registrar) {
  if (code.empty()) return registrar.currency.code;
  for (const Currency& currency : registry.currencies) {
    if (get_currency_code(currency) == code) return currency.code;
  }
  return make_error("unknown_currency", "--currency {} is not in the registry; see \"registry --help\"",
                    quote_field(code));
}

Result<CommandOutput> run_opening(const OpeningOptions& options) {
  const WalletOptions& registrar = options.operation.wallet;
  const Result<PublicKey> owner_key = load_owner_key(options);
  PROOFLEDGER_RETURN_IF_ERROR(owner_key);
  const Result<KeySeed> seed = load_wallet_key(registrar);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  const Result<WalletConnection> connection = connect_wallets(registrar);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const Result<FinalAccount> state = connection->prove_account(registrar.account_id);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  const Result<RegistryAnswer> answer = connection->client->prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  const Result<CurrencyCode> currency = choose_currency(options.currency, answer->proof.registry, *state);
  PROOFLEDGER_RETURN_IF_ERROR(currency);

  PlannedOperation plan{.sender = registrar.account_id,
                        .operation = OpenAccount{*owner_key, *currency},
                        .sender_mode = state->account.mode,
                        .sender_key = *seed,
                        .failure_message = "no wallet was opened"};
  if (const auto policy = options.recovery.make_policy())
    plan.operation = OpenRecoverableAccount{*owner_key, *currency, *policy};
  if (const Status status = connection->make_wallet(plan.sender, *seed).check_key(state->account); !status) {
    plan.refusal = status.error();
  } else if (const Status role = check_opening_role(plan.sender, state->account, answer->proof.registry); !role) {
    plan.refusal = role.error();
  }
  Result<CommandOutput> output = run_operation(options.operation, *connection, plan);
  if (!output || !output->is_success) return output;
  const auto account_id = output->json.at("opened_wallet").to_number<AccountId>();
  boost::json::object summary{{"wallet", account_id},
                              {"address", format_address(account_id)},
                              {"currency", get_currency_code({*currency})},
                              {"public_key", format_public_key(*owner_key)}};
  for (const char* name : {"status", "outcome", "height", "nonce", "idempotency_key", "attempt"}) {
    if (const boost::json::value* value = output->json.if_contains(name)) summary[name] = *value;
  }
  return CommandOutput{.json = std::move(summary)};
}

/// Lists the unused nonces below a used one, apart from those of payouts.
Result<boost::json::array> list_nonce_gaps(Wallet& wallet) {
  const Result<NonceSet> unused = wallet.prove_unused_nonces({0, payout_log_nonces.first - 1});
  PROOFLEDGER_RETURN_IF_ERROR(unused);
  boost::json::array gaps;
  for (const NonceRange& gap : list_nonce_ranges(*unused)) {
    if (gap.last + 1 != payout_log_nonces.first)
      gaps.push_back({{"first", std::to_string(gap.first)}, {"last", std::to_string(gap.last)}});
  }
  return gaps;
}

Result<CommandOutput> run_balance(const WalletOptions& options) {
  Result<WalletSession> session = open_wallet(options);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  const Result<boost::json::array> nonce_gaps = list_nonce_gaps(session->wallet);
  PROOFLEDGER_RETURN_IF_ERROR(nonce_gaps);
  const Result<AccountsAnswer> executed = session->client->fetch_accounts({options.account_id});
  PROOFLEDGER_RETURN_IF_ERROR(executed);
  const FinalAccount& state = session->state;
  // The two answers may come from different producers.
  const std::optional<Account>& pending = executed->accounts.front();
  const bool is_newer = pending && executed->executed_height > state.height;
  CommandOutput output{
      .json = {{"wallet", options.account_id},
               {"address", format_address(options.account_id)},
               {"currency", get_currency_code(state.currency)},
               {"final_balance", session->format_amount(state.account.balance)},
               {"available_balance", session->format_amount(state.account.get_available_balance())},
               {"reservation_count", state.account.reservations.get_count()},
               {"final_height", state.height},
               {"pending_balance", session->format_amount(is_newer ? pending->balance : state.account.balance)},
               {"pending_height", is_newer ? executed->executed_height : state.height},
               {"public_key", format_public_key(state.account.key)},
               {"is_frozen", state.account.is_frozen},
               {"mode", get_account_mode_name(state.account.mode)},
               {"next_nonce", std::to_string(state.account.next_nonce)},
               {"nonce_gaps", *nonce_gaps}}};
  PROOFLEDGER_RETURN_IF_ERROR(add_recovery_members(*session, output.json));
  if (output.json.contains("recovery_request"))
    print_progress("the recovery wallet has requested a new key; see \"wallet recovery cancel\"");
  return output;
}

/// `summary` has the status `final` if there is a `receipt`.
Result<CommandOutput> report_status(const StatusOptions& options, const Client& client, boost::json::object summary,
                                    const std::optional<Receipt>& receipt) {
  if (!options.receipt_file.empty()) {
    if (!receipt)
      return make_failure(std::move(summary), {"receipt_not_found", "--receipt: there is no final outcome"});
    PROOFLEDGER_RETURN_IF_ERROR(write_receipt_file(options.receipt_file, client, *receipt));
  }
  return CommandOutput{.json = std::move(summary)};
}

Result<CommandOutput> report_nonce_status(const StatusOptions& options, WalletSession& session, Nonce nonce) {
  const Result<LookupAnswer> answer = session.wallet.look_up_nonce(nonce);
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  if (answer->receipt)
    return report_status(options, *session.client, summarize_receipt(*answer->receipt), answer->receipt);
  boost::json::object summary{{"status", answer->pending ? "pending" : "unknown"},
                              {"nonce", std::to_string(nonce)},
                              {"unused_at_height", session.state.height}};
  if (answer->pending)
    summary["pending_outcome"] = get_displayed_outcome(answer->pending->transaction, answer->pending->outcome);
  return report_status(options, *session.client, std::move(summary), std::nullopt);
}

Result<CommandOutput> report_key_status(const StatusOptions& options, const WalletSession& session,
                                        const std::string& key) {
  const AccountId account_id = options.wallet.account_id;
  // Until the import, an unused id does not show that an earlier version has not paid the key.
  if (session.state.account.mode != AccountMode::ids) return tl::unexpected(make_import_error(account_id));
  Client& client = *session.client;
  const Result<PaymentResult> result =
      Payer(client, account_id)
          .look_up_key(make_keyed_payment(client.get_chain().chain_id, account_id, key, CancelId()).value());
  PROOFLEDGER_RETURN_IF_ERROR(result);
  if (result->status != PaymentState::unused && !result->pending_outcome) {
    boost::json::object summary = summarize_payment(key, *result);
    summary["state"] = get_payment_status_name(result->status);
    return report_status(options, client, std::move(summary), result->receipt.extract_receipt());
  }
  boost::json::object summary{{"status", result->pending_outcome ? "pending" : "unknown"},
                              {"idempotency_key", key},
                              {"attempt", result->status == PaymentState::unused ? 0 : result->attempt + 1},
                              {"unused_at_height", result->proof_height}};
  if (result->pending_outcome) summary["pending_outcome"] = get_outcome_name(*result->pending_outcome);
  return report_status(options, client, std::move(summary), std::nullopt);
}

Result<CommandOutput> run_status(const StatusOptions& options) {
  if (!options.nonce && !options.idempotency_key)
    return make_error(usage_error_code, "either --idempotency-key or --nonce is required");
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file));
  Result<WalletSession> session = open_wallet(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  return options.nonce ? report_nonce_status(options, *session, *options.nonce)
                       : report_key_status(options, *session, options.idempotency_key.value());
}

Result<CommandOutput> run_cancellation(const CancellationOptions& options) {
  const NonceRange& nonces = options.nonces;
  if (nonces.last < nonces.first || nonces.last - nonces.first >= cancelled_nonce_count_max) {
    return make_error(usage_error_code, "--first {} to --last {} must span 1 to {} nonces", nonces.first, nonces.last,
                      cancelled_nonce_count_max);
  }
  if (nonces.first <= payout_log_nonces.last && nonces.last >= payout_log_nonces.first) {
    return make_error(usage_error_code, "the nonces {} to {} are reserved for the payout log", payout_log_nonces.first,
                      payout_log_nonces.last);
  }
  if (!options.draft_file.empty()) {
    return draft_operation({.wallet = options.wallet, .nonce = nonces.first, .draft_file = options.draft_file},
                           CancelNonces{nonces.last});
  }
  Result<WalletSession> session = open_signing_wallet(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  if (nonces.first != nonces.last) {
    PROOFLEDGER_RETURN_IF_ERROR(check_payments_resumed(
        *session->client, "a range. Cancel each nonce alone, or write a --draft for \"transaction approve\""));
  }
  return session->wallet.cancel_nonces(nonces).map(
      [](uint64_t cancelled_count) { return CommandOutput{.json = {{"cancelled_nonce_count", cancelled_count}}}; });
}

CLI::Option& add_nonce_option(CLI::App& command, const std::string& name, auto& nonce, const std::string& description) {
  return *command.add_option(name, nonce, description)->transform(make_decimal_range(0, nonce_max))->type_name("N");
}

void add_opening_command(CommandLine& command_line, CLI::App& group) {
  const auto options = std::make_shared<OpeningOptions>();
  CLI::App& command =
      command_line.add_command(group, "open", "Open an account for a key", [options] { return run_opening(*options); });
  add_wallet_options(command, options->operation.wallet, "--registrar",
                     "The registrar that signs; wallet 0 in a development cluster");
  add_signing_options(command, options->operation.wallet);
  CLI::Option* public_key =
      command.add_option("--public-key", options->public_key, "The owner's public key, as \"key show\" prints it")
          ->type_name("KEY");
  command.add_option("--owner-key-file", options->owner_key_file, "The owner's key file, instead")
      ->excludes(public_key)
      ->type_name("FILE");
  command.add_option("--currency", options->currency, "ISO 4217 code (default: the registrar's)")->type_name("CODE");
  add_recovery_options(command, options->recovery);
  add_identity_options(command, options->operation);
}

void add_status_command(CommandLine& command_line, CLI::App& group) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = add_read_command(command_line, group, "status",
                                       "Look up a transaction by its wallet and idempotency key or nonce",
                                       options->wallet.connection, [options] { return run_status(*options); });
  add_wallet_options(command, options->wallet);
  CLI::Option* key = add_idempotency_key_option(command, options->idempotency_key, "The wallet's key of the payment");
  add_nonce_option(command, "--nonce", options->nonce, "The transaction's nonce, instead")
      .transform(remove_apostrophe)
      ->excludes(key);
  command.add_option("--receipt", options->receipt_file, "Write the receipt to this file")->type_name("FILE");
}

void add_cancellation_command(CommandLine& command_line, CLI::App& group) {
  const auto options = std::make_shared<CancellationOptions>();
  CLI::App& command = command_line.add_command(group, "cancel-nonces",
                                               "Consume the unused nonces of a range, so that no payment can use them",
                                               [options] { return run_cancellation(*options); });
  add_wallet_options(command, options->wallet);
  add_signing_options(command, options->wallet);
  add_nonce_option(command, "--first", options->nonces.first, "The first nonce").required();
  add_nonce_option(command, "--last", options->nonces.last, "The last nonce, inclusive").required();
  add_draft_option(command, options->draft_file, "a file for the approval of governance; no nonce may be used");
}

}  // namespace

void add_wallet_commands(CommandLine& command_line) {
  CLI::App& group = command_line.add_group("wallet", "Open and inspect wallets");
  add_opening_command(command_line, group);
  add_bulk_opening_command(command_line, group);
  const auto options = std::make_shared<WalletOptions>();
  add_wallet_options(add_read_command(command_line, group, "balance",
                                      "Print the final balance, from a verified proof, and the pending one",
                                      options->connection, [options] { return run_balance(*options); }),
                     *options);
  add_status_command(command_line, group);
  add_statement_command(command_line, group);
  add_entry_count_command(command_line, group);
  add_key_recovery_commands(command_line, group);
  add_signer_commands(command_line, group);
  add_payment_key_commands(command_line, group);
  add_import_command(command_line, group);
  add_cancellation_command(command_line, group);
  add_freezing_commands(command_line, group);
}

}  // namespace proofledger
