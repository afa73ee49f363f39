#pragma once

// Measures the proving pipeline of the reference deployment in virtual time: 16 producers in four failure domains
// 20 ms apart, 32 provers, and four validators.

#include <cstdint>
#include <map>
#include <string>

#include "producer/settings.hpp"
#include "simulation/shared_hosts.hpp"

namespace proofledger {

enum class ProvingFault : uint8_t {
  none,
  slow_prover,
  paused_prover,
  slow_and_paused_provers,
  killed_leader,
  /// It is killed, and starts again a second later with an empty disk.
  erased_leader,
  paused_lessee,
  /// It stays responsive, but ignores its leases.
  idle_lessee,
  /// Each job on its worker threads takes 5 to 15 ms.
  slow_lessee,
  /// Its links to provers carry under half of the witnesses of an equal share.
  slow_link,
  /// The producers and provers of a failure domain without the leader.
  isolated_domain,
  /// Each prover thread gets a third of a core.
  contended_provers,
};

/// All counts and rates are those of the full-size deployment.
struct ProvingBenchmarkOptions {
  uint64_t seed = 1;
  /// One simulated transaction stands for this many transfers, and costs a prover as much as they do.
  uint32_t scale = 8;
  uint32_t transfers_per_second = 150'000;
  uint32_t prover_count = 32;
  uint32_t prover_thread_count = 8;
  Duration warm_up_duration = 500ms;
  /// The resolution of latencies. Clients send at every fifth sample.
  Duration sample_interval = 1ms;
  /// The measured interval.
  Duration duration = 2s;
  /// A slow prover is slow from the start. Other faults begin after a quarter of `duration`.
  ProvingFault fault = ProvingFault::none;
  std::string profile_name = "reference";
  /// Replaces the profile's cost of a transfer, unless it is 0.
  uint32_t transfer_cpu_us = 0;
  /// Mean one-way latency of a validator's links. 100 ms gives about the vote round of 4,000 home validators.
  Duration validator_latency = 40ms;
  /// Makes the leader pace proofs as it does for 4,000 validators.
  bool has_relays = false;
  ProducerSettings producer;
  SharedHostOptions hosts;
};

struct ProvingBenchmarkReport {
  /// From ordering to the block proof, over the transfers that were ordered in the measured interval.
  double latency_p50_ms = 0;
  double latency_p99_ms = 0;
  /// CPU time of merges relative to that of segments.
  double merge_overhead_percent = 0;
  /// Share of the prover threads' time that went into any job in the measured interval.
  double utilization_percent = 0;
  /// Transfers whose block got its proof in the measured interval, per second.
  double goodput = 0;
  /// CPU time of segments beyond one proof of each final transfer, over the whole run.
  double repeated_core_seconds = 0;
  /// Utilization of the provers whose home is the first leader.
  double leader_utilization_percent = 0;
  /// From ordering to finality, over the same transfers as latency_p50_ms.
  double finality_p50_ms = 0;
  double finality_p99_ms = 0;
  /// The load, in ms, whose proofs took longer than the 230 ms of a vote round of home validators.
  double delayed_load_ms = 0;
  /// Transfers that became final in the measured interval, per second.
  double finalized_rate = 0;
  /// What the busiest validator received in the measured interval.
  double validator_mbit_s = 0;
  /// Transfers that were ordered in the measured interval, per second. It is below the offered rate after refusals.
  double ordered_rate = 0;
  /// Most transfers that were ordered but not final, over the whole run.
  uint64_t peak_tail_size = 0;
  /// From the end of the load until every ordered transfer is final; at least 300.
  double drain_ms = 0;
  /// The mean of each histogram of the proving stage, over all nodes and the whole run.
  std::map<std::string, double> step_means_ms;
};

/// Throws CheckFailure unless every ordered transfer becomes final.
ProvingBenchmarkReport run_proving_benchmark(const ProvingBenchmarkOptions& options);

}  // namespace proofledger
