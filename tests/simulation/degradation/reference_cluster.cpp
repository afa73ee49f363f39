#include "simulation/degradation/reference_cluster.hpp"

#include "simulation/ballot_log.hpp"
#include "simulation/server_faults.hpp"

namespace proofledger {
namespace {

/// Above the 40 to 120 ms of home links, so that a vote round takes about 230 ms, as with 4,000 validators.
constexpr DurationRange home_round_trip{90ms, 120ms};

ClusterOptions make_options(const LoadScale& scale) {
  const char* seed = std::getenv("PROOFLEDGER_SIMULATOR_SEED");  // NOLINT(concurrency-mt-unsafe): never modified.
  ClusterOptions options{.seed = (seed != nullptr ? std::stoull(seed) : 1) + scale.seed_offset,
                         .chain = {.producer_count = 16,
                                   .prover_count = 16,
                                   .validator_count = 24,
                                   .relay_indexes = {0, 1, 2, 3},
                                   .proof_profile = find_proof_profile("reference").value()},
                         .client_count = 0};
  options.chain.proof_profile.transfer_cpu_us = scale.transfer_cpu_us;
  options.settings.prover.thread_count = scale.prover_thread_count;
  // Of thousands of validators, too few for a quorum have direct links.
  if (scale.modify_options != nullptr) scale.modify_options(options);
  return options;
}

}  // namespace

ReferenceCluster::ReferenceCluster(std::string_view fault_name, const std::vector<uint32_t>& faulty_indexes,
                                   const LoadScale& scale)
    : SimulatedCluster(make_options(scale)),
      transfers_per_second_(scale.transfers_per_second),
      load_(get_simulator(), get_chain(), failure_domain_count,
            {.submission_timeout = ClientSettings().submission_timeout + scale.added_submission_timeout}) {
  set_latencies(scale.site_profile);
  log_ballots(get_simulator());
  for (const uint32_t index : fault_name.empty() ? std::vector<uint32_t>() : faulty_indexes)
    install_behavior(*this, index, fault_name);
  wait_until_ready();
}

void ReferenceCluster::set_latencies(SiteProfile site_profile) {
  const HostList hosts = get_simulator().get_hosts();
  std::vector<Duration> home_round_trips;
  for (const SimulatedHost* host : hosts) {
    const bool is_validator = host->get_id().role == NodeRole::validator;
    home_round_trips.push_back(is_validator ? get_simulator().get_random().draw_duration(home_round_trip) : 0ms);
  }
  for (size_t first = 0; first < hosts.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      Duration round_trip = home_round_trips[first] + home_round_trips[second];
      if (home_round_trips[first] > 0ms && home_round_trips[second] > 0ms) round_trip /= 2;
      // home_round_trip covers the distance between regional sites.
      if (round_trip == 0ms || site_profile == SiteProfile::global)
        round_trip += get_site_round_trip(site_profile, hosts[first]->settings.site, hosts[second]->settings.site);
      round_trip = std::max<Duration>(round_trip, 1ms);
      get_network().set_link_settings(*hosts[first], *hosts[second],
                                      {.latency = {round_trip / 2, round_trip / 2 + 1ms}});
    }
  }
}

void ReferenceCluster::run_load(const Callback& inject_fault, Duration duration) {
  constexpr Duration warm_up_duration = 2s;
  bottleneck_.emplace(get_simulator());
  load_.schedule_transfers(transfers_per_second_, warm_up_duration + duration);
  run_for(warm_up_duration);
  get_leader().host.get_logger().info("simulator: the fault begins");
  inject_fault();
  run_for(duration);
  wait_until("every transfer has a receipt", [this] { return load_.is_complete(); });
}

void ReferenceCluster::trigger_fault(SimulatedHost& host) {
  trigger_behavior(host);
}

void ReferenceCluster::throttle_host(SimulatedHost& host, Duration pause_duration, Duration period) {
  pause_periodically(get_simulator(), host, pause_duration, period);
}

void ReferenceCluster::partition_gradually(const HostList& side, Duration duration) {
  for (ClusterMember& member : get_members()) {
    if (std::ranges::count(side, &member.host) != 0) continue;
    get_simulator().schedule(get_simulator().get_random().draw_duration({0ms, duration}),
                             [this, side, &member] { get_network().partition(side, {&member.host}); });
  }
}

void ReferenceCluster::add_latency(const SimulatedHost& host, Duration delay) {
  for (const SimulatedHost* peer : get_simulator().get_hosts()) {
    const DurationRange latency = get_network().get_link_settings(host, *peer).latency;
    get_network().set_link_settings(host, *peer, {.latency = {latency.minimum + delay, latency.maximum + delay}});
  }
}

}  // namespace proofledger
