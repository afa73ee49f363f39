#include <iostream>
#include <random>
#include <thread>

#include "audit/directory_replay.hpp"
#include "audit/validator_reports.hpp"
#include "base/hex.hpp"
#include "cli/commands.hpp"
#include "cli/connection_options.hpp"
#include "cli/integer_option.hpp"
#include "cli/shard_option.hpp"
#include "cli/stale_option.hpp"
#include "cli/url_options.hpp"
#include "deployment/cluster.hpp"
#include "files/data_directory_lock.hpp"
#include "files/directory_lock.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr Duration progress_interval = 2s;
/// A node can enter an epoch before any holder has released the last block of the previous one.
constexpr Duration epoch_timeout = 10s;
constexpr Duration epoch_poll_interval = 200ms;
constexpr size_t output_chunk_size = size_t{1} << 20;

struct AuditOptions {
  ConnectionOptions connection;
  std::filesystem::path genesis_accounts_file;
  std::vector<std::string> validator_urls;
  /// Those of the cluster, unless validator_urls was given.
  std::vector<std::string> holder_urls;
  uint32_t validator_sample_size = 256;
  bool skips_validators = false;
  Shard signature_shard;
  /// Unlike /tmp, it is not in memory on usual systems.
  std::string scratch_directory = "/var/tmp";
  /// Empty if the audit starts at the genesis and saves nothing.
  std::string state_directory;
  /// Of a stopped node. Empty if the export reads from the running chain.
  std::string data_directory;
};

struct ReplayedChain {
  std::shared_ptr<const ChainContext> chain;
  Replay replay;
  size_t queried_validator_count = 0;
  size_t checked_validator_count = 0;
  Height resumed_height = 0;
};

/// Fills in the options that were not given from the cluster directory.
Result<AuditOptions> complete_options(AuditOptions options) {
  const auto explicit_urls = prepare_node_urls(options.connection, "--validator-urls", options.validator_urls);
  PROOFLEDGER_RETURN_IF_ERROR(explicit_urls);
  options.validator_urls = *explicit_urls;
  if (options.connection.cluster_directory.empty()) {
    if (!options.genesis_accounts_file.empty()) return options;
    return make_error(usage_error_code, "either --cluster or --genesis-accounts is required");
  }
  const auto cluster = load_cluster(options.connection.cluster_directory);
  PROOFLEDGER_RETURN_IF_ERROR(cluster);
  if (options.genesis_accounts_file.empty()) {
    options.genesis_accounts_file = cluster->layout.get_genesis_accounts_file();
    const DirectoryLock lock(cluster->layout.root);
    PROOFLEDGER_RETURN_IF_ERROR(restore_genesis_accounts(*cluster, print_progress));
  }
  if (!options.validator_urls.empty() || options.skips_validators) return options;
  options.holder_urls = cluster->list_reachable_urls(NodeRole::producer);
  // A prover has no headers, but may be the only node with a later epoch.
  std::ranges::move(cluster->list_reachable_urls(NodeRole::prover), std::back_inserter(options.holder_urls));
  options.validator_urls = cluster->list_reachable_urls(NodeRole::validator);
  if (std::vector<std::string>& urls = options.validator_urls; urls.size() > options.validator_sample_size) {
    print_progress(fmt::format("checking a random sample of {} of {} validators; see --validator-sample",
                               options.validator_sample_size, urls.size()));
    std::ranges::shuffle(urls, std::mt19937_64(get_native_random_source().draw_uint64()));
    urls.resize(options.validator_sample_size);
  }
  return options;
}

/// Returns a final height at or above that of every receipt so far. Unlike a status, a proof needs a read quorum.
Result<Height> fetch_current_height(const std::shared_ptr<const ChainContext>& chain, const ClientOptions& options) {
  const auto client = Client::create(chain, options);
  PROOFLEDGER_RETURN_IF_ERROR(client);
  return (options.settings.allows_stale_reads ? (*client)->prove_highest_registry() : (*client)->prove_registry())
      .map([](const RegistryAnswer& answer) { return answer.finality.headers.front().height; });
}

Result<Replay> create_replay(const ChainContext& chain, const AuditOptions& options) {
  FileSystem& file_system = get_native_file_system();
  if (options.state_directory.empty()) {
    return Replay::create(chain, file_system, options.genesis_accounts_file, options.scratch_directory);
  }
  return AuditState::open(file_system, options.state_directory, chain, options.signature_shard)
      .and_then([&](AuditState state) {
        return Replay::resume(chain, file_system, options.genesis_accounts_file, std::move(state));
      });
}

/// Compares the validators' headers up to the replayed one, which the replay does not reproduce.
Status compare_earlier_headers(const ValidatorReports& reports, const Replay& replay, BlockSource& source) {
  for (auto report = reports.headers.upper_bound(0);
       report != reports.headers.end() && report->first < replay.get_header().height;
       report = reports.headers.upper_bound(report->first)) {
    const auto headers = source.fetch_final_headers(report->first);
    PROOFLEDGER_RETURN_IF_ERROR(headers);
    PROOFLEDGER_RETURN_IF_ERROR(reports.compare_header(headers->front()));
  }
  return reports.compare_header(replay.get_header());
}

/// Replays every block that a holder or validator reports as final now, and compares the validators' headers. Only an
/// audit verifies signatures and needs a validator.
Result<ReplayedChain> replay_chain(const AuditOptions& given_options, bool is_audit) {
  const auto options = complete_options(given_options);
  PROOFLEDGER_RETURN_IF_ERROR(options);
  const ClientOptions endpoints = load_endpoint_options(options->connection);
  const auto chain = load_client_chain(options->connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  auto client_options = load_client_options(options->connection);
  PROOFLEDGER_RETURN_IF_ERROR(client_options);
  // The replay needs the certificates of all epochs. Reaching the checkpoint confirms every header before it.
  const std::optional<PinnedCheckpoint> checkpoint = std::exchange(client_options->settings.checkpoint, std::nullopt);
  // A stale export ends at a state that a holder proves. The validators may be ahead of every reachable block.
  const bool is_stale = options->connection.allows_stale_reads;
  const auto holder_height = is_stale ? 0 : fetch_finalized_height(*chain, endpoints);
  PROOFLEDGER_RETURN_IF_ERROR(holder_height);
  std::vector<std::string> urls = options->validator_urls;
  urls.insert(urls.end(), options->holder_urls.begin(), options->holder_urls.end());
  const ValidatorReports reports = is_stale ? ValidatorReports() : fetch_validator_reports((*chain)->chain_id, urls);
  if (is_audit && !options->skips_validators && reports.checked_count == 0) {
    return make_error("validators_unchecked",
                      "none of {} URLs is a ready validator of this chain, so their agreement cannot be checked; give "
                      "--validator-urls, or --skip-validators to audit only the blocks",
                      options->validator_urls.size());
  }
  Height last_height = std::max(*holder_height, reports.get_highest_height());
  if (!is_audit) {
    const Result<Height> current_height = fetch_current_height(*chain, *client_options);
    PROOFLEDGER_RETURN_IF_ERROR(current_height);
    last_height = std::max(last_height, *current_height);
  }

  auto replay = create_replay(**chain, *options);
  PROOFLEDGER_RETURN_IF_ERROR(replay);
  const Height resumed_height = replay->get_header().height;
  const auto source = connect_block_source(*chain, *client_options);
  PROOFLEDGER_RETURN_IF_ERROR(source);
  PROOFLEDGER_RETURN_IF_ERROR(replay->verify_header_is_final(**source, last_height));
  PROOFLEDGER_RETURN_IF_ERROR(compare_earlier_headers(reports, *replay, **source));
  auto report_time = std::chrono::steady_clock::now() + progress_interval;
  const auto on_header = [&](const BlockHeader& header) {
    if (const auto time = std::chrono::steady_clock::now(); time >= report_time) {
      print_progress(fmt::format("replayed {} of {} blocks, {} transactions", header.height, last_height,
                                 replay->get_transaction_count()));
      report_time = time + progress_interval;
    }
    return reports.compare_header(header);
  };
  PROOFLEDGER_RETURN_IF_ERROR(replay->run(**source, {last_height, is_audit, on_header, options->signature_shard}));
  const auto epoch_deadline = std::chrono::steady_clock::now() + epoch_timeout;
  while (replay->get_checkpoint().epoch < reports.highest_epoch) {
    if (std::chrono::steady_clock::now() >= epoch_deadline) {
      return make_error("validator_disagrees",
                        "the node at {} has stored epoch {}, but the {} final blocks lead to epoch {}",
                        reports.highest_epoch_url, reports.highest_epoch, last_height, replay->get_checkpoint().epoch);
    }
    std::this_thread::sleep_for(epoch_poll_interval);
    last_height = std::max(last_height, fetch_finalized_height(*chain, endpoints).value_or(0));
    PROOFLEDGER_RETURN_IF_ERROR(replay->run(**source, {last_height, is_audit, on_header, options->signature_shard}));
  }
  if (checkpoint && !replay->has_passed(*checkpoint)) {
    return make_error("checkpoint_mismatch", "the {} final blocks do not lead to the checkpoint {}", last_height,
                      format_pinned_checkpoint(*checkpoint));
  }
  PROOFLEDGER_RETURN_IF_ERROR(replay->verify_supply());
  replay->save_state();
  return ReplayedChain{*chain, std::move(*replay), options->validator_urls.size(), reports.checked_count,
                       resumed_height};
}

Result<CommandOutput> run_audit(const AuditOptions& options) {
  const auto lock = options.state_directory.empty() ? nullptr : DataDirectoryLock::acquire(options.state_directory);
  PROOFLEDGER_RETURN_IF_ERROR(lock);
  return replay_chain(options, true).map([&](const ReplayedChain& replayed) {
    const Replay& replay = replayed.replay;
    boost::json::object supply;
    for (const Currency& currency : replay.get_registry().currencies) {
      supply[std::string_view(currency.code.data(), currency.code.size())] = std::to_string(currency.supply);
    }
    return CommandOutput{.json = {{"ok", true},
                                  {"finalized_height", replay.get_header().height},
                                  {"resumed_height", replayed.resumed_height},
                                  {"state_root", format_hex(replay.get_header().state_root)},
                                  {"transaction_count", replay.get_transaction_count()},
                                  {"account_count", replay.get_account_count()},
                                  {"supply", supply},
                                  {"signature_shard",
                                   fmt::format("{}/{}", options.signature_shard.index, options.signature_shard.count)},
                                  {"checkpoint", format_pinned_checkpoint(replay.get_checkpoint())},
                                  {"validator_count", replay.get_validator_count()},
                                  {"queried_validator_count", replayed.queried_validator_count},
                                  {"checked_validator_count", replayed.checked_validator_count}}};
  });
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
    return complete_options(options).map(&AuditOptions::genesis_accounts_file);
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
  auto replayed = replay_chain(options, false);
  PROOFLEDGER_RETURN_IF_ERROR(replayed);
  return export_balances(replayed->replay, options.connection.allows_stale_reads, prints_json);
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
