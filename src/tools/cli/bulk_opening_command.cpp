#include "cli/commands.hpp"
#include "cli/control_options.hpp"
#include "cli/invalid_rows.hpp"
#include "cli/key_options.hpp"
#include "cli/payout_input_options.hpp"
#include "cli/progress_bar.hpp"
#include "payout/opening_file.hpp"

namespace proofledger {
namespace {

constexpr unsigned network_thread_count = 2;

struct BulkOpeningOptions {
  WalletOptions registrar;
  std::filesystem::path file;
  ProfileOptions format;
  std::filesystem::path results_file;
  RecoveryOptions recovery;
  bool retries_failed_rows = false;
  bool is_dry_run = false;
};

Status check_registrar(const WalletSession& session, const Registry& registry) {
  const AccountId account_id = session.wallet.get_id();
  if (session.state.account.mode != AccountMode::ids) return tl::unexpected(make_import_error(account_id));
  return check_opening_role(account_id, session.state.account, registry);
}

Result<CommandOutput> open_rows(const BulkOpeningOptions& options, const Payer& registrar, std::span<OpeningRow> rows) {
  Status status = [&] {
    ProgressBar progress_bar(rows.size());
    return open_wallets(registrar, rows, options.recovery.make_policy(), options.retries_failed_rows,
                        [&](uint32_t count) { progress_bar.show_count(count); });
  }();
  if (Status written = write_opening_results(options.results_file, rows); !written) status = std::move(written);
  std::map<std::string_view, size_t> row_counts;
  for (const OpeningRow& row : rows) ++row_counts[row.result_name];
  boost::json::object summary{{"row_count", rows.size()}};
  boost::json::object& outcomes = summary["outcomes"].emplace_object();
  for (const auto& [name, row_count] : row_counts) outcomes[name] = row_count;
  if (!status) {
    status.error().message += "; repeat the command to continue, which opens no row twice";
    return make_failure(std::move(summary), status.error());
  }
  if (row_counts["applied"] == rows.size()) return CommandOutput{.json = std::move(summary)};
  return make_failure(std::move(summary),
                      {row_counts.contains("conflict") ? ErrorCode("idempotency_conflict") : ErrorCode("rows_failed"),
                       fmt::format("{} of {} rows have no wallet; --results lists them. A conflict needs a new id, "
                                   "and --retry-failed repeats a failure",
                                   rows.size() - row_counts["applied"], rows.size())});
}

Result<CommandOutput> run_bulk_opening(const BulkOpeningOptions& options) {
  const Result<PayoutProfile> profile = options.format.load_profile({options.file});
  PROOFLEDGER_RETURN_IF_ERROR(profile);
  std::optional<KeySeed> key_seed;
  if (!options.is_dry_run && options.results_file.empty())
    return make_error(usage_error_code, "--results or --dry-run is required");
  if (!options.results_file.empty())
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.results_file, {options.file, options.format.profile_file}));
  if (!options.is_dry_run || has_key_option(options.registrar)) {
    PROOFLEDGER_RETURN_IF_ERROR(load_wallet_key(options.registrar).map([&](const KeySeed& seed) { key_seed = seed; }));
  }
  const Result<WalletSession> session = open_wallet(options.registrar, key_seed, network_thread_count);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  if (key_seed) PROOFLEDGER_RETURN_IF_ERROR(session->wallet.check_key(session->state.account));
  const Result<RegistryAnswer> answer = session->client->prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  PROOFLEDGER_RETURN_IF_ERROR(check_registrar(*session, answer->proof.registry));

  RowErrors errors(options.file);
  Result<std::vector<OpeningRow>> rows = read_opening_file({.profile = *profile,
                                                            .chain_id = session->client->get_chain().chain_id,
                                                            .registrar = session->wallet.get_id(),
                                                            .currencies = answer->proof.registry.currencies,
                                                            .default_currency = session->state.currency.code},
                                                           errors);
  if (!rows && rows.error().code == usage_error_code) return tl::unexpected(rows.error());
  if (!rows) return report_invalid_rows({}, rows.error(), errors);
  if (options.is_dry_run) return CommandOutput{.json = {{"row_count", rows->size()}}};
  return open_rows(options, Payer(*session->client, session->wallet.get_id(), {.key_seed = key_seed}), *rows);
}

}  // namespace

void add_bulk_opening_command(CommandLine& command_line, CLI::App& wallet_group) {
  const auto options = std::make_shared<BulkOpeningOptions>();
  CLI::App& command = command_line.add_command(wallet_group, "open-file", "Open a wallet for each row of a file, once",
                                               [options] { return run_bulk_opening(*options); });
  command.add_option("file", options->file, "CSV or xlsx with the columns id and public_key, and optionally currency")
      ->required()
      ->type_name("FILE");
  add_wallet_options(command, options->registrar, "--registrar",
                     "The registrar that signs; wallet 0 in a development cluster");
  add_signing_options(command, options->registrar);
  command.add_option("--results", options->results_file, "Each row's outcome and new address")->type_name("CSV");
  add_recovery_options(command, options->recovery);
  command.add_flag("--retry-failed", options->retries_failed_rows, "Repeat the rows that failed in an earlier run");
  command.add_flag("--dry-run", options->is_dry_run, "Check the file; send and write nothing");
  add_column_options(command, options->format, "id, public_key or currency");
  add_row_id_options(command, options->format.profile);
}

}  // namespace proofledger
