#pragma once

// Measures the reference deployment in virtual time, from submission to the verified receipt: 16 producers and 32
// provers in four sites, validators on home links, and the shipped client in each site.

#include "simulation/client_load.hpp"
#include "simulation/server_faults.hpp"

namespace proofledger {

enum class FaultScope : uint8_t { producer, site, aggregators };

struct DeploymentFault {
  /// One of list_server_fault_names(), a behavior of producers, or empty for no fault.
  std::string name;
  FaultScope scope = FaultScope::site;
  /// The site whose first producer or whose servers fail. The first leader is the first producer of site 0.
  uint32_t site = 0;
};

/// Rates and counts of transfers are those of the full-size deployment.
struct DeploymentBenchmarkOptions {
  uint64_t seed = 1;
  WideAreaSettings wide_area{.site_profile = SiteProfile::regional, .has_home_links = true};
  /// Every tenth is a relay.
  uint32_t validator_count = 400;
  uint32_t aggregator_count = 8;
  /// The share of the validators that stops before the load: random ones, and those of `offline_site` first.
  uint32_t offline_percent = 0;
  std::optional<uint32_t> offline_site;
  /// One simulated transaction stands for this many transfers, and costs a prover as much as they do.
  uint32_t scale = 32;
  uint32_t transfers_per_second = 150'000;
  /// With 0, the measured interval is a step from idle.
  Duration warm_up_duration = 3s;
  /// The measured interval.
  Duration duration = 20s;
  ProofProfile proof_profile = find_proof_profile("reference").value();
  NodeSettings settings{.prover = {.thread_count = 8}};
  /// It begins after a quarter of the measured interval.
  DeploymentFault fault;
};

struct LatencySummary {
  Duration p50{};
  Duration p99{};
  Duration maximum{};
};

/// Of one node, in the measured interval. Rates count the simulated messages, without TLS and packet headers.
struct NodeTraffic {
  double sent_bits_per_second = 0;
  double received_bits_per_second = 0;
};

struct RoleTraffic {
  NodeTraffic mean;
  NodeTraffic maximum;
};

struct DeploymentBenchmarkReport {
  /// Of the transfers that were submitted in the measured interval.
  LatencySummary latency;
  /// By the client's site.
  std::array<LatencySummary, site_count> site_latencies;
  /// The highest p99 among consecutive windows of 10 s of submissions.
  Duration worst_window_p99{};
  /// By the 100 ms of the measured interval in which transfers were submitted, and by the client's site.
  std::vector<std::array<Duration, site_count>> latency_maxima;
  /// Receipts in the measured interval.
  double finalized_per_second = 0;
  /// These three cover the whole run. Refusals are by their reason's name.
  std::map<std::string, uint64_t> refusal_counts;
  uint64_t resend_count = 0;
  uint64_t view_change_count = 0;
  /// The mean of each stage histogram of the producers in the measured interval, by the stage's name.
  std::map<std::string, Duration> stage_times;
  /// By role, with relays apart from the other validators. "producer/validators" is a producer's traffic with
  /// validators and aggregators, which does not depend on the scale.
  std::map<std::string, RoleTraffic> traffic;
};

class DeploymentBenchmark : public SimulatedCluster {
 public:
  /// Returns when every node is ready.
  explicit DeploymentBenchmark(const DeploymentBenchmarkOptions& options);

  /// Runs the load once, and calls `inject_fault` when the fault of the options begins. Throws CheckFailure unless
  /// every transfer gets its receipt.
  DeploymentBenchmarkReport run(const Callback& inject_fault = [] {});

 private:
  struct StageTotal {
    double seconds = 0;
    uint64_t sample_count = 0;
  };
  /// By the host's index and the histogram's name.
  using StageTotals = std::map<std::pair<size_t, std::string>, StageTotal>;
  struct TrafficTotal {
    uint64_t sent_size = 0;
    uint64_t received_size = 0;
  };

  HostList list_victims();
  void stop_offline_validators();
  void record_message(const SentMessage& message);
  StageTotals read_stage_totals();
  void add_stage_times(const StageTotals& initial_totals, DeploymentBenchmarkReport& report);
  void add_traffic(DeploymentBenchmarkReport& report);
  void add_client_figures(TimePoint start_time, DeploymentBenchmarkReport& report) const;

  DeploymentBenchmarkOptions options_;
  ClientLoad load_;
  /// By the host's index: with all peers, and with validators and aggregators.
  std::vector<TrafficTotal> traffic_totals_;
  std::vector<TrafficTotal> validator_traffic_totals_;
};

}  // namespace proofledger
