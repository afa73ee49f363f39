#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/progress_bar.hpp"
#include "cli/wallet_session.hpp"
#include "csv/csv_reader.hpp"
#include "payout/payout.hpp"
#include "payout/payout_results.hpp"
#include "payout/recipient_check.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

constexpr unsigned network_thread_count = 2;
/// Fetching fewer receipts takes about a second at most.
constexpr uint64_t announced_fetch_count_min = 100'000;

struct PayoutCommandOptions {
  WalletOptions wallet;
  std::filesystem::path file;
  std::filesystem::path results_file;
  std::string decimal_separator;
  std::vector<std::string> column_assignments;
  std::vector<std::string> ignored_columns;
  std::vector<std::string> ignored_words;
  std::vector<uint64_t> payment_lines;
  bool has_integer_amounts = false;
  PayoutOptions payout;
};

std::filesystem::path choose_cache_directory(const PayoutCommandOptions& options) {
  if (!options.payout.cache_directory.empty()) return options.payout.cache_directory;
  const std::filesystem::path& cluster_directory = options.wallet.connection.cluster_directory;
  if (!cluster_directory.empty()) return cluster_directory / "payout-cache";
  const char* home_directory = ::secure_getenv("HOME");
  return home_directory == nullptr ? "" : std::filesystem::path(home_directory) / ".cache/proofledger/payouts";
}

/// Returns the file with its control totals in `summary`.
Result<PayoutFile> load_file(const PayoutCommandOptions& options, const WalletSession& session,
                             boost::json::object& summary) {
  Result<ColumnMapping> columns = parse_column_mapping(options.column_assignments);
  if (!columns) return make_error(usage_error_code, "--column: {}", columns.error().message);
  columns->ignored = options.ignored_columns;
  columns->ignored_words = options.ignored_words;
  columns->payment_lines = options.payment_lines;
  columns->sender_id = session.wallet.get_id();
  columns->has_integer_amounts = options.has_integer_amounts;
  PayoutFileOptions file_options{
      .currency = session.state.currency, .account_count = session.state.account_count, .columns = *columns};
  if (!options.decimal_separator.empty())
    file_options.decimal_separator = options.decimal_separator == "point" ? '.' : ',';
  Result<PayoutFile> file = read_payout_file(options.file, file_options);
  PROOFLEDGER_RETURN_IF_ERROR(file);
  const Result<bool> is_checked = check_recipient_currencies(*session.client, *file, session.state);
  PROOFLEDGER_RETURN_IF_ERROR(is_checked);
  if (!*is_checked)
    print_progress("the token may not read the recipients, so a row for another currency fails only when it is sent");
  summary = {{"row_count", file->row_count},
             {"total_amount", session.format_amount(file->total_amount)},
             {"currency", get_currency_code(session.state.currency)}};
  if (!file->extra_columns.names.empty()) {
    boost::json::array& names = summary["ignored_columns"].emplace_array();
    for (const std::string& name : file->extra_columns.names) names.emplace_back(escape_field(name));
  }
  return file;
}

Status check_funds(const WalletSession& session, Amount unpaid_amount, boost::json::object& summary) {
  const Amount balance = session.state.account.balance;
  summary["balance"] = session.format_amount(balance);
  summary["has_sufficient_funds"] = unpaid_amount <= balance;
  return check_payout_funds(session.wallet.get_id(), session.state, unpaid_amount);
}

Status check_failures(const PayoutFile& file, const PayoutTotals& totals) {
  if (totals.paid_row_count == file.row_count) return {};
  return make_error("rows_failed",
                    "{} of {} rows were not paid; --results lists them, and --retry-failed pays only those",
                    file.row_count - totals.paid_row_count, file.row_count);
}

CommandOutput report_payout(const PayoutCommandOptions& options, const WalletSession& session, const PayoutFile& file,
                            boost::json::object summary, Status status) {
  const PayoutTotals totals = compute_totals(file.rows, session.state.height);
  const Amount unpaid_amount = file.total_amount - totals.paid_amount;
  summary["is_already_paid"] = totals.previously_paid_row_count == file.row_count;
  summary["previously_paid_row_count"] = totals.previously_paid_row_count;
  summary["paid_row_count"] = totals.paid_row_count;
  summary["paid_amount"] = session.format_amount(totals.paid_amount);
  summary["remaining_amount"] = session.format_amount(unpaid_amount);
  boost::json::object& outcomes = summary["outcomes"].emplace_object();
  for (const auto& [name, row_count] : totals.row_counts) outcomes[name] = row_count;

  if (!status) {
    status.error().message += "; repeat the command to continue, which pays no row twice";
  } else {
    status = options.payout.is_dry_run ? check_funds(session, unpaid_amount, summary) : check_failures(file, totals);
  }
  if (!options.results_file.empty()) {
    if (const Status written = write_payout_results(options.results_file, file, totals, session.state.currency);
        !written) {
      status = make_error(written.error().code, "{}; repeat the command to write it, which pays no row twice",
                          written.error().message);
    }
  }
  if (totals.previously_paid_row_count == file.row_count) {
    print_progress(
        "this file was already paid, and nothing was paid now; the next period needs a new --name, and --after with "
        "that of this payout");
  }
  return status ? CommandOutput{.json = std::move(summary)} : make_failure(std::move(summary), status.error());
}

Result<CommandOutput> run_payout_command(const PayoutCommandOptions& options) {
  if (!options.results_file.empty())
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.results_file, {options.file}));
  Result<WalletSession> session = options.payout.is_dry_run ? open_wallet(options.wallet)
                                                            : open_signing_wallet(options.wallet, network_thread_count);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  boost::json::object summary;
  Result<PayoutFile> file = load_file(options, *session, summary);
  PROOFLEDGER_RETURN_IF_ERROR(file);

  PayoutOptions payout_options = options.payout;
  payout_options.cache_directory = choose_cache_directory(options);
  payout_options.on_history_fetch = [](uint64_t nonce_count) {
    if (nonce_count >= announced_fetch_count_min)
      print_progress(fmt::format("reading the receipts of {} earlier nonces, which the cache lacks", nonce_count));
  };
  payout_options.stall_timeout += 20 * Duration(session->client->get_chain().genesis.proof_profile.merged_child_cpu_us);
  // The cache has only verified receipts, but its anchors may precede --checkpoint, whose client rejects their headers.
  WalletOptions unpinned_options = options.wallet;
  unpinned_options.connection.checkpoint.clear();
  const Result<WalletConnection> anchor_connection =
      options.wallet.connection.checkpoint.empty() ? WalletConnection{} : connect_wallets(unpinned_options);
  PROOFLEDGER_RETURN_IF_ERROR(anchor_connection);
  payout_options.anchor_client = anchor_connection->client.get();
  std::optional<ProgressBar> progress_bar;
  payout_options.on_progress = [&](uint64_t finished_row_count) {
    if (!progress_bar) progress_bar.emplace(file->row_count);
    progress_bar->show_count(finished_row_count);
  };
  const Status status = run_payout(session->wallet, session->state, *file, payout_options);
  // The rows have no results yet, and the results file of an earlier run stays.
  if (!status && !progress_bar) return make_failure(std::move(summary), status.error());
  progress_bar.reset();
  return report_payout(options, *session, *file, std::move(summary), status);
}

void add_identity_options(CLI::App& command, PayoutOptions& options) {
  const auto add_name = [&](const std::string& option, std::string& name, const std::string& description) {
    return command.add_option(option, name, description)
        ->check([](const std::string& value) { return value.empty() ? "must not be empty" : ""; })
        ->type_name("TEXT");
  };
  const auto add_nonce = [&](const std::string& option, std::optional<Nonce>& nonce, const std::string& description) {
    return command.add_option(option, nonce, description)
        ->transform(make_decimal_range(0, nonce_max))
        ->transform(remove_apostrophe)
        ->type_name("N");
  };
  CLI::Option* name = add_name("--name", options.name, "Identifies the payout instead of its rows");
  CLI::Option* predecessor_name = add_name("--after", options.predecessor_name,
                                           "The name of the previous period's payout, whose rows are due again");
  add_nonce("--payout-nonce", options.payout_nonce, "Identifies an existing payout by the nonce of one of its rows")
      ->excludes(name);
  add_nonce("--after-nonce", options.predecessor_nonce, "Like --after, with the nonce of one of that payout's rows")
      ->excludes(predecessor_name);
  command
      .add_option("--cosigned-from-height", options.first_cosigned_height,
                  "Accepts lost blocks below this height in the search for cosigned legs")
      ->transform(make_decimal_range(0, UINT64_MAX))
      ->type_name("N");
}

}  // namespace

void add_payout_command(CommandLine& command_line) {
  const auto options = std::make_shared<PayoutCommandOptions>();
  CLI::App& command =
      command_line.add_command(command_line.get_root(), "payout", "Pay each row of a CSV file exactly once",
                               [options] { return run_payout_command(*options); });
  command
      .add_option("file", options->file,
                  "CSV with the columns recipient and amount, and optionally reference and currency")
      ->required()
      ->type_name("FILE");
  add_wallet_options(command, options->wallet, "--from", "Sender's id or address");
  add_signing_options(command, options->wallet);
  command.add_flag("--dry-run", options->payout.is_dry_run,
                   "Check the file and the funds, print the totals, and send nothing");
  command.add_option("--results", options->results_file, "Write each row's outcome to this file")->type_name("CSV");
  add_identity_options(command, options->payout);
  command.add_flag("--retry-failed", options->payout.retries_failed_rows, "Pay the rows that failed in an earlier run");
  command.add_flag("--amend", options->payout.is_amendment,
                   "The file is an edited version of an earlier payout's: pay only the rows that are still unpaid");
  command.add_flag("--skip-paid", options->payout.skips_paid_rows,
                   "Count a row as paid if a transfer that no payout counts has its recipient, amount and reference");
  command.add_flag("--allow-repeats", options->payout.allows_repeats,
                   "The unpaid rows that resemble earlier transfers are further payments");
  command.add_flag("--allow-changed-rows", options->payout.allows_changed_rows,
                   "No unpaid row of the amended file replaces a paid row that it lacks");
  command
      .add_option("--column", options->column_assignments,
                  "The header name of the recipient, amount, reference or currency")
      ->allow_extra_args(false)
      ->type_name("ROLE=NAME");
  command.add_option("--ignore-column", options->ignored_columns, "Read the file as if it lacked this column")
      ->allow_extra_args(false)
      ->type_name("NAME");
  command
      .add_option("--ignore-word", options->ignored_words,
                  "This word of a title or of the header states no currency or scale")
      ->allow_extra_args(false)
      ->type_name("WORD");
  command.add_option("--payment-line", options->payment_lines, "The row at this line is a payment, and no totals row")
      ->allow_extra_args(false)
      ->type_name("LINE");
  command.add_flag("--integer-amounts", options->has_integer_amounts,
                   "Read an unquoted 12,50 as the amount 12 and another field");
  command.add_option("--decimal-separator", options->decimal_separator, "Needed for amounts such as 1,234")
      ->check(CLI::IsMember({"point", "comma"}));
  command
      .add_option("--cache-directory", options->payout.cache_directory,
                  "Caches the wallet's earlier payments (default: in the cluster directory, or in ~/.cache)")
      ->type_name("DIR");
}

}  // namespace proofledger
