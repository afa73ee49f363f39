// wallet import. The modules of src/tools/import have the rules.

#include <charconv>

#include "cli/commands.hpp"
#include "cli/import_report.hpp"
#include "cli/integer_option.hpp"
#include "cli/operation_command.hpp"
#include "cli/payout_input_options.hpp"
#include "import/import_ledger.hpp"
#include "import/key_file.hpp"
#include "import/payout_matching.hpp"
#include "import/unmatched_records.hpp"

namespace proofledger {
namespace {

constexpr int restart_count_max = 3;

struct ImportOptions {
  WalletOptions wallet;
  std::vector<std::filesystem::path> key_files;
  /// Each is "FILE", "NUMBER=FILE" or "NUMBER@TIME=FILE".
  std::vector<std::string> payouts;
  ProfileOptions payout_format;
  bool allows_repeats = false;
  bool accepts_untagged = false;
  Height first_cosigned_height = 1;
  std::filesystem::path unmatched_file;
  std::string accepted_digest;
  std::filesystem::path draft_file;
  bool is_dry_run = false;
};

struct PayoutArguments {
  std::map<std::filesystem::path, std::set<uint32_t>> numbers_by_file;
  PayoutTimes times;
};

Result<PayoutArguments> parse_payout_arguments(std::span<const std::string> arguments) {
  PayoutArguments parsed;
  for (const std::string& argument : arguments) {
    uint32_t number = 0;
    const std::string_view rest = std::from_chars(argument.data(), argument.data() + argument.size(), number).ptr;
    const size_t separator = rest.find('=');
    if (rest.size() == argument.size() || separator == std::string_view::npos || (separator != 0 && rest[0] != '@')) {
      parsed.numbers_by_file.try_emplace(argument);
      continue;
    }
    const std::string_view time = separator == 0 ? "" : rest.substr(1, separator - 1);
    if (number == 0 || !parsed.times.emplace(number, time).second)
      return make_error(usage_error_code, "--payout {}: the numbers start at 1, and each has one file", argument);
    parsed.numbers_by_file[rest.substr(separator + 1)].insert(number);
  }
  return parsed;
}

struct ImportSources {
  KeyList keys;
  std::vector<PayoutSource> payouts;
  PayoutTimes payout_times;
};

Result<ImportSources> read_sources(const ImportOptions& options, const WalletSession& session) {
  const Result<PayoutArguments> arguments = parse_payout_arguments(options.payouts);
  PROOFLEDGER_RETURN_IF_ERROR(arguments);
  if (!options.unmatched_file.empty()) {
    std::vector<std::filesystem::path> input_files = options.key_files;
    input_files.push_back(options.payout_format.profile_file);
    for (const auto& [path, numbers] : arguments->numbers_by_file) input_files.push_back(path);
    PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.unmatched_file, input_files));
  }
  std::vector<std::filesystem::path> payout_files;
  for (const auto& [path, numbers] : arguments->numbers_by_file) payout_files.push_back(path);
  const Result<PayoutProfile> profile = options.payout_format.load_profile(payout_files);
  PROOFLEDGER_RETURN_IF_ERROR(profile);
  const Hash& chain_id = session.client->get_chain().chain_id;
  Result<KeyList> keys = read_key_files(options.key_files, chain_id, session.wallet.get_id());
  PROOFLEDGER_RETURN_IF_ERROR(keys);
  keys->accepts_untagged = options.accepts_untagged;
  ImportSources sources{.keys = std::move(*keys), .payout_times = arguments->times};
  for (const auto& [path, numbers] : arguments->numbers_by_file) {
    RowErrors errors(path);
    Result<PayoutFile> file = read_payout_file({.profile = *profile,
                                                .currency = session.state.currency,
                                                .has_control_values = false,
                                                .chain_id = chain_id,
                                                .sender = session.wallet.get_id()},
                                               errors);
    PROOFLEDGER_RETURN_IF_ERROR(file);
    sources.payouts.push_back({path, std::move(*file), numbers});
  }
  return sources;
}

/// One run in one generation.
class ImportRun {
 public:
  ImportRun(const ImportOptions& options, const ImportSources& sources, WalletSession& session,
            const ImportLedger& ledger)
      : options_(options),
        sources_(sources),
        session_(session),
        ledger_(ledger),
        mode_(session.state.account.mode),
        history_{.account_id = session.wallet.get_id(), .first_cosigned_height = options.first_cosigned_height} {}

  Status run_steps() {
    if (mode_ != AccountMode::ids && !options_.is_dry_run) {
      PROOFLEDGER_RETURN_IF_ERROR(check_payments_resumed(
          *session_.client,
          "the start of an import, which --draft writes for \"transaction approve\". Repeat this command once payments "
          "have resumed; until then the wallet pays no key"));
    }
    const Result<std::optional<Height>> begin_height = ledger_.find_begin_height(session_.state.height);
    PROOFLEDGER_RETURN_IF_ERROR(begin_height);
    // A legacy wallet is matched once before begin_import, so that an error leaves its old programs working.
    PROOFLEDGER_RETURN_IF_ERROR(match_history(begin_height->value_or(session_.state.height)));
    if (mode_ == AccountMode::legacy && !options_.is_dry_run) {
      const Result<Height> height = ledger_.begin_import();
      PROOFLEDGER_RETURN_IF_ERROR(height);
      mode_ = AccountMode::importing;
      PROOFLEDGER_RETURN_IF_ERROR(match_history(*height));
    }
    PROOFLEDGER_RETURN_IF_ERROR(report_unmatched_payments());
    if (mode_ == AccountMode::ids) return check_finished_import();
    if (options_.is_dry_run) return {};
    PROOFLEDGER_RETURN_IF_ERROR(check_acceptance());
    PROOFLEDGER_RETURN_IF_ERROR(ledger_.import_ids(new_ids_));
    PROOFLEDGER_RETURN_IF_ERROR(
        ledger_.import_ids(list_unmatched_records(history_, matches_, ledger_.get_unmatched_ids())));
    return ledger_.enable_ids().map([&] { mode_ = AccountMode::ids; });
  }

  boost::json::object get_summary() const {
    boost::json::object summary{{"wallet", history_.account_id}, {"mode", get_account_mode_name(mode_)}};
    for (const auto& [name, value] : summary_) summary[name] = value;
    return summary;
  }

 private:
  Status match_history(Height last_height) {
    PROOFLEDGER_RETURN_IF_ERROR(extend_history(session_.wallet, last_height, history_));
    payouts_ = list_old_payouts(history_);
    summary_.clear();
    summary_["payouts"] = summarize_old_payouts(session_, payouts_);
    const Result<KeyMatches> imported = ledger_.read_imported_ids(std::max(last_height, session_.state.height));
    PROOFLEDGER_RETURN_IF_ERROR(imported);
    matches_ = *imported;
    PROOFLEDGER_RETURN_IF_ERROR(match_keys(sources_.keys, history_, matches_));
    PROOFLEDGER_RETURN_IF_ERROR(match_payouts(sources_.payouts, payouts_, history_, options_.allows_repeats, matches_));
    PROOFLEDGER_RETURN_IF_ERROR(check_payout_times(sources_.payouts, sources_.payout_times, payouts_));
    new_ids_.clear();
    for (const auto& [id, original] : matches_.get_originals()) {
      if (!imported->get_originals().contains(id)) new_ids_.push_back({id, original});
    }
    summarize_matches();
    return session_.client->check_chain();
  }

  void summarize_matches() {
    const KeyMatches::Originals& originals = matches_.get_originals();
    const auto paid_count =
        std::ranges::count_if(originals, [](const auto& match) { return match.second.has_value(); });
    summary_["paid_key_count"] = paid_count;
    summary_["cancelled_key_count"] = std::ssize(originals) - paid_count;
    std::set<PaymentId> unused_ids;
    const auto add_id = [&](const PaymentId& id) {
      if (!originals.contains(id)) unused_ids.insert(id);
    };
    for (const auto& [id, rows] : sources_.keys.rows_by_id) add_id(id);
    for (const PayoutSource& source : sources_.payouts)
      source.file.rows.visit_rows([&](const PayoutRow& row) { add_id(row.id); });
    summary_["unused_key_count"] = unused_ids.size();
  }

  Status report_unmatched_payments() {
    const std::vector<const HistoryEntry*> payments = list_unmatched_payments(history_, matches_);
    unmatched_count_ = payments.size();
    unmatched_digest_ = compute_payments_digest(session_.client->get_chain().chain_id, history_.account_id, payments);
    summary_["unmatched_count"] = unmatched_count_;
    summary_["unmatched_digest"] = unmatched_digest_;
    if (options_.unmatched_file.empty()) return {};
    return write_unmatched_file(options_.unmatched_file, payments, payouts_);
  }

  Status check_acceptance() const {
    if (options_.accepted_digest == unmatched_digest_ || unmatched_count_ == 0) return {};
    return make_error("unmatched_payments",
                      "{}{} payments of wallet {} have no key, so a request with a key can pay them again. "
                      "--unmatched FILE lists them. Repeat the command with their --keys or --payout files, or with "
                      "--accept-unmatched {} if none of them can be requested again",
                      options_.accepted_digest.empty() ? "" : "--accept-unmatched is the digest of another list: ",
                      unmatched_count_, history_.account_id, unmatched_digest_);
  }

  Status check_finished_import() const {
    if (new_ids_.empty()) return {};
    return make_error("import_finished",
                      "wallet {} already pays with keys, so {} paid or failed keys of these files cannot be imported, "
                      "and a request with one would pay it; `proofledger wallet cancel` prevents that for each",
                      history_.account_id, new_ids_.size());
  }

  const ImportOptions& options_;
  const ImportSources& sources_;
  WalletSession& session_;
  ImportLedger ledger_;
  AccountMode mode_;
  WalletHistory history_;
  std::vector<OldPayout> payouts_;
  KeyMatches matches_;
  /// The matches that the ledger lacks.
  std::vector<ImportedId> new_ids_;
  size_t unmatched_count_ = 0;
  std::string unmatched_digest_;
  boost::json::object summary_;
};

bool has_chain_changed(Client& client, const SigningContext& context) {
  return !client.check_chain() ||
         (client.prove_registry() && client.get_signing_context().value_or(context).generation != context.generation);
}

Result<CommandOutput> run_import_command(const ImportOptions& options) {
  if (!options.draft_file.empty())
    return draft_operation({.wallet = options.wallet, .draft_file = options.draft_file}, BeginImport());
  std::optional<KeySeed> key_seed;
  if (!options.is_dry_run)
    PROOFLEDGER_RETURN_IF_ERROR(load_wallet_key(options.wallet).map([&](const KeySeed& seed) { key_seed = seed; }));
  std::optional<ImportSources> sources;
  for (int restart_count = 0;; ++restart_count) {
    Result<WalletSession> session = open_wallet(options.wallet, key_seed);
    PROOFLEDGER_RETURN_IF_ERROR(session);
    if (!sources) {
      PROOFLEDGER_RETURN_IF_ERROR(
          read_sources(options, *session).map([&](ImportSources files) { sources = std::move(files); }));
    }
    const Result<SigningContext> context = session->client->get_signing_context();
    PROOFLEDGER_RETURN_IF_ERROR(context);
    PROOFLEDGER_RETURN_IF_ERROR(session->wallet.prove_current_account().and_then([&](const FinalAccount& state) {
      session->state = state;
      return session->wallet.check_key(state.account);
    }));
    ImportRun run(options, sources.value(), *session, ImportLedger(session->wallet, key_seed, *context));
    const Status status = run.run_steps();
    if (status) return CommandOutput{.json = run.get_summary()};
    if (restart_count == restart_count_max || !has_chain_changed(*session->client, *context))
      return make_failure(run.get_summary(), status.error());
    print_progress("the cluster was restored, so the import starts again");
  }
}

}  // namespace

void add_import_command(CommandLine& command_line, CLI::App& wallet_group) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command = command_line.add_command(
      wallet_group, "import", "Record the keys that a version before 0.3.0 paid, and let the wallet pay with keys",
      [options] { return run_import_command(*options); });
  add_wallet_options(command, options->wallet);
  add_signing_options(command, options->wallet);
  command.add_option("--keys", options->key_files, "The column key, and optionally nonce, sender and reference")
      ->allow_extra_args(false)
      ->type_name("CSV");
  command.add_option("--payout", options->payouts, "A payout file with ids, and the old payout that ran it")
      ->allow_extra_args(false)
      ->type_name("[NUMBER[@TIME]=]CSV");
  command.add_flag("--accept-untagged", options->accepts_untagged,
                   "No other program sent an operation that equals one of a store of version 0.1.0");
  command.add_flag("--allow-repeats", options->allows_repeats, "Unpaid rows that equal other payments are still due");
  command
      .add_option("--cosigned-from-height", options->first_cosigned_height,
                  "Omit what the wallet cosigned in earlier blocks, if some are lost")
      ->transform(make_decimal_range(1, UINT64_MAX))
      ->type_name("N");
  command.add_option("--unmatched", options->unmatched_file, "Write the payments without a key to this file")
      ->type_name("CSV");
  command.add_option("--accept-unmatched", options->accepted_digest, "None of those payments can be requested again")
      ->type_name("DIGEST");
  command.add_flag("--dry-run", options->is_dry_run, "List the old payouts and match the keys; send nothing");
  add_draft_option(command, options->draft_file, "only begin_import, for the approval of governance")
      ->excludes("--keys", "--payout", "--unmatched", "--accept-unmatched", "--dry-run");
  add_column_options(command, options->payout_format);
  add_format_options(command, options->payout_format.profile);
}

}  // namespace proofledger
