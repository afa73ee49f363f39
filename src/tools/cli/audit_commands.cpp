#include <atomic>
#include <csignal>
#include <iostream>
#include <thread>

#include "audit/directory_replay.hpp"
#include "base/hex.hpp"
#include "chain/member_list.hpp"
#include "cli/audit_round.hpp"
#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/shard_option.hpp"
#include "cli/stale_option.hpp"
#include "cli/url_options.hpp"
#include "client/transient_error.hpp"
#include "files/data_directory_lock.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr size_t output_chunk_size = size_t{1} << 20;

constexpr Duration follow_interval = 5s;
constexpr Duration follow_save_interval = 10min;
constexpr Duration stop_poll_interval = 50ms;

std::atomic<bool> has_stop_signal = false;

std::string format_shard(const Shard& shard) {
  return fmt::format("{}/{}", shard.index, shard.count);
}

CommandOutput describe_audit(const AuditRound& round, const Replay& replay, Height resumed_height) {
  boost::json::object supply;
  for (const Currency& currency : replay.get_registry().currencies) {
    supply[std::string_view(currency.code.data(), currency.code.size())] = std::to_string(currency.supply);
  }
  return {.json = {{"ok", true},
                   {"finalized_height", replay.get_header().height},
                   {"resumed_height", resumed_height},
                   {"state_root", format_hex(replay.get_header().state_root)},
                   {"transaction_count", replay.get_transaction_count()},
                   {"account_count", replay.get_account_count()},
                   {"supply", supply},
                   {"signature_shard", format_shard(round.options.signature_shard)},
                   {"checkpoint", format_pinned_checkpoint(replay.get_checkpoint())},
                   {"validator_count", replay.get_validator_count()},
                   {"queried_validator_count", round.options.validator_urls.size()},
                   {"checked_validator_count", round.reports.checked_count}}};
}

std::vector<std::string> list_holder_addresses(const Client& client) {
  const std::shared_ptr<const ChainContext> chain = client.get_epochs().get_chain();
  std::vector<std::string> addresses;
  for (const NodeId id : list_members(*chain)) {
    if (id.role == NodeRole::producer) addresses.push_back(chain->get_address(id));
  }
  return addresses;
}

/// Audits in rounds until SIGINT or SIGTERM, and describes the last complete one.
Result<CommandOutput> follow_chain(AuditOptions options, Result<AuditRound> round, Replay& replay) {
  using std::chrono::steady_clock;
  // The clients of each round start at the genesis. This one follows the hand-overs, however long a round takes.
  const auto epoch_client = Client::create(round->chain, round->client_options);
  PROOFLEDGER_RETURN_IF_ERROR(epoch_client);
  // A second signal ends the process at once.
  struct sigaction action{};
  action.sa_handler = [](int) { has_stop_signal = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);

  const Height resumed_height = replay.get_header().height;
  std::optional<CommandOutput> output;
  auto save_time = steady_clock::now();
  bool was_reverted = false;
  for (;; round = plan_audit_round(options, true)) {
    const Status status = round.and_then([&](const AuditRound& planned) {
      return replay_audit_round(planned, replay, [] { return has_stop_signal.load(); });
    });
    const std::string code = status ? std::string() : status.error().code.get_name();
    // The only holder that had finalized the audited block may just have failed.
    const bool is_first_revert = !std::exchange(was_reverted, code == "audited_block_reverted") && was_reverted;
    if (status) {
      output = describe_audit(*round, replay, resumed_height);
      if (steady_clock::now() >= save_time) {
        replay.save_state();
        save_time = steady_clock::now() + follow_save_interval;
      }
      print_progress(fmt::format("audited {} blocks, {} transactions", replay.get_header().height,
                                 replay.get_transaction_count()));
    } else if (is_first_revert || (is_transient_error(status.error()) && code != "answer_invalid")) {
      print_progress(fmt::format("warning: {} ({}); trying again", status.error().message, code));
    } else if (code != "cancelled") {
      return tl::unexpected(status.error());
    }
    for (Duration time{}; time < follow_interval && !has_stop_signal; time += stop_poll_interval)
      std::this_thread::sleep_for(stop_poll_interval);
    options.bootstrap_addresses = list_holder_addresses(**epoch_client);
    if (!has_stop_signal) continue;
    replay.save_state();
    if (output && !was_reverted) return *output;
    return tl::unexpected(status.error());
  }
}

Result<CommandOutput> run_signature_audit(AuditOptions options) {
  options.skips_validators = true;
  const auto round = plan_audit_round(options, true);
  PROOFLEDGER_RETURN_IF_ERROR(round);
  const auto source = connect_block_source(round->chain, round->client_options);
  PROOFLEDGER_RETURN_IF_ERROR(source);
  const auto count =
      verify_shard_signatures(round->chain->chain_id, **source, round->last_height, options.signature_shard);
  PROOFLEDGER_RETURN_IF_ERROR(count);
  return CommandOutput{.json = {{"ok", true},
                                {"signatures_only", true},
                                {"finalized_height", round->last_height},
                                {"signature_shard", format_shard(options.signature_shard)},
                                {"checked_transaction_count", *count}}};
}

Result<CommandOutput> run_audit(const AuditOptions& options) {
  if (options.checks_only_signatures) return run_signature_audit(options);
  const auto lock = options.state_directory.empty() ? nullptr : DataDirectoryLock::acquire(options.state_directory);
  PROOFLEDGER_RETURN_IF_ERROR(lock);
  const auto round = plan_audit_round(options, true);
  PROOFLEDGER_RETURN_IF_ERROR(round);
  auto replay = create_replay(*round->chain, round->options);
  PROOFLEDGER_RETURN_IF_ERROR(replay);
  if (options.follows_chain) return follow_chain(options, round, *replay);
  const Height resumed_height = replay->get_header().height;
  PROOFLEDGER_RETURN_IF_ERROR(replay_audit_round(*round, *replay));
  replay->save_state();
  return describe_audit(*round, *replay, resumed_height);
}

void print_balances(Replay& replay) {
  std::string text = "wallet,balance\n";
  replay.scan_accounts([&](AccountId wallet, const Account& account) {
    fmt::format_to(std::back_inserter(text), "{},{}\n", wallet, account.balance);
    if (text.size() >= output_chunk_size) std::cout << std::exchange(text, {});
  });
  std::cout << text;
}

CommandOutput export_balances(Replay& replay, bool is_stale, bool prints_json) {
  CommandOutput output;
  if (is_stale) print_stale_warning(replay.get_header().height);
  if (!prints_json) {
    print_balances(replay);
    return output;
  }
  output.json["finalized_height"] = replay.get_header().height;
  if (is_stale) output.json["possibly_stale"] = true;
  boost::json::array& balances = output.json["balances"].emplace_array();
  replay.scan_accounts([&](AccountId wallet, const Account& account) {
    balances.push_back(boost::json::object{{"wallet", wallet}, {"balance", std::to_string(account.balance)}});
  });
  return output;
}

Result<CommandOutput> run_directory_export(const AuditOptions& options, bool prints_json) {
  const auto chain = load_client_chain(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const auto checkpoint = parse_checkpoint_option(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(checkpoint);
  const auto lock = DataDirectoryLock::acquire(options.data_directory);
  PROOFLEDGER_RETURN_IF_ERROR(lock);
  const auto find_genesis_accounts = [&] {
    return complete_audit_options(options).map(&AuditOptions::genesis_accounts_file);
  };
  DirectoryReplay directory(
      get_native_file_system(),
      {*chain, *checkpoint, std::filesystem::canonical(options.data_directory), find_genesis_accounts, print_progress});
  Result<Replay> replay = directory.replay_blocks();
  PROOFLEDGER_RETURN_IF_ERROR(replay);
  const Height height = replay->get_header().height;
  if (height < options.connection.read_height_min) {
    return make_error("not_found", "{} has the final blocks up to height {}, expected --min-height {}",
                      options.data_directory, height, options.connection.read_height_min);
  }
  if (directory.get_last_header_height() < directory.get_final_height()) {
    const std::string problem =
        fmt::format("height {} is final, but a header or certificate after height {} is corrupt or missing",
                    directory.get_final_height(), directory.get_last_header_height());
    if (options.connection.read_height_min == 0) {
      return make_error("corrupt", "{}; use another node's directory, or accept an older state with --min-height {}",
                        problem, std::max<Height>(height, 1));
    }
    print_progress("warning: " + problem);
  }
  if (height < directory.get_last_header_height()) {
    print_progress(fmt::format("warning: height {} is final, but the directory lacks block {}",
                               directory.get_last_header_height(), height + 1));
  }
  return export_balances(*replay, /*is_stale=*/true, prints_json);
}

Result<CommandOutput> run_export_balances(const AuditOptions& options, bool prints_json) {
  if (!options.data_directory.empty()) return run_directory_export(options, prints_json);
  const auto round = plan_audit_round(options, false);
  PROOFLEDGER_RETURN_IF_ERROR(round);
  auto replay = create_replay(*round->chain, round->options);
  PROOFLEDGER_RETURN_IF_ERROR(replay);
  PROOFLEDGER_RETURN_IF_ERROR(replay_audit_round(*round, *replay));
  return export_balances(*replay, options.connection.allows_stale_reads, prints_json);
}

void add_replay_options(CLI::App& command, AuditOptions& options) {
  add_connection_options(command, options.connection);
  command.add_option("--genesis-accounts", options.genesis_accounts_file, "Snapshot of the accounts at height 0")
      ->type_name("FILE");
  command.add_option("--validator-urls", options.validator_urls, "Comma-separated URLs of validators to compare")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("URL");
  command
      .add_option("--scratch-directory", options.scratch_directory,
                  "Holds the ids that exceed memory (default: /var/tmp)")
      ->check(CLI::ExistingDirectory)
      ->type_name("DIR");
  add_ca_file_option(command, options.connection);
  command
      .add_option("--validator-sample", options.validator_sample_size,
                  "Most validators of the cluster to compare (default: 256)")
      ->transform(make_decimal_range(1, UINT32_MAX))
      ->type_name("N");
}

}  // namespace

void add_audit_commands(CommandLine& command_line) {
  const auto options = std::make_shared<AuditOptions>();
  CLI::App& audit = command_line.add_command(
      command_line.get_root(), "audit", "Replay the final blocks, and check roots, certificates, supply and validators",
      [options] { return run_audit(*options); });
  add_replay_options(audit, *options);
  audit.add_flag("--skip-validators", options->skips_validators, "Pass without comparing any validator's headers")
      ->excludes("--validator-urls");
  audit.add_option("--state-directory", options->state_directory, "Save the verified state here, and resume from it")
      ->excludes("--scratch-directory")
      ->type_name("DIR");
  add_shard_option(audit, "--signature-shard", options->signature_shard,
                   "Check signatures only at the heights I modulo N");
  audit.add_flag("--follow", options->follows_chain, "Audit the new blocks every 5 s, until SIGINT or SIGTERM");
  audit
      .add_flag("--signatures-only", options->checks_only_signatures,
                "Fetch only the shard's blocks, and replay nothing; another audit must do that")
      ->needs("--signature-shard")
      ->excludes("--follow", "--state-directory", "--checkpoint", "--validator-urls");

  CLI::App& balances = command_line.add_command(
      command_line.add_group("export", "Print verified final state"), "balances",
      "Print the final balances as CSV, in minor units",
      [options, &command_line] { return run_export_balances(*options, command_line.prints_json()); });
  add_replay_options(balances, *options);
  add_stale_option(balances, options->connection)->excludes("--validator-urls");
  balances
      .add_option("--data-directory", options->data_directory, "Read the files of a stopped holder; they may be old")
      ->check(CLI::ExistingDirectory)
      ->excludes("--validator-urls", "--endpoints")
      ->type_name("DIR");
}

}  // namespace proofledger
