#include "cli/wallet_session.hpp"

#include "cli/integer_option.hpp"
#include "cli/output_path.hpp"
#include "cli/result_file.hpp"
#include "client/development_keys.hpp"
#include "files/key_file.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"

namespace proofledger {
namespace {

Result<FinalAccount> prove_existing_account(Wallet& wallet) {
  Result<FinalAccount> state = wallet.prove_account();
  if (state || state.error().code != "unknown_account") return state;
  return make_error("unknown_account", "wallet {} is unknown to the producers", wallet.get_id());
}

}  // namespace

CLI::Validator make_address_parser() {
  const auto convert = [](std::string& text) -> std::string {
    const Result<AccountId> account_id = parse_address(text);
    if (!account_id) return account_id.error().message;
    text = std::to_string(*account_id);
    return {};
  };
  return {convert, ""};
}

void add_wallet_options(CLI::App& command, WalletOptions& options, const std::string& option_name,
                        const std::string& description) {
  command.add_option(option_name, options.account_id, description)
      ->transform(make_address_parser())
      ->required()
      ->type_name("ID");
  add_connection_options(command, options.connection);
  add_replicas_option(command, options.connection);
  add_timeout_option(command, options);
}

void add_timeout_option(CLI::App& command, WalletOptions& options) {
  command
      .add_option("--timeout", options.timeout_seconds,
                  "Time to wait for a receipt (default: 60, more with slow proofs)")
      ->transform(make_decimal_range(1, 86400))
      ->type_name("SECONDS");
}

void add_signing_options(CLI::App& command, WalletOptions& options) {
  command.add_option("--key-file", options.key_file, "The signer's key, instead of a development key")
      ->type_name("FILE");
  add_wallet_seed_option(command, options.connection);
  command.get_option("--wallet-seed-file")->excludes("--key-file");
}

Result<KeySeed> load_wallet_key(const WalletOptions& options) {
  if (!options.key_file.empty()) return read_key_file(options.key_file);
  const Result<std::filesystem::path> seed_file = resolve_wallet_seed_file(options.connection);
  if (!seed_file) return make_error(usage_error_code, "--key-file, --cluster or --wallet-seed-file is required");
  return read_key_file(*seed_file).map([&](const KeySeed& wallet_seed) {
    return derive_development_key(wallet_seed, options.account_id);
  });
}

std::string WalletSession::format_amount(Amount amount) const {
  return proofledger::format_amount(amount, state.currency.decimal_count);
}

Result<FinalAccount> WalletConnection::prove_account(AccountId account_id) const {
  Wallet wallet = make_wallet(account_id);
  return prove_existing_account(wallet);
}

Result<std::optional<FinalAccount>> WalletConnection::find_readable_account(AccountId account_id) const {
  const Result<FinalAccount> state = prove_account(account_id);
  if (!state && state.error().code == "forbidden") return std::nullopt;
  return state.map([](const FinalAccount& proven) { return std::optional(proven); });
}

Result<WalletConnection> connect_wallets(const WalletOptions& options, unsigned network_thread_count) {
  const auto chain = load_client_chain(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  Result<ClientOptions> client_options = load_client_options(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(client_options);
  client_options->network_thread_count = network_thread_count;
  ClientSettings& settings = client_options->settings;
  settings.submission_timeout =
      options.timeout_seconds ? *options.timeout_seconds * 1s : choose_receipt_timeout((*chain)->genesis.proof_profile);
  settings.query_timeout = std::min(settings.query_timeout, settings.submission_timeout);
  Result<std::unique_ptr<Client>> client = Client::create(*chain, *client_options);
  PROOFLEDGER_RETURN_IF_ERROR(client);
  if (settings.allows_stale_reads) PROOFLEDGER_RETURN_IF_ERROR((*client)->prove_highest_registry());
  return WalletConnection{std::move(*client), settings.submission_timeout};
}

Result<WalletSession> open_wallet(const WalletOptions& options, const std::optional<KeySeed>& key_seed,
                                  unsigned network_thread_count) {
  Result<WalletConnection> connection = connect_wallets(options, network_thread_count);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  Wallet wallet = connection->make_wallet(options.account_id, key_seed);
  const Result<FinalAccount> state = prove_existing_account(wallet);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  return WalletSession{std::move(connection->client), wallet, *state};
}

Result<WalletSession> open_signing_wallet(const WalletOptions& options, unsigned network_thread_count) {
  Result<WalletSession> session = load_wallet_key(options).and_then(
      [&](const KeySeed& key_seed) { return open_wallet(options, key_seed, network_thread_count); });
  if (session) PROOFLEDGER_RETURN_IF_ERROR(session->wallet.check_key(session->state.account));
  return session;
}

Status check_payments_resumed(Client& client, std::string_view instructions) {
  const Result<RegistryAnswer> answer = client.prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  if (!answer->proof.registry.are_payments_suspended()) return {};
  return make_error("payments_suspended", "payments are suspended after a restore, so governance must approve {}",
                    instructions);
}

Status check_opening_role(AccountId account_id, const Account& account, const Registry& registry) {
  if (!account.is_registrar) return make_error("not_registrar", "wallet {} is not a registrar", account_id);
  if (!registry.are_openings_suspended()) return {};
  return make_error("account_limit_reached",
                    "a restore has suspended openings, so that no lost address gets a new owner. Governance resumes "
                    "them with a recovery that has --highest-wallet-id");
}

Status check_output_file(const std::filesystem::path& path, const std::vector<std::filesystem::path>& input_files) {
  PROOFLEDGER_RETURN_IF_ERROR(check_output_path(path, input_files));
  return check_result_file(path);
}

Status check_new_draft_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  return make_error("file_exists", "{} exists, and may hold signatures or a key", path.string());
}

CommandOutput make_failure(boost::json::object summary, const Error& error) {
  print_progress(fmt::format("error: {} ({})", error.message, error.code));
  summary["error"] = {{"code", error.code.get_name()}, {"message", error.message}};
  return {.json = std::move(summary), .is_success = false};
}

}  // namespace proofledger
