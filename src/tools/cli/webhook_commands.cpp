#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/wallet_session.hpp"
#include "webhook/webhook_delivery.hpp"
#include "webhook/webhook_secret.hpp"

namespace proofledger {
namespace {

constexpr uint32_t batch_size_max = 1000;

struct WebhookOptions {
  WalletOptions wallet;
  bool follows_all_wallets = false;
  std::vector<std::filesystem::path> secret_files;
  WebhookEndpointOptions endpoint;
  uint32_t request_timeout_seconds = 30;
  DeliveryOptions delivery;
};

Result<CommandOutput> run_delivery(WebhookOptions options, bool has_wallet) {
  if (!has_wallet && !options.follows_all_wallets)
    return make_error(usage_error_code, "either --wallet or --all-wallets is required");
  if (!options.endpoint.ca_file.empty() && options.endpoint.url.starts_with("http://"))
    return make_error(usage_error_code, "--receiver-ca-file needs an https:// --url");
  if (has_wallet) options.delivery.account_id = options.wallet.account_id;
  options.delivery.log_line = print_progress;
  options.endpoint.request_timeout = options.request_timeout_seconds * 1s;
  for (const std::filesystem::path& path : options.secret_files) {
    PROOFLEDGER_RETURN_IF_ERROR(
        read_webhook_secret(path).map([&](const Bytes& secret) { options.endpoint.secrets.push_back(secret); }));
  }
  Result<WebhookEndpoint> endpoint = WebhookEndpoint::create(options.endpoint);
  PROOFLEDGER_RETURN_IF_ERROR(endpoint);
  const Result<WalletConnection> connection = connect_wallets(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  return deliver_outcomes(*connection->client, *endpoint, options.delivery).map([](const DeliveryTotals& totals) {
    return CommandOutput{.json = {{"event_count", totals.event_count}, {"request_count", totals.request_count}}};
  });
}

void add_delivery_command(CommandLine& command_line, CLI::App& group) {
  const auto options = std::make_shared<WebhookOptions>();
  CLI::App& command = command_line.add_command(
      group, "deliver", "Post each final outcome to a URL, signed, in order and at least once",
      [options, &group] { return run_delivery(*options, group.get_subcommand("deliver")->count("--wallet") != 0); });
  add_wallet_options(command, options->wallet);
  command.get_option("--wallet")->required(false);
  command.add_flag("--all-wallets", options->follows_all_wallets, "Deliver the whole ledger instead")
      ->excludes("--wallet");
  command.add_option("--url", options->endpoint.url, "The receiver")->required()->type_name("URL");
  command.add_option("--secret-file", options->secret_files, "Signs each request. Give two while you replace one.")
      ->required()
      ->type_name("FILE");
  DeliveryOptions& delivery = options->delivery;
  command.add_option("--state-directory", delivery.state_directory, "Keeps the cursor")->required()->type_name("DIR");
  command
      .add_option("--from-height", delivery.first_height,
                  "Where a new state directory starts (default: the next block)")
      ->transform(make_decimal_range(1, UINT64_MAX))
      ->type_name("N");
  command.add_option("--batch-size", delivery.batch_size, "The most events in a request (default: 100)")
      ->transform(make_decimal_range(1, batch_size_max))
      ->type_name("N");
  command.add_flag("--receipts", delivery.includes_receipts, "Add each event's receipt, which verifies offline");
  command.add_flag("--until-current", delivery.ends_when_current, "Exit at the current block instead of following");
  command
      .add_option("--attempts", delivery.attempt_count_max, "Exit after so many consecutive failures (default: never)")
      ->transform(make_decimal_range(1, UINT32_MAX))
      ->type_name("N");
  command
      .add_option("--request-timeout", options->request_timeout_seconds, "For the receiver's response (default: 30)")
      ->transform(make_decimal_range(1, 3600))
      ->type_name("SECONDS");
  command.add_option("--receiver-ca-file", options->endpoint.ca_file, "Authorities to trust instead of the system's")
      ->check(CLI::ExistingFile)
      ->type_name("PEM");
  command.add_flag("--allow-http", options->endpoint.allows_plain_http,
                   "Accept http:// for a host other than this one");
}

}  // namespace

void add_webhook_commands(CommandLine& command_line) {
  CLI::App& group = command_line.add_group("webhook", "Deliver final outcomes to a web service");
  const auto path = std::make_shared<std::filesystem::path>();
  CLI::App& command = command_line.add_command(group, "create-secret", "Write a new signing secret", [path] {
    return create_webhook_secret(*path).map([&] { return CommandOutput{.json = {{"secret_file", path->string()}}}; });
  });
  command.add_option("file", *path, "A new file")->required()->type_name("FILE");
  add_delivery_command(command_line, group);
}

}  // namespace proofledger
