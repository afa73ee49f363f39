#include <boost/algorithm/string/predicate.hpp>

#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/invalid_rows.hpp"
#include "cli/output_path.hpp"
#include "cli/payout_approvals.hpp"
#include "cli/payout_input_options.hpp"
#include "cli/progress_bar.hpp"
#include "cli/time_text.hpp"
#include "csv/file_kind.hpp"
#include "files/output_file.hpp"
#include "iso20022/iso_values.hpp"
#include "ledger/amount.hpp"
#include "payout/payout.hpp"
#include "payout/payout_results.hpp"
#include "payout/recipient_check.hpp"
#include "payout/results_lock.hpp"
#include "payout/row_numbering.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "payout/status_report.hpp"

namespace proofledger {
namespace {

constexpr unsigned network_thread_count = 2;

struct InputOptions : ProfileOptions {
  std::filesystem::path file;
};

struct PayoutCommandOptions {
  WalletOptions wallet;
  InputOptions input;
  std::string currency;
  uint32_t row_count = 0;
  std::string total;
  bool is_dry_run = false;
  PayoutOptions payout;
  std::filesystem::path status_report_file;
  bool ignores_execution_date = false;
  ApprovalOptions approval;
};

/// CLI11 would also require them of the subcommand add-ids.
Status check_required_options(const CLI::App& command, const std::filesystem::path& file) {
  std::vector<std::string> names{"file", "--from", "--currency", "--count", "--total", "--results"};
  const bool is_approval = command.get_name() == "approve";
  if (detect_file_kind(file) == FileKind::xml) {
    names = {"--from", "--results"};
  } else if (!is_approval && command.count("--status-report") != 0) {
    return make_error(usage_error_code, "--status-report answers a pain.001, but {} is no XML file", file.string());
  } else if (!is_approval && command.count("--ignore-execution-date") != 0) {
    return make_error(usage_error_code, "--ignore-execution-date applies only to a pain.001, but {} is no XML file",
                      file.string());
  }
  if (is_approval || command.count("--dry-run") != 0) names.pop_back();
  std::erase_if(names, [&](const std::string& name) { return command.count(name) != 0; });
  if (names.empty()) return {};
  return make_error(usage_error_code,
                    "missing {}. Since version 0.3.0, a payout needs an id in each row and the control values of the "
                    "system that computed it; see --help",
                    fmt::join(names, ", "));
}

Status check_mode(const WalletSession& session) {
  if (session.state.account.mode == AccountMode::ids) return {};
  return make_error("import_required",
                    "wallet {0} may have payouts of a version before 0.3.0, which have no ids, so nothing was paid. "
                    "Import them once with `proofledger wallet import --wallet {0}`; if none of its earlier payments "
                    "can be requested again, `proofledger wallet enable-ids --wallet {0}` suffices",
                    session.wallet.get_id());
}

Result<PayoutFile> load_file(const PayoutCommandOptions& options, const PayoutProfile& profile,
                             const WalletSession& session, RowErrors& errors) {
  const Currency& currency = session.state.currency;
  if (!options.currency.empty() && !boost::iequals(options.currency, get_currency_code(currency))) {
    return make_error("currency_mismatch", "--currency is {}, but wallet {} has {}", quote_field(options.currency),
                      session.wallet.get_id(), get_currency_code(currency));
  }
  const Result<Amount> total_amount = options.total.empty() ? 0 : parse_amount(options.total, currency.decimal_count);
  if (!total_amount) return make_error(usage_error_code, "--total: {}", total_amount.error().message);
  Result<PayoutFile> file = read_payout_file({.profile = profile,
                                              .currency = currency,
                                              .row_count = options.row_count,
                                              .total_amount = *total_amount,
                                              .chain_id = session.client->get_chain().chain_id,
                                              .sender = session.wallet.get_id(),
                                              .account_count = session.state.account_count,
                                              .is_count_declared = options.row_count != 0,
                                              .is_total_declared = !options.total.empty()},
                                             errors);
  PROOFLEDGER_RETURN_IF_ERROR(file);
  const Result<bool> is_checked = check_recipient_currencies(*session.client, *file, session.state, errors);
  PROOFLEDGER_RETURN_IF_ERROR(is_checked);
  PROOFLEDGER_RETURN_IF_ERROR(errors.get_status());
  if (!*is_checked)
    print_progress("the token may not read the recipients, so a row for another currency fails only when it is sent");
  return file;
}

/// The balance precedes the look-ups, so it includes whatever a concurrent run has paid of `due_amount` since.
Status check_funds(const WalletSession& session, Amount due_amount) {
  const Account& account = session.state.account;
  if (due_amount != 0 && account.is_frozen)
    return make_error("sender_frozen", "wallet {} is frozen", session.wallet.get_id());
  if (due_amount <= account.get_available_balance()) return {};
  return make_error("insufficient_funds", "wallet {} has {} {}, but the unpaid rows need {}", session.wallet.get_id(),
                    session.format_amount(account.get_available_balance()), get_currency_code(session.state.currency),
                    session.format_amount(due_amount));
}

/// The ledger schedules nothing, so a payout would be early.
Status check_execution_date(const PayoutCommandOptions& options, const PayoutFile& file, const PayoutPlan& plan) {
  if (!file.message || options.ignores_execution_date || plan.due_row_count == 0) return {};
  if (file.message->execution_time <= static_cast<int64_t>(get_unix_time_ms() / 1000)) return {};
  return make_error("not_due", "ReqdExctnDt is {}; run the payout then, or give --ignore-execution-date to pay now",
                    file.message->execution_date);
}

Status write_requested_report(const PayoutCommandOptions& options, const PayoutFile& file) {
  if (options.status_report_file.empty()) return {};
  return write_status_report(options.status_report_file, file, generate_message_id(),
                             format_utc_time(get_unix_time_ms()));
}

Status check_failures(const PayoutFile& file, const PayoutTotals& totals) {
  const uint32_t row_count = file.options.row_count;
  if (totals.paid_row_count == row_count) return {};
  if (const auto conflicts = totals.row_counts.find("conflict"); conflicts != totals.row_counts.end()) {
    return make_error("idempotency_conflict",
                      "{} of {} ids were used for other payments during the run; --results lists them",
                      conflicts->second, row_count);
  }
  return make_error("rows_failed",
                    "{} of {} rows were not paid; --results lists them. --retry-failed pays the failed ones, and "
                    "--correct-failed edited ones; a cancelled id is never paid",
                    row_count - totals.paid_row_count, row_count);
}

/// Leaves each row's result in `file`.
Status pay_rows(const Payer& payer, PayoutFile& file, const PayoutPlan& plan) {
  ProgressBar progress_bar(file.options.row_count);
  Status status = send_rows(payer, file, [&](uint32_t finished_count) {
    progress_bar.show_count(file.options.row_count - plan.due_row_count + finished_count);
  });
  // A restore of the cluster may have lost the block of any receipt.
  if (!status && status.error().code == "chain_mismatch") discard_receipts(file, plan);
  if (!status) status.error().message += "; repeat the command to continue, which pays no row twice";
  return status;
}

PayoutTotals add_totals(const WalletSession& session, const PayoutFile& file, const PayoutPlan& plan,
                        boost::json::object& summary) {
  PayoutTotals totals = compute_totals(file.rows);
  const uint32_t previously_paid_count = std::min(plan.previously_paid_row_count, totals.paid_row_count);
  summary["is_already_paid"] = previously_paid_count == file.options.row_count;
  summary["previously_paid_row_count"] = previously_paid_count;
  summary["paid_row_count"] = totals.paid_row_count;
  summary["paid_amount"] = session.format_amount(totals.paid_amount);
  summary["remaining_amount"] = session.format_amount(file.options.total_amount - totals.paid_amount);
  boost::json::object& outcomes = summary["outcomes"].emplace_object();
  for (const auto& [name, row_count] : totals.row_counts) outcomes[name] = row_count;
  if (previously_paid_count == file.options.row_count)
    print_progress("every id of this file was already paid, and nothing was paid now; another period needs other ids");
  return totals;
}

void add_dry_run_totals(const WalletSession& session, const PayoutFile& file, const PayoutPlan& plan,
                        boost::json::object& summary) {
  add_totals(session, file, plan, summary);
  boost::json::object& outcomes = summary["outcomes"].as_object();
  if (outcomes.erase("unknown") != 0) outcomes["unpaid"] = plan.due_row_count;
  summary["balance"] = session.format_amount(session.state.account.balance);
  summary["has_sufficient_funds"] = plan.due_amount <= session.state.account.get_available_balance();
}

/// If the run is killed, the results must list the rows that it may have sent, and no earlier report may reject them.
Status write_initial_results(const PayoutCommandOptions& options, const PayoutFile& file) {
  if (is_replaceable_file(options.payout.results_file))
    PROOFLEDGER_RETURN_IF_ERROR(write_payout_results(options.payout.results_file, file));
  const std::filesystem::path& report_file = options.status_report_file;
  if (!std::filesystem::exists(report_file) || !is_replaceable_file(report_file)) return {};
  return write_requested_report(options, file);
}

/// Returns false, and writes nothing, if a concurrent run has written later results.
Result<bool> write_final_results(const PayoutCommandOptions& options, const PayoutFile& file, ResultsLock& lock) {
  const std::filesystem::path& path = options.payout.results_file;
  PROOFLEDGER_RETURN_IF_ERROR(lock.acquire_lock());
  if (lock.is_file_changed()) {
    const Result<EarlierResults> results = read_payout_results(path, file);
    PROOFLEDGER_RETURN_IF_ERROR(results);
    if (has_later_results(*results, file)) return false;
  }
  PROOFLEDGER_RETURN_IF_ERROR(write_payout_results(path, file));
  return write_requested_report(options, file).map([] { return true; });
}

/// Releases `lock` while it sends, so that a paused run does not block the one that replaces it.
Status execute_plan(const PayoutCommandOptions& options, const WalletSession& session, const Payer& payer,
                    PayoutFile& file, const PayoutPlan& plan, ResultsLock& lock, boost::json::object& summary) {
  PROOFLEDGER_RETURN_IF_ERROR(cancel_removed_rows(payer, plan));
  if (plan.due_row_count != 0) PROOFLEDGER_RETURN_IF_ERROR(write_initial_results(options, file));
  lock.release_lock();
  const Status status = pay_rows(payer, file, plan);
  const Result<bool> is_written = write_final_results(options, file, lock);
  if (status && is_written && !*is_written) {
    return make_error("results_changed",
                      "another run has written later results to {}, which this run has kept; repeat the command with "
                      "the latest payout file for the current outcomes",
                      options.payout.results_file.string());
  }
  const PayoutTotals totals = add_totals(session, file, plan, summary);
  if (!is_written)
    return make_error(is_written.error().code, "{}; repeat the command to write it, which pays no row twice",
                      is_written.error().message);
  return status.and_then([&] { return check_failures(file, totals); });
}

/// A dry run and a real one share every step before execute_plan().
Status run_payout(const PayoutCommandOptions& options, const WalletSession& session, PayerOptions payer_options,
                  PayoutFile& file, ResultsLock& lock, RowErrors& errors, boost::json::object& summary) {
  const Payer reader(*session.client, session.wallet.get_id());
  const Result<PayoutPlan> plan = plan_payout(
      make_current_lookup(reader, session.state.height, session.wallet.get_timeout()), file, options.payout, errors);
  PROOFLEDGER_RETURN_IF_ERROR(plan);
  if (options.approval.output_file)
    return write_approval(options.approval, session, payer_options.key_seed.value(), file, *plan, summary);
  if (options.is_dry_run) add_dry_run_totals(session, file, *plan, summary);
  PROOFLEDGER_RETURN_IF_ERROR(check_execution_date(options, file, *plan));
  PROOFLEDGER_RETURN_IF_ERROR(check_funds(session, plan->due_amount));
  Result<ApprovalSource> approval_source =
      load_approvals(options.approval, session, payer_options.key_seed, file, *plan);
  PROOFLEDGER_RETURN_IF_ERROR(approval_source);
  if (options.is_dry_run) return {};
  payer_options.approval_source = std::move(*approval_source);
  const Payer payer(*session.client, session.wallet.get_id(), std::move(payer_options));
  return execute_plan(options, session, payer, file, *plan, lock, summary);
}

Result<CommandOutput> run_payout_command(const PayoutCommandOptions& options) {
  const Result<PayoutProfile> profile = options.input.load_profile({options.input.file});
  PROOFLEDGER_RETURN_IF_ERROR(profile);
  const PayoutOptions& payout = options.payout;
  if ((!options.is_dry_run && !options.approval.output_file) || !payout.results_file.empty())
    PROOFLEDGER_RETURN_IF_ERROR(
        check_output_path(payout.results_file, {options.input.file, options.input.profile_file}));
  if (const std::filesystem::path& report_file = options.status_report_file; !report_file.empty()) {
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(report_file, {options.input.file, options.input.profile_file}));
    namespace fs = std::filesystem;
    if (!payout.results_file.empty() &&
        fs::weakly_canonical(fs::absolute(report_file)) == fs::weakly_canonical(fs::absolute(payout.results_file)))
      return make_error(usage_error_code, "--status-report and --results both name {}", report_file.string());
  }
  PayerOptions payer_options;
  if (!options.is_dry_run || has_key_option(options.wallet)) {
    const Result<KeySeed> key_seed = load_wallet_key(options.wallet);
    PROOFLEDGER_RETURN_IF_ERROR(key_seed);
    payer_options.key_seed = *key_seed;
  }
  Result<WalletSession> session = open_wallet(options.wallet, payer_options.key_seed, network_thread_count);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  // The proof follows the lock, so the look-ups have every outcome of the results file, unless a restore has lost it.
  ResultsLock lock(payout.results_file, session->wallet.get_timeout());
  PROOFLEDGER_RETURN_IF_ERROR(lock.acquire_lock());
  PROOFLEDGER_RETURN_IF_ERROR(
      session->wallet.prove_current_account().map([&](const FinalAccount& state) { session->state = state; }));
  PROOFLEDGER_RETURN_IF_ERROR(session->wallet.check_key(session->state.account));
  PROOFLEDGER_RETURN_IF_ERROR(check_mode(*session));

  RowErrors errors(options.input.file);
  Result<PayoutFile> file = load_file(options, *profile, *session, errors);
  if (!file && file.error().code == usage_error_code) return tl::unexpected(file.error());
  if (!file) return report_invalid_rows({}, file.error(), errors);
  boost::json::object summary{{"row_count", file->options.row_count},
                              {"total_amount", session->format_amount(file->options.total_amount)},
                              {"currency", get_currency_code(session->state.currency)}};
  const Status status = run_payout(options, *session, payer_options, *file, lock, errors, summary);
  return status ? CommandOutput{.json = std::move(summary)}
                : report_invalid_rows(std::move(summary), status.error(), errors);
}

struct AddIdsOptions {
  InputOptions input;
  std::string prefix;
  std::filesystem::path output_file;
};

Result<CommandOutput> run_add_ids_command(const AddIdsOptions& options) {
  // Numbering an edited file again would give paid rows new ids.
  if (std::filesystem::exists(options.output_file))
    return make_error("file_exists", "{} exists, and its ids may be paid; edit that copy",
                      options.output_file.string());
  const Result<std::string> copy =
      options.input.load_profile({options.input.file}).and_then([&](const PayoutProfile& profile) {
        return add_row_ids(options.input.file, profile, options.prefix);
      });
  PROOFLEDGER_RETURN_IF_ERROR(copy);
  if (options.output_file.empty()) return CommandOutput{.json = {{"text", *copy}}, .text = *copy};
  PROOFLEDGER_RETURN_IF_ERROR(create_private_file(options.output_file, *copy));
  return CommandOutput{.json = {{"output", options.output_file.string()}}};
}

void add_input_options(CLI::App& command, InputOptions& options, const std::string& file_description) {
  command.add_option("file", options.file, file_description)->type_name("FILE");
  add_column_options(command, options);
}

void add_run_options(CLI::App& command, PayoutOptions& options) {
  command.add_option("--results", options.results_file, "Required. Each row's outcome; keep it for a repetition")
      ->type_name("CSV");
  command.add_flag("--resume", options.resumes, "Accept paid rows that the results file lacks");
  command.add_flag("--cancel-missing", options.cancels_removed_rows, "Cancel the unpaid rows that were removed since");
}

/// Adds the options that determine the due rows, and the wallet's key.
void add_file_options(CLI::App& command, PayoutCommandOptions& options) {
  add_input_options(command, options.input,
                    "Required. A pain.001, which needs no --currency, --count or --total; or CSV or xlsx with the "
                    "columns id, recipient and amount, and optionally reference and currency");
  add_wallet_options(command, options.wallet, "--from", "Required. Sender's id or address");
  command.get_option("--from")->required(false);
  add_signing_options(command, options.wallet);
  command.add_option("--currency", options.currency, "Required. The currency of all amounts")->type_name("CODE");
  command.add_option("--count", options.row_count, "Required. The number of rows, paid ones included")
      ->transform(make_decimal_range(1, payout_row_count_max))
      ->type_name("N");
  command.add_option("--total", options.total, "Required. The sum of their amounts, such as 1234567.89")
      ->type_name("DECIMAL");
  command.add_flag("--retry-failed", options.payout.retries_failed_rows,
                   "Pay the unchanged rows that failed in an earlier run");
  command.add_flag("--correct-failed", options.payout.corrects_failed_rows,
                   "Pay the failed rows that were edited since");
  add_format_options(command, options.input.profile);
  command
      .add_option("--ignore-text", options.input.profile.ignored_texts,
                  "This title, footer or name of the amount column states no other unit")
      ->allow_extra_args(false)
      ->type_name("TEXT");
}

void add_approve_command(CommandLine& command_line, CLI::App& parent) {
  const auto options = std::make_shared<PayoutCommandOptions>();
  // The run that pays has the results file, and compares it with the ledger.
  options->payout.resumes = true;
  CLI::App& command = command_line.add_command(
      parent, "approve", "As one of the wallet's signers, approve the unpaid rows", [options, &parent] {
        return check_required_options(*parent.get_subcommand("approve"), options->input.file).and_then([&] {
          return run_payout_command(*options);
        });
      });
  add_file_options(command, *options);
  add_approval_output_options(command, options->approval);
}

void add_add_ids_command(CommandLine& command_line, CLI::App& parent) {
  const auto options = std::make_shared<AddIdsOptions>();
  CLI::App& command = command_line.add_command(parent, "add-ids", "Copy a file, with a new column of numbered ids",
                                               [options] { return run_add_ids_command(*options); });
  add_input_options(command, options->input, "CSV or xlsx with the columns recipient and amount");
  command.get_option("file")->required();
  command.add_option("--prefix", options->prefix, "Unique to this file, such as payroll-2027-01-")
      ->required()
      ->type_name("TEXT");
  command.add_option("--output", options->output_file, "A new file (default: standard output)")->type_name("CSV");
}

}  // namespace

void add_payout_command(CommandLine& command_line) {
  const auto options = std::make_shared<PayoutCommandOptions>();
  CLI::App& root = command_line.get_root();
  CLI::App& command = command_line.add_command(
      root, "payout", "Pay each row of a CSV, xlsx or pain.001 file exactly once", [options, &root] {
        return check_required_options(*root.get_subcommand("payout"), options->input.file).and_then([&] {
          return run_payout_command(*options);
        });
      });
  add_file_options(command, *options);
  command.add_flag("--dry-run", options->is_dry_run, "Make every check; send and write nothing");
  add_run_options(command, options->payout);
  command
      .add_option("--status-report", options->status_report_file, "Also write the outcomes of a pain.001 as pain.002")
      ->type_name("XML");
  command.add_flag("--ignore-execution-date", options->ignores_execution_date, "Pay a pain.001 before its ReqdExctnDt");
  add_approval_input_option(command, options->approval);
  add_approve_command(command_line, command);
  add_add_ids_command(command_line, command);
}

}  // namespace proofledger
