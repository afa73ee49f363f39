#pragma once

#include "simulation/client_load.hpp"
#include "simulation/link_bottleneck.hpp"
#include "simulation/simulated_cluster.hpp"

namespace proofledger {

struct LoadScale {
  uint32_t transfers_per_second = 400;
  /// As at peak, a block needs the provers of most producers.
  uint32_t transfer_cpu_us = 12000;
  uint32_t prover_thread_count = 1;
  void (*modify_options)(ClusterOptions&) = nullptr;
  /// Is added to the seed.
  uint64_t seed_offset = 0;
  SiteProfile site_profile = SiteProfile::regional;
  /// Is added to the default of the clients.
  Duration added_submission_timeout{};
};

/// As at peak, the provers are two-thirds busy, and a client's budget for hedges covers few of its transfers.
inline constexpr LoadScale peak_scale{.transfers_per_second = 4700, .transfer_cpu_us = 8000, .prover_thread_count = 4};

/// The shape of the reference deployment at a fraction of its peak load: 16 producers in four failure domains, and
/// validators behind relays on home links. The environment variable PROOFLEDGER_SIMULATOR_SEED selects the seed.
class ReferenceCluster : public SimulatedCluster {
 public:
  static constexpr uint32_t failure_domain_count = 4;

  /// `faulty_indexes` are the producers that have the behavior `fault_name` after trigger_fault().
  explicit ReferenceCluster(std::string_view fault_name = {}, const std::vector<uint32_t>& faulty_indexes = {},
                            const LoadScale& scale = {});

  /// Runs the load for two seconds, then calls `inject_fault`, and waits for the receipts of `duration` more of it.
  void run_load(const Callback& inject_fault, Duration duration);
  const ClientLoad& get_load() const { return load_; }
  ClientLoad& get_load() { return load_; }
  /// Requires a running load.
  LinkBottleneck& get_bottleneck() { return bottleneck_.value(); }

  static void trigger_fault(SimulatedHost& host);
  /// Pauses `host` for `pause_duration` of every `period`.
  void throttle_host(SimulatedHost& host, Duration pause_duration, Duration period);
  /// Adds `delay` in each direction to all links of `host`.
  void add_latency(const SimulatedHost& host, Duration delay);
  /// Partitions `side` from each other member at a random time within `duration`. Clients still reach it.
  void partition_gradually(const HostList& side, Duration duration);

 private:
  void set_latencies(SiteProfile site_profile);

  uint32_t transfers_per_second_;
  ClientLoad load_;
  std::optional<LinkBottleneck> bottleneck_;
};

}  // namespace proofledger
