#include "simulation/deployment_benchmark.hpp"

#include <numeric>

#include "bench/traffic_generator.hpp"
#include "simulation/ballot_log.hpp"

namespace proofledger {
namespace {

constexpr uint32_t account_count = 16384;
constexpr Duration window_duration = 10s;
/// A collapsed cluster needs many times the duration of the load.
constexpr Duration receipt_timeout = 1h;

ClusterOptions make_cluster_options(const DeploymentBenchmarkOptions& options) {
  ClusterOptions cluster{.seed = options.seed,
                         .chain = {.producer_count = 16,
                                   .prover_count = 32,
                                   .validator_count = options.validator_count,
                                   .proof_profile = options.proof_profile,
                                   .salt = options.seed},
                         .settings = options.settings,
                         .links = {.latency = {100us, 500us}},
                         .wide_area = options.wide_area,
                         .account_count = account_count,
                         .client_count = 0};
  for (uint32_t index = 0; index < options.validator_count; index += 10) cluster.chain.relay_indexes.push_back(index);
  cluster.chain.proof_profile.transfer_cpu_us *= options.scale;
  scale_transaction_limits(cluster.settings.producer, options.scale);
  cluster.chain.aggregator_count = options.aggregator_count;
  return cluster;
}

LatencySummary summarize_latencies(std::vector<Duration> latencies) {
  if (latencies.empty()) return {};
  std::ranges::sort(latencies);
  return {latencies[latencies.size() / 2], latencies[(latencies.size() - 1) * 99 / 100], latencies.back()};
}

bool is_overlay_node(const SimulatedHost& host) {
  return host.get_id().role == NodeRole::validator || host.get_id().role == NodeRole::aggregator;
}

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

DeploymentBenchmark::DeploymentBenchmark(const DeploymentBenchmarkOptions& options)
    : SimulatedCluster(make_cluster_options(options)),
      options_(options),
      load_(get_simulator(), get_chain(), site_count, {.submission_timeout = receipt_timeout}),
      traffic_totals_(get_simulator().get_hosts().size()),
      validator_traffic_totals_(traffic_totals_) {
  load_.set_sender_distribution([traffic = TrafficGenerator(account_count, 1, options.seed)]() mutable {
    return traffic.draw_transfer().sender;
  });
  for (ClusterMember& member : get_members()) member.host.settings.charges_signatures = is_overlay_node(member.host);
  get_network().add_observer(std::bind_front(&DeploymentBenchmark::record_message, this));
  log_ballots(get_simulator());
  for (const SimulatedHost* host : find_fault(options.fault.name) ? list_victims() : HostList()) {
    if (host->get_id().role == NodeRole::producer) install_behavior(*this, host->get_id().index, options.fault.name);
  }
  wait_until_ready();
  stop_offline_validators();
}

void DeploymentBenchmark::stop_offline_validators() {
  std::multimap<std::pair<bool, uint64_t>, SimulatedHost*> hosts;
  SeededRandom random(options_.seed);
  for (uint32_t index = 0; index < options_.validator_count; ++index) {
    SimulatedHost& host = get_simulator().get_host(make_validator_id(index));
    hosts.emplace(std::pair(host.settings.site != options_.offline_site, random.draw_uint64()), &host);
  }
  for (auto host = hosts.begin(); hosts.size() * 100 > (100UL - options_.offline_percent) * options_.validator_count;
       host = hosts.erase(host)) {
    host->second->crash();
  }
}

HostList DeploymentBenchmark::list_victims() {
  const DeploymentFault& fault = options_.fault;
  if (fault.name.empty()) return {};
  if (fault.scope == FaultScope::producer) return {&get_member(make_producer_id(fault.site)).host};
  HostList hosts;
  for (ClusterMember& member : get_members()) {
    const NodeRole role = member.get_id().role;
    if (fault.scope == FaultScope::site ? role != NodeRole::validator && member.host.settings.site == fault.site
                                        : role == NodeRole::aggregator)
      hosts.push_back(&member.host);
  }
  return hosts;
}

DeploymentBenchmarkReport DeploymentBenchmark::run(const Callback& inject_fault) {
  const Duration load_duration = options_.warm_up_duration + options_.duration;
  const int64_t transaction_count = load_duration * options_.transfers_per_second / options_.scale / 1s;
  for (int64_t index = 0; index < transaction_count; ++index)
    load_.schedule_transfer(load_duration * index / transaction_count);
  const View initial_view = get_view();
  LinkBottleneck bottleneck(get_simulator());
  run_for(options_.warm_up_duration);

  const TimePoint start_time = get_simulator().get_time();
  const StageTotals initial_totals = read_stage_totals();
  std::ranges::fill(traffic_totals_, TrafficTotal());
  std::ranges::fill(validator_traffic_totals_, TrafficTotal());
  run_for(options_.duration / 4);
  get_leader().host.get_logger().info("simulator: the fault begins");
  inject_server_fault(options_.fault.name, list_victims(), *this, bottleneck);
  inject_fault();
  run_for(options_.duration * 3 / 4);
  DeploymentBenchmarkReport report;
  add_stage_times(initial_totals, report);
  add_traffic(report);

  wait_until("every transfer has a receipt", [this] { return load_.is_complete(); }, receipt_timeout);
  add_client_figures(start_time, report);
  report.view_change_count = get_view() - initial_view;
  return report;
}

void DeploymentBenchmark::record_message(const SentMessage& message) {
  const size_t size = message.bytes->size();
  traffic_totals_.at(message.sender.get_index()).sent_size += size;
  traffic_totals_.at(message.receiver.get_index()).received_size += size;
  if (is_overlay_node(message.receiver)) validator_traffic_totals_[message.sender.get_index()].sent_size += size;
  if (is_overlay_node(message.sender)) validator_traffic_totals_[message.receiver.get_index()].received_size += size;
}

DeploymentBenchmark::StageTotals DeploymentBenchmark::read_stage_totals() {
  StageTotals totals;
  for (const ClusterMember& member : get_members()) {
    if (member.get_id().role != NodeRole::producer || !member.host.is_running()) continue;
    for (const auto& [name, histogram] : member.get_status().histograms) {
      if (!name.starts_with("stage_")) continue;
      totals[{member.host.get_index(), name}] = {
          histogram.sum_seconds, std::reduce(histogram.bucket_counts.begin(), histogram.bucket_counts.end())};
    }
  }
  return totals;
}

void DeploymentBenchmark::add_stage_times(const StageTotals& initial_totals, DeploymentBenchmarkReport& report) {
  std::map<std::string, StageTotal> increases;
  for (const auto& [key, total] : read_stage_totals()) {
    const auto initial = initial_totals.find(key);
    // The histograms of a restarted producer began again.
    if (initial == initial_totals.end() || total.sample_count <= initial->second.sample_count) continue;
    StageTotal& increase = increases[key.second];
    increase.seconds += total.seconds - initial->second.seconds;
    increase.sample_count += total.sample_count - initial->second.sample_count;
  }
  for (const auto& [name, increase] : increases) {
    const size_t offset = name.find('_') + 1;
    report.stage_times[name.substr(offset, name.rfind('_') - offset)] =
        std::chrono::round<Duration>(1s * increase.seconds / static_cast<double>(increase.sample_count));
  }
}

void DeploymentBenchmark::add_traffic(DeploymentBenchmarkReport& report) {
  std::map<std::string, std::vector<TrafficTotal>> totals_by_role;
  for (const SimulatedHost* host : get_simulator().get_hosts()) {
    const NodeId id = host->get_id();
    const bool is_relay =
        id.role == NodeRole::validator && !get_chain().membership.validators[id.index].address.empty();
    totals_by_role[is_relay ? "relay" : get_role_name(id.role)].push_back(traffic_totals_[host->get_index()]);
    if (id.role == NodeRole::producer)
      totals_by_role["producer/validators"].push_back(validator_traffic_totals_[host->get_index()]);
  }
  for (const auto& [role_name, totals] : totals_by_role) {
    const auto add_rate = [&](uint64_t size, double NodeTraffic::* rate) {
      RoleTraffic& traffic = report.traffic[role_name];
      const double bits_per_second = static_cast<double>(8 * size) / convert_to_seconds(options_.duration);
      traffic.mean.*rate += bits_per_second / static_cast<double>(totals.size());
      traffic.maximum.*rate = std::max(traffic.maximum.*rate, bits_per_second);
    };
    for (const TrafficTotal& total : totals) {
      add_rate(total.sent_size, &NodeTraffic::sent_bits_per_second);
      add_rate(total.received_size, &NodeTraffic::received_bits_per_second);
    }
  }
}

void DeploymentBenchmark::add_client_figures(TimePoint start_time, DeploymentBenchmarkReport& report) const {
  std::vector<Duration> latencies;
  std::array<std::vector<Duration>, site_count> site_latencies;
  std::map<int64_t, std::vector<Duration>> window_latencies;
  uint64_t receipt_count = 0;
  for (const TimedTransfer& transfer : load_.get_transfers()) {
    const TimePoint receipt_time = transfer.receipt_time.value();
    if (receipt_time >= start_time && receipt_time < start_time + options_.duration) ++receipt_count;
    if (transfer.submit_time < start_time) continue;
    const Duration latency = latencies.emplace_back(receipt_time - transfer.submit_time);
    site_latencies.at(transfer.site).push_back(latency);
    const auto interval_index = static_cast<size_t>((transfer.submit_time - start_time) / 100ms);
    report.latency_maxima.resize(std::max(report.latency_maxima.size(), interval_index + 1));
    Duration& maximum = report.latency_maxima[interval_index].at(transfer.site);
    maximum = std::max(maximum, latency);
    window_latencies[(transfer.submit_time - start_time) / window_duration].push_back(latency);
  }
  report.latency = summarize_latencies(std::move(latencies));
  std::ranges::transform(site_latencies, report.site_latencies.begin(), summarize_latencies);
  for (const auto& [index, window] : window_latencies)
    report.worst_window_p99 = std::max(report.worst_window_p99, summarize_latencies(window).p99);
  report.finalized_per_second =
      static_cast<double>(receipt_count * options_.scale) / convert_to_seconds(options_.duration);

  const ClientStatistics statistics = load_.sum_statistics();
  report.resend_count = statistics.resend_count * options_.scale;
  for (size_t index = 0; index < statistics.refusal_counts.size(); ++index) {
    if (const uint64_t count = statistics.refusal_counts[index]; count != 0)
      report.refusal_counts[get_refusal_name(static_cast<RefusalReason>(index))] = count * options_.scale;
  }
}

}  // namespace proofledger
