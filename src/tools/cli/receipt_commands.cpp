#include "cli/commands.hpp"
#include "cli/receipt_file.hpp"
#include "cli/receipt_summary.hpp"
#include "cli/wallet_session.hpp"
#include "client/chain_check.hpp"

namespace proofledger {
namespace {

struct VerifyOptions {
  std::filesystem::path receipt_file;
  WalletOptions client;
  bool is_online = false;
};

/// A script that checks only the exit code must not take a failure or a cancellation for a payment.
CommandOutput report_outcome(boost::json::object summary) {
  const std::string outcome(summary.at("outcome").as_string());
  if (outcome == "applied" || outcome == "unchanged") return {.json = std::move(summary)};
  return make_failure(std::move(summary),
                      {ErrorCode::from_name(outcome), "the receipt is authentic, but its transaction paid nothing"});
}

Result<CommandOutput> run_verify(const VerifyOptions& options) {
  const ConnectionOptions& given = options.client.connection;
  const bool requires_chain = options.is_online || !given.producer_addresses.empty() || given.read_height_min != 0;
  const bool is_offline = !requires_chain && given.cluster_directory.empty();
  if (is_offline && (!given.token_file.empty() || options.client.timeout_seconds))
    return make_error(usage_error_code, "--token-file and --timeout need --online, --endpoints or --cluster");
  const auto chain = load_client_chain(options.client.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const auto checkpoint = parse_checkpoint_option(options.client.connection);
  PROOFLEDGER_RETURN_IF_ERROR(checkpoint);
  const Result<Receipt> receipt = load_verified_receipt(options.receipt_file, *chain, *checkpoint);
  PROOFLEDGER_RETURN_IF_ERROR(receipt);
  boost::json::object summary = summarize_receipt(*receipt);
  summary["is_block_confirmed"] = false;
  if (is_offline) return report_outcome(std::move(summary));

  const Result<WalletConnection> connection = connect_wallets(options.client);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const auto mismatch =
      compare_with_chain(*connection->client, receipt->proof.finality, receipt->transaction.generation);
  if (!mismatch && mismatch.error().code == "cluster_unreachable" && !requires_chain) {
    print_progress("no producer is reachable, so this does not show that the block survived a restore");
    return report_outcome(std::move(summary));
  }
  PROOFLEDGER_RETURN_IF_ERROR(mismatch);
  if (const std::optional<ChainMismatch>& lost = *mismatch) {
    return make_failure({{"height", summary["height"]}, {"last_common_height", lost->last_common_height}},
                        lost->make_error());
  }
  summary["is_block_confirmed"] = true;
  return report_outcome(std::move(summary));
}

}  // namespace

void add_receipt_commands(CommandLine& command_line) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App& command =
      command_line.add_command(command_line.add_group("receipt", "Work with receipt files"), "verify",
                               "Verify a receipt against the genesis, and that its transaction was applied",
                               [options] { return run_verify(*options); });
  command.add_option("file", options->receipt_file, "Receipt, as written by transfer --receipt")
      ->required()
      ->type_name("FILE");
  add_connection_options(command, options->client.connection);
  add_timeout_option(command, options->client);
  command.add_flag("--online", options->is_online,
                   "Confirm that the running chain has the block, as --endpoints and a running --cluster do");
}

}  // namespace proofledger
