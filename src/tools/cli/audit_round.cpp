#include "cli/audit_round.hpp"

#include <random>
#include <thread>

#include "cli/commands.hpp"
#include "cli/url_options.hpp"
#include "deployment/cluster.hpp"
#include "files/directory_lock.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr Duration progress_interval = 2s;
/// A node can enter an epoch before any holder has released the last block of the previous one.
constexpr Duration epoch_timeout = 10s;
constexpr Duration epoch_poll_interval = 200ms;

/// Returns a final height at or above that of every receipt so far. Unlike a status, a proof needs a read quorum.
Result<Height> fetch_current_height(const std::shared_ptr<const ChainContext>& chain, const ClientOptions& options) {
  const auto client = Client::create(chain, options);
  PROOFLEDGER_RETURN_IF_ERROR(client);
  return (options.settings.allows_stale_reads ? (*client)->prove_highest_registry() : (*client)->prove_registry())
      .map([](const RegistryAnswer& answer) { return answer.finality.headers.front().height; });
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

}  // namespace

Result<AuditOptions> complete_audit_options(AuditOptions options) {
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

Result<AuditRound> plan_audit_round(const AuditOptions& given_options, bool is_audit) {
  const auto options = complete_audit_options(given_options);
  PROOFLEDGER_RETURN_IF_ERROR(options);
  const auto chain = load_client_chain(options->connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  auto client_options = load_client_options(options->connection);
  PROOFLEDGER_RETURN_IF_ERROR(client_options);
  std::ranges::copy(options->bootstrap_addresses, std::back_inserter(client_options->bootstrap_addresses));
  // The replay needs the certificates of all epochs. Reaching the checkpoint confirms every header before it.
  const std::optional<PinnedCheckpoint> checkpoint = std::exchange(client_options->settings.checkpoint, std::nullopt);
  // A stale export ends at a state that a holder proves. The validators may be ahead of every reachable block.
  const bool is_stale = options->connection.allows_stale_reads;
  const auto holder_height = is_stale ? 0 : fetch_finalized_height(*chain, *client_options);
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
  if (const Height height_min = options->connection.read_height_min; is_audit && last_height < height_min)
    return make_error("not_ready", "the final height is {}, expected --min-height {}", last_height, height_min);
  if (!is_audit) {
    const Result<Height> current_height = fetch_current_height(*chain, *client_options);
    PROOFLEDGER_RETURN_IF_ERROR(current_height);
    last_height = std::max(last_height, *current_height);
  }
  return AuditRound{*options, is_audit, *chain, *client_options, checkpoint, reports, last_height};
}

Status replay_audit_round(const AuditRound& round, Replay& replay, const std::function<bool()>& is_stopping) {
  const auto& [options, is_audit, chain, client_options, checkpoint, reports, planned_height] = round;
  Height last_height = planned_height;
  const auto source = connect_block_source(chain, client_options);
  PROOFLEDGER_RETURN_IF_ERROR(source);
  PROOFLEDGER_RETURN_IF_ERROR(replay.verify_header_is_final(**source, last_height));
  PROOFLEDGER_RETURN_IF_ERROR(compare_earlier_headers(reports, replay, **source));
  auto report_time = std::chrono::steady_clock::now() + progress_interval;
  const auto on_header = [&](const BlockHeader& header) {
    if (const auto time = std::chrono::steady_clock::now(); time >= report_time) {
      print_progress(fmt::format("replayed {} of {} blocks, {} transactions", header.height, last_height,
                                 replay.get_transaction_count()));
      report_time = time + progress_interval;
    }
    return reports.compare_header(header);
  };
  const auto run_replay = [&]() -> Status {
    PROOFLEDGER_RETURN_IF_ERROR(replay.run(**source, {.last_height = last_height,
                                                      .verifies_signatures = is_audit,
                                                      .on_header = on_header,
                                                      .signature_shard = options.signature_shard,
                                                      .is_stopping = is_stopping}));
    if (replay.get_header().height >= last_height) return {};
    return make_error("cancelled", "the audit was stopped at height {} of {}", replay.get_header().height, last_height);
  };
  PROOFLEDGER_RETURN_IF_ERROR(run_replay());
  const auto epoch_deadline = std::chrono::steady_clock::now() + epoch_timeout;
  while (replay.get_checkpoint().epoch < reports.highest_epoch) {
    if (std::chrono::steady_clock::now() >= epoch_deadline) {
      return make_error("validator_disagrees",
                        "the node at {} has stored epoch {}, but the {} final blocks lead to epoch {}",
                        reports.highest_epoch_url, reports.highest_epoch, last_height, replay.get_checkpoint().epoch);
    }
    std::this_thread::sleep_for(epoch_poll_interval);
    last_height = std::max(last_height, fetch_finalized_height(chain, client_options).value_or(0));
    PROOFLEDGER_RETURN_IF_ERROR(run_replay());
  }
  if (checkpoint && !replay.has_passed(*checkpoint)) {
    return make_error("checkpoint_mismatch", "the {} final blocks do not lead to the checkpoint {}", last_height,
                      format_pinned_checkpoint(*checkpoint));
  }
  return replay.verify_supply();
}

}  // namespace proofledger
