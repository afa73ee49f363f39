#include "api/json.hpp"
#include "base/hex.hpp"
#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/receipt_summary.hpp"
#include "cli/result_file.hpp"
#include "cli/wallet_session.hpp"
#include "files/key_file.hpp"
#include "ledger/address.hpp"
#include "payout/payout_log.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

/// A cancellation cannot be undone, and one of all nonces would lock the wallet's funds.
constexpr uint64_t cancelled_nonce_count_max = uint64_t{1} << 32;

struct OpeningOptions {
  WalletOptions registrar;
  std::string public_key;
  std::filesystem::path owner_key_file;
  std::string currency;
  std::optional<Nonce> nonce;
};

struct StatusOptions {
  WalletOptions wallet;
  Nonce nonce = 0;
  std::filesystem::path receipt_file;
};

struct CancellationOptions {
  WalletOptions wallet;
  NonceRange nonces;
};

Result<PublicKey> load_owner_key(const OpeningOptions& options) {
  if (!options.owner_key_file.empty()) {
    return read_key_file(options.owner_key_file).map([](const KeySeed& seed) {
      return SigningKey(seed).get_public_key();
    });
  }
  Result<PublicKey> key = parse_fixed_hex<PublicKey>(options.public_key);
  if (key && is_valid_public_key(*key)) return key;
  return make_error(usage_error_code,
                    "either --owner-key-file or --public-key, with the output of \"key show\", is required");
}

Result<CurrencyCode> choose_currency(const std::string& code, const WalletSession& session) {
  if (code.empty()) return session.state.currency.code;
  const Result<RegistryAnswer> answer = session.client->prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  for (const Currency& currency : answer->proof.registry.currencies) {
    if (get_currency_code(currency) == code) return currency.code;
  }
  return make_error("unknown_currency", "--currency {} is not in the registry; see \"registry --help\"",
                    quote_field(code));
}

Result<SubmissionResult> send_opening(WalletSession& session, const OpenAccount& opening, std::optional<Nonce> nonce) {
  Wallet& registrar = session.wallet;
  Status status = registrar.check_key(session.state.account);
  if (status && !session.state.account.is_registrar)
    status = make_error("not_registrar", "wallet {} is not a registrar", registrar.get_id());
  if (!nonce) return status.and_then([&] { return registrar.send_new_operation(opening); });
  return status ? registrar.send_operation(opening, *nonce)
                : find_earlier_result(registrar, {registrar.get_id(), *nonce, 0, opening}, status.error());
}

Result<CommandOutput> run_opening(const OpeningOptions& options) {
  const Result<PublicKey> owner_key = load_owner_key(options);
  PROOFLEDGER_RETURN_IF_ERROR(owner_key);
  Result<WalletSession> session = load_wallet_key(options.registrar).and_then([&](const KeySeed& seed) {
    return open_wallet(options.registrar, seed);
  });
  PROOFLEDGER_RETURN_IF_ERROR(session);
  const Result<CurrencyCode> currency = choose_currency(options.currency, *session);
  PROOFLEDGER_RETURN_IF_ERROR(currency);

  const Result<SubmissionResult> result = send_opening(*session, {*owner_key, *currency}, options.nonce);
  PROOFLEDGER_RETURN_IF_ERROR(result);
  if (result->status == SubmissionStatus::conflict) {
    return make_error("nonce_conflict", "a different transaction used the --nonce of wallet {}",
                      options.registrar.account_id);
  }
  report_repeat(*result);
  const OutcomeRecord& record = result->get_record();
  if (record.outcome != Outcome::applied)
    return make_error(ErrorCode::from_name(get_outcome_name(record.outcome)), "no wallet was opened");
  return CommandOutput{.json = {{"wallet", record.opened_account},
                                {"address", format_address(record.opened_account)},
                                {"currency", get_currency_code({*currency})},
                                {"public_key", format_hex(*owner_key)},
                                {"height", result->get_height()},
                                {"nonce", std::to_string(record.first_nonce)}}};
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
  return CommandOutput{
      .json = {{"wallet", options.account_id},
               {"address", format_address(options.account_id)},
               {"currency", get_currency_code(state.currency)},
               {"final_balance", session->format_amount(state.account.balance)},
               {"final_height", state.height},
               {"pending_balance", session->format_amount(is_newer ? pending->balance : state.account.balance)},
               {"pending_height", is_newer ? executed->executed_height : state.height},
               {"public_key", format_hex(state.account.key)},
               {"is_frozen", state.account.is_frozen},
               {"next_nonce", std::to_string(state.account.next_nonce)},
               {"nonce_gaps", *nonce_gaps}}};
}

Result<CommandOutput> run_status(const StatusOptions& options) {
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file));
  Result<WalletSession> session = open_wallet(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  const Result<LookupAnswer> answer = session->wallet.look_up_nonce(options.nonce);
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  if (answer->receipt) {
    if (!options.receipt_file.empty()) {
      const std::vector<Handover> handovers = list_receipt_handovers(session->client->get_epochs(), *answer->receipt);
      PROOFLEDGER_RETURN_IF_ERROR(
          write_result_file(options.receipt_file, format_receipt_file(*answer->receipt, handovers)));
    }
    return CommandOutput{.json = summarize_receipt(*answer->receipt)};
  }
  boost::json::object summary{{"status", answer->pending ? "pending" : "unknown"},
                              {"nonce", std::to_string(options.nonce)},
                              {"unused_at_height", session->state.height}};
  if (answer->pending)
    summary["pending_outcome"] = get_displayed_outcome(answer->pending->transaction, answer->pending->outcome);
  if (options.receipt_file.empty()) return CommandOutput{.json = std::move(summary)};
  return make_failure(std::move(summary), {"receipt_not_found", "--receipt: the nonce has no final outcome"});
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
  Result<WalletSession> session = open_signing_wallet(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(session);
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
  add_wallet_options(command, options->registrar, "--registrar",
                     "The registrar that signs; wallet 0 in a development cluster");
  add_signing_options(command, options->registrar);
  CLI::Option* public_key =
      command.add_option("--public-key", options->public_key, "The owner's public key")->type_name("HEX");
  command.add_option("--owner-key-file", options->owner_key_file, "The owner's key file, instead")
      ->excludes(public_key)
      ->type_name("FILE");
  command.add_option("--currency", options->currency, "ISO 4217 code (default: the registrar's)")->type_name("CODE");
  add_nonce_option(command, "--nonce", options->nonce,
                   "Idempotency key: a repeat returns the same wallet (default: unused)");
}

void add_status_command(CommandLine& command_line, CLI::App& group) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = command_line.add_command(group, "status", "Look up a transaction by its sender and nonce",
                                               [options] { return run_status(*options); });
  add_wallet_options(command, options->wallet);
  add_nonce_option(command, "--nonce", options->nonce, "The transaction's nonce")
      .transform(remove_apostrophe)
      ->required();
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
}

}  // namespace

void add_wallet_commands(CommandLine& command_line) {
  CLI::App& group = command_line.add_group("wallet", "Open and inspect wallets");
  add_opening_command(command_line, group);
  const auto options = std::make_shared<WalletOptions>();
  add_wallet_options(
      command_line.add_command(group, "balance", "Print the final balance, from a verified proof, and the pending one",
                               [options] { return run_balance(*options); }),
      *options);
  add_status_command(command_line, group);
  add_statement_command(command_line, group);
  add_cancellation_command(command_line, group);
  add_freezing_commands(command_line, group);
}

}  // namespace proofledger
