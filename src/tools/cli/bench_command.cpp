#include <algorithm>
#include <iostream>
#include <ranges>

#include "base/parallel.hpp"
#include "bench/load_run.hpp"
#include "bench/read_load.hpp"
#include "bench/report_json.hpp"
#include "bench/trace_replay.hpp"
#include "cli/bench_report_file.hpp"
#include "cli/commands.hpp"
#include "cli/connection_options.hpp"
#include "cli/integer_option.hpp"
#include "cli/result_file.hpp"
#include "cli/shard_option.hpp"
#include "crypto/instruction_set.hpp"
#include "deployment/cluster.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

/// At most half of what one thread signs, including the derivation of half of the keys.
uint64_t get_transfers_per_second_per_signer() {
  if (get_instruction_set() == InstructionSet::avx512_ifma) return 100'000;
  return get_instruction_set() == InstructionSet::avx2 ? 50'000 : 20'000;
}
/// Less than half of what saturates the protocol thread of a client.
constexpr uint64_t transfers_per_second_per_client = 100'000;
/// In the year 2096, which the system clock can represent.
constexpr uint64_t start_time_ms_max = 4'000'000'000'000;

struct BenchOptions {
  ConnectionOptions connection;
  uint64_t rate = 0;
  uint64_t second_count = 0;
  std::optional<uint64_t> seed;
  Shard shard;
  uint64_t nonce_window_size = 1;
  uint64_t burst_interval_ms = 0;
  Surge surge;
  uint32_t exchange_interval = 0;
  std::string protocol = "binary";
  ConnectionLoadOptions connections;
  ReadLoadOptions reads;
  std::string read_kind = "balance";
  std::vector<std::string> http_nodes;
  std::string key_form = "none";
  std::optional<uint64_t> start_time_ms;
  std::optional<uint32_t> failure_domain;
  std::filesystem::path report_file;
  /// The reports that `bench merge` reads.
  std::vector<std::filesystem::path> shard_files;
  std::filesystem::path trace_file;
  std::filesystem::path outcomes_file;
  std::optional<uint32_t> wallet_count;
  std::optional<unsigned> signer_thread_count;
  std::optional<uint32_t> timeout_seconds;
  /// Above the producers' default unproven_transfers_max, so that they apply backpressure before the generator does.
  size_t in_flight_count_max = 6'000'000;

  uint64_t get_shard_rate() const { return (rate + surge.rate) / shard.count; }
};

void print_progress(const BenchProgress& progress) {
  const LatencyHistogram& recent = progress.recent_latencies;
  std::cerr << fmt::format(
      "{:4} s  sent {:10}  final {:10}  last second: {:7} receipts, p50 {:6.0f} ms, p99 {:6.0f} ms\n",
      progress.elapsed / 1s, progress.sent_count, progress.finalized_count, recent.finite_count,
      convert_to_ms(*recent.get_quantile(0.5)), convert_to_ms(*recent.get_quantile(0.99)));
}

/// Adds the clients' statistics to `report`, and the chain's proof profile to `parameters`.
Result<CommandOutput> complete_report(BenchReport report, boost::json::object parameters, const BenchOptions& options,
                                      const BenchContext& context) {
  ClientStatistics statistics;
  for (const auto& client : context.clients) statistics.merge_from(client->get_statistics());
  for (size_t index = 0; index < statistics.refusal_counts.size(); ++index) {
    const uint64_t count = statistics.refusal_counts[index];
    if (count != 0) report.record.refusal_counts[get_refusal_name(static_cast<RefusalReason>(index))] = count;
  }
  report.record.resend_count = statistics.resend_count;
  report.record.invalid_response_count = statistics.invalid_response_count;
  parameters["proof_profile"] = context.get_first_client().get_chain().genesis.proof_profile.name;
  return publish_report(report, parameters, options.report_file);
}

/// Returns null without --read-rate. The reads start with the first progress report that has a transfer.
Result<std::shared_ptr<ReadLoad>> attach_reads(const BenchOptions& options, const LoadOptions& load,
                                               BenchContext& context) {
  if (options.reads.rate == 0) return nullptr;
  ReadLoadOptions read_options = options.reads;
  read_options.kind =
      static_cast<ReadKind>(std::ranges::find(read_kind_names, options.read_kind) - read_kind_names.begin());
  auto opened = ReadLoad::open(context.get_first_client().get_chain(), context.http_targets, read_options,
                               context.wallet_count, load.seed);
  PROOFLEDGER_RETURN_IF_ERROR(opened);
  std::shared_ptr<ReadLoad> reads = std::move(*opened);
  context.on_progress = [reads, duration = Duration(load.second_count * 1s)](const BenchProgress& progress) {
    if (progress.sent_count > 0) reads->start_reads(std::max<Duration>(duration - (progress.elapsed / 1s * 1s), 1s));
    print_progress(progress);
  };
  return reads;
}

Result<CommandOutput> run_generated_load(const BenchOptions& options, BenchContext context) {
  // 53 bits, so that every JSON parser reads the reported seed exactly.
  LoadOptions load{.rate = options.rate,
                   .second_count = options.second_count,
                   .seed = options.seed.value_or(get_native_random_source().draw_uint64() >> 11),
                   .shard = options.shard,
                   .nonce_window_size = options.nonce_window_size,
                   .burst_interval_ms = options.burst_interval_ms,
                   .surge = options.surge,
                   .exchange_interval = options.exchange_interval};
  load.key_form = static_cast<KeyForm>(std::ranges::find(key_form_names, options.key_form) - key_form_names.begin());
  if (options.start_time_ms) load.start_time.emplace(std::chrono::milliseconds(*options.start_time_ms));
  std::cerr << fmt::format("sending {} transfers/s for {} s among {} wallets, seed {}, shard {}/{}\n", load.rate,
                           load.second_count, context.wallet_count, load.seed, load.shard.index, load.shard.count);
  if (options.connections.connection_count > 0) {
    auto connections = ConnectionLoad::open(context.get_first_client().get_chain(), context.http_targets,
                                            options.connections, context.wallet_count, load.seed);
    PROOFLEDGER_RETURN_IF_ERROR(connections);
    context.connections = std::move(*connections);
  }
  const auto reads = attach_reads(options, load, context);
  PROOFLEDGER_RETURN_IF_ERROR(reads);
  if (options.protocol != "http") context.http_targets = {};
  auto report = run_load(context, load);
  PROOFLEDGER_RETURN_IF_ERROR(report);
  auto output =
      complete_report(std::move(*report),
                      {{"seed", load.seed},
                       {"rate", load.rate},
                       {"protocol", options.protocol},
                       {"seconds", load.second_count},
                       {"traffic",
                        {{"nonce_window", load.nonce_window_size},
                         {"idempotency_keys", options.key_form},
                         {"burst_ms", load.burst_interval_ms},
                         {"exchange_every", load.exchange_interval},
                         {"surge_rate", load.surge.rate},
                         {"surge_start", load.surge.start_second},
                         {"surge_transfers", load.count_surge_transfers()},
                         {"bulk", load.surge.is_bulk}}},
                       {"wallet_count", context.wallet_count},
                       {"start_at_ms", options.start_time_ms ? boost::json::value(*options.start_time_ms) : nullptr},
                       {"shard_index", load.shard.index},
                       {"shard_count", load.shard.count}},
                      options, context);
  if (output && *reads) {
    (*reads)->start_reads(1s);
    ReadLoadResult result = (*reads)->finish_reads();
    output->is_success &= result.is_complete;
    output->json["reads"] = std::move(result.report);
  }
  if (output && context.connections) {
    output->is_success &= context.connections->wait_for_completion(context.stall_timeout);
    output->json["connections"] = context.connections->format_report();
  }
  return output;
}

Result<CommandOutput> run_trace(const BenchOptions& options, const BenchContext& context) {
  const auto rows = read_trace_file(options.trace_file, context.wallet_count);
  PROOFLEDGER_RETURN_IF_ERROR(rows);
  const bool writes_outcomes = !options.outcomes_file.empty();
  if (writes_outcomes) PROOFLEDGER_RETURN_IF_ERROR(check_result_file(options.outcomes_file));
  if (std::error_code error; std::filesystem::equivalent(options.trace_file, options.outcomes_file, error)) {
    return make_error(usage_error_code, "--outcomes would overwrite the trace {}", options.trace_file.string());
  }
  std::cerr << fmt::format("signing and replaying {} rows\n", rows->size());
  const Result<TraceResult> result = replay_trace(context, *rows);
  PROOFLEDGER_RETURN_IF_ERROR(result);
  if (writes_outcomes) {
    PROOFLEDGER_RETURN_IF_ERROR(write_result_file(options.outcomes_file, format_trace_outcomes(result->outcomes)));
  }
  return complete_report(result->report, {{"row_count", rows->size()}}, options, context);
}

unsigned choose_signer_thread_count(const BenchOptions& options) {
  const uint64_t core_count = get_core_count();
  const uint64_t needed_count =
      options.rate == 0 ? core_count : options.get_shard_rate() / get_transfers_per_second_per_signer() + 1;
  return options.signer_thread_count.value_or(std::min(needed_count, core_count));
}

Result<SiteProfile> load_site_profile(const ConnectionOptions& connection) {
  // A directory with only the genesis and the keys describes no emulation.
  const ClusterLayout layout{connection.cluster_directory};
  if (connection.cluster_directory.empty() || !std::filesystem::exists(layout.get_description_file()))
    return SiteProfile::none;
  return load_cluster(connection.cluster_directory).map([](const Cluster& cluster) { return cluster.site_profile; });
}

/// Returns the failure domains over which the clients are spread. They prefer none unless the domains are distant.
std::vector<std::optional<uint32_t>> list_client_domains(const BenchOptions& options, SiteProfile site_profile,
                                                         const Membership& membership) {
  if (options.failure_domain || site_profile == SiteProfile::none) return {options.failure_domain};
  std::map<uint32_t, uint32_t> domains_by_site;
  for (const ProducerMember& producer : membership.producers)
    domains_by_site.emplace(get_failure_domain_site(producer.failure_domain), producer.failure_domain);
  const auto domains = std::views::values(domains_by_site);
  return {domains.begin(), domains.end()};
}

Result<std::vector<std::shared_ptr<Client>>> create_clients(const BenchOptions& options,
                                                            const std::shared_ptr<const ChainContext>& chain) {
  auto client_options = load_client_options(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(client_options);
  const auto site_profile = load_site_profile(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(site_profile);
  client_options->site_profile = *site_profile;
  const auto domains = list_client_domains(options, *site_profile, chain->membership);
  std::vector<std::shared_ptr<Client>> clients(
      (options.get_shard_rate() / domains.size() / transfers_per_second_per_client + 1) * domains.size());
  ClientSettings& settings = client_options->settings;
  settings.in_flight_count_max = std::max(options.in_flight_count_max / clients.size(), submit_transaction_count_max);
  settings.submission_timeout = 24h * 365;
  for (size_t index = 0; index < clients.size(); ++index) {
    settings.preferred_failure_domain = domains[index % domains.size()];
    auto created = Client::create(chain, *client_options);
    PROOFLEDGER_RETURN_IF_ERROR(created);
    clients[index] = std::move(*created);
  }
  return clients;
}

/// Selects plain HTTP only for a development cluster, which has no token.
Result<HttpCredentials> load_http_credentials(const ConnectionOptions& connection, const ClusterLayout& layout) {
  const auto client_options = load_client_options(connection);
  PROOFLEDGER_RETURN_IF_ERROR(client_options);
  const std::string& token = client_options->settings.token;
  if (token.empty()) return HttpCredentials{};
  return read_text_file(layout.get_ca_certificate_file())
      .and_then(create_https_client_context)
      .map([&](HttpsContext context) { return HttpCredentials{std::move(context), token}; });
}

/// Returns no URLs if nothing uses HTTP.
Result<HttpTargets> find_http_targets(const BenchOptions& options) {
  const bool uses_http = options.protocol == "http" || options.reads.rate > 0;
  if ((options.protocol != "http" && options.connections.connection_count > 0) ||
      (!uses_http && !options.http_nodes.empty())) {
    return make_error(usage_error_code, "--connections and --http-nodes need --protocol http");
  }
  if (!uses_http) return HttpTargets{};
  const std::string_view option_name = options.protocol == "http" ? "--protocol http" : "--read-rate";
  if (options.connection.cluster_directory.empty())
    return make_error(usage_error_code, "{} needs --cluster", option_name);
  const auto cluster = load_cluster(options.connection.cluster_directory);
  PROOFLEDGER_RETURN_IF_ERROR(cluster);
  const auto credentials = load_http_credentials(options.connection, cluster->layout);
  PROOFLEDGER_RETURN_IF_ERROR(credentials);
  HttpTargets targets{.credentials = *credentials};
  for (const NodePlan& node : cluster->nodes) {
    const std::vector<std::string>& names =
        options.http_nodes.empty() ? options.connection.replicas : options.http_nodes;
    const bool is_selected =
        names.empty() ? node.id.role == NodeRole::producer : std::ranges::count(names, format_node_id(node.id)) > 0;
    if (!is_selected || !cluster->is_http_reachable(node.host)) continue;
    if (options.failure_domain && node.failure_domain != *options.failure_domain) continue;
    targets.urls.push_back(node.get_url());
    if (credentials->https_context) targets.urls.back().replace(0, std::string_view("http").size(), "https");
  }
  if (targets.urls.size() < options.http_nodes.size()) {
    return make_error(usage_error_code, "--http-nodes has {} names, but only {} are reachable nodes of the cluster",
                      options.http_nodes.size(), targets.urls.size());
  }
  if (targets.urls.empty()) {
    return make_error(usage_error_code, "{} needs a producer on this host, or on a host with public_http", option_name);
  }
  PROOFLEDGER_RETURN_IF_ERROR(remove_unusable_targets(targets));
  std::cerr << fmt::format("{} {}\n", options.protocol == "http" ? "submitting to" : "reading from",
                           fmt::join(targets.urls, ", "));
  return targets;
}

Result<CommandOutput> run_bench(const BenchOptions& options) {
  if (options.rate == 0 && options.trace_file.empty()) {
    return make_error(usage_error_code, "either --rate with --seconds, or --trace, is required");
  }
  if (options.surge.rate > 0 && options.surge.start_second >= options.second_count) {
    return make_error(usage_error_code, "--surge-start is {}, expected less than --seconds {}",
                      options.surge.start_second, options.second_count);
  }
  const auto chain = load_client_chain(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const Result<KeySeed> wallet_seed = resolve_wallet_seed_file(options.connection).and_then(read_key_file);
  PROOFLEDGER_RETURN_IF_ERROR(wallet_seed);
  const Genesis& genesis = (*chain)->genesis;
  if (options.wallet_count > genesis.account_count) {
    return make_error(usage_error_code, "--wallets is {}, but the genesis has {} accounts", *options.wallet_count,
                      genesis.account_count);
  }
  if (options.failure_domain && std::ranges::none_of(genesis.membership.producers, [&](const auto& producer) {
        return producer.failure_domain == options.failure_domain;
      })) {
    return make_error(usage_error_code, "--failure-domain is {}, which has no producer", *options.failure_domain);
  }
  if (!options.report_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_result_file(options.report_file));

  const auto http_targets = find_http_targets(options);
  PROOFLEDGER_RETURN_IF_ERROR(http_targets);
  const auto clients = create_clients(options, *chain);
  PROOFLEDGER_RETURN_IF_ERROR(clients);
  const BenchContext context{.clients = *clients,
                             .wallet_seed = *wallet_seed,
                             .wallet_count = options.wallet_count.value_or(genesis.account_count),
                             .signer_thread_count = choose_signer_thread_count(options),
                             .stall_timeout = options.timeout_seconds ? *options.timeout_seconds * 1s
                                                                      : choose_receipt_timeout(genesis.proof_profile),
                             .on_progress = print_progress,
                             .http_targets = *http_targets};
  return options.rate == 0 ? run_trace(options, context) : run_generated_load(options, context);
}

template <typename Value>
CLI::Option* add_integer_option(CLI::App& command, const std::string& name, Value& value, uint64_t minimum,
                                uint64_t maximum, const std::string& description) {
  return command.add_option(name, value, description)->transform(make_decimal_range(minimum, maximum))->type_name("N");
}

void add_load_options(CLI::App& command, BenchOptions& options, CLI::Option* rate) {
  rate->needs(
      add_integer_option(command, "--seconds", options.second_count, 1, 86400, "Length of the load")->needs(rate));
  CLI::Option* seed =
      add_integer_option(command, "--seed", options.seed, 0, UINT64_MAX, "Seed of the traffic (default: random)")
          ->needs(rate);
  CLI::Option* start_time =
      add_integer_option(command, "--start-at", options.start_time_ms, 0, start_time_ms_max,
                         "Unix time of the first transfer, in milliseconds (default: as soon as possible)")
          ->needs(rate);
  command.add_option("--protocol", options.protocol, "How to submit (default: binary)")
      ->check(CLI::IsMember({"binary", "http"}))
      ->needs(rate);
  add_shard_option(command, "--shard", options.shard, "Send share I of a load that N processes send together")
      ->needs(seed, start_time);
}

void add_http_options(CLI::App& command, BenchOptions& options) {
  command
      .add_option("--http-nodes", options.http_nodes,
                  "Comma-separated nodes for --protocol http and --read-rate (default: all producers)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("NAMES");
  CLI::Option* connections =
      add_integer_option(command, "--connections", options.connections.connection_count, 1, 1'000'000,
                         "With --protocol http, send one transfer for each request over this many connections");
  add_integer_option(command, "--subscriptions", options.connections.subscription_count, 0, 1'000'000,
                     "Subscribe to the outcomes of this many recipients, each on another connection")
      ->needs(connections);
  add_integer_option(command, "--reconnect-at", options.connections.reconnect_second, 0, 86400,
                     "Second in which all connections close and open again")
      ->needs(connections);
}

void add_read_options(CLI::App& command, BenchOptions& options, CLI::Option* rate) {
  CLI::Option* read_rate = add_integer_option(command, "--read-rate", options.reads.rate, 1, 1'000'000,
                                              "Verified HTTP reads per second beside the transfers")
                               ->needs(rate);
  command.add_option("--read-kind", options.read_kind, "What to read (default: balance)")
      ->check(CLI::IsMember(read_kind_names))
      ->needs(read_rate);
  command
      .add_flag("--omit-known-finality", options.reads.omits_known_finality,
                "Read balances without the certificate of a height that is verified already")
      ->needs(read_rate);
}

void add_traffic_options(CLI::App& command, BenchOptions& options, CLI::Option* rate) {
  command
      .add_option("--idempotency-keys", options.key_form,
                  "Which transfers have keys: none (default), the hot wallet's, or all in this form")
      ->check(CLI::IsMember(key_form_names))
      ->needs(rate);
  add_integer_option(command, "--nonce-window", options.nonce_window_size, 1, 1 << 24,
                     "Shuffle the hot wallet's nonces within windows of this size")
      ->needs(rate);
  add_integer_option(command, "--burst-ms", options.burst_interval_ms, 1, 10'000,
                     "Send the hot wallet's transfers in bursts this many milliseconds apart")
      ->needs(rate);
  add_integer_option(command, "--exchange-every", options.exchange_interval, 1, 1000,
                     "Make one in N transactions an atomic transfer of three legs through wallet 1")
      ->needs(rate);
  CLI::Option* surge = add_integer_option(command, "--surge-rate", options.surge.rate, 1, 5'000'000,
                                          "Additional transfers per second during a surge")
                           ->needs(rate);
  add_integer_option(command, "--surge-start", options.surge.start_second, 0, 86400,
                     "Second in which the surge starts (default: 0)")
      ->needs(surge);
  add_integer_option(command, "--surge-seconds", options.surge.second_count, 1, 86400,
                     "Length of the surge (default: until the end)")
      ->needs(surge);
  command.add_flag("--bulk", options.surge.is_bulk, "Send the whole surge from one wallet")->needs(surge);
}

void add_report_option(CLI::App& command, BenchOptions& options) {
  command.add_option("--report", options.report_file, "Also write the report, with its timeline and histograms")
      ->type_name("FILE");
}

}  // namespace

void add_bench_command(CommandLine& command_line) {
  const auto options = std::make_shared<BenchOptions>();
  CLI::App& command =
      command_line.add_command(command_line.get_root(), "bench", "Measure an open-loop load, or replay a trace",
                               [options] { return run_bench(*options); });
  add_connection_options(command, options->connection);
  add_replicas_option(command, options->connection);
  add_wallet_seed_option(command, options->connection);
  CLI::Option* rate = add_integer_option(command, "--rate", options->rate, 1, 5'000'000, "Transfers per second");
  add_load_options(command, *options, rate);
  add_http_options(command, *options);
  add_read_options(command, *options, rate);
  add_traffic_options(command, *options, rate);
  CLI::Option* trace =
      command.add_option("--trace", options->trace_file, "Trace to replay")->type_name("CSV")->excludes(rate);
  command.add_option("--outcomes", options->outcomes_file, "Write the trace's outcomes in ledger order")
      ->type_name("CSV")
      ->needs(trace);
  add_integer_option(command, "--wallets", options->wallet_count, 2, UINT32_MAX,
                     "Use the wallets 0 to N - 1 (default: all of the genesis)");
  add_integer_option(command, "--signer-threads", options->signer_thread_count, 1, 1024,
                     "Threads that sign (default: one for each 20,000 transfers/s)");
  add_integer_option(command, "--in-flight-max", options->in_flight_count_max, submit_transaction_count_max, UINT32_MAX,
                     "Most transfers that await a receipt (default: 6,000,000)");
  add_integer_option(command, "--timeout", options->timeout_seconds, 1, 86400,
                     "Give up after this many seconds without any result (default: 60, more with slow proofs)");
  add_integer_option(command, "--failure-domain", options->failure_domain, 0, INT32_MAX,
                     "Prefer the producers of this failure domain");
  add_report_option(command, *options);

  CLI::App& merge = command_line.add_command(command, "merge", "Merge the report files of a load's shards", [options] {
    return merge_report_files(options->shard_files, options->report_file);
  });
  merge.add_option("FILES", options->shard_files, "The report file of each shard")->required();
  add_report_option(merge, *options);
}

}  // namespace proofledger
