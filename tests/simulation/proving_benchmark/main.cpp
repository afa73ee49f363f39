// proofledger-proving-benchmark: prints one CSV row for one configuration of the proving pipeline.

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <map>

#include "simulation/proving_benchmark.hpp"

namespace proofledger {
namespace {

int run_program(int argc, const char* const* argv) {
  const std::map<std::string, ProvingFault> faults{{"none", ProvingFault::none},
                                                   {"slow", ProvingFault::slow_prover},
                                                   {"paused", ProvingFault::paused_prover},
                                                   {"slow-and-paused", ProvingFault::slow_and_paused_provers},
                                                   {"killed-leader", ProvingFault::killed_leader},
                                                   {"erased-leader", ProvingFault::erased_leader},
                                                   {"paused-lessee", ProvingFault::paused_lessee},
                                                   {"idle-lessee", ProvingFault::idle_lessee},
                                                   {"slow-lessee", ProvingFault::slow_lessee},
                                                   {"contended", ProvingFault::contended_provers},
                                                   {"slow-link", ProvingFault::slow_link},
                                                   {"isolated-domain", ProvingFault::isolated_domain}};
  ProvingBenchmarkOptions options;
  ProducerSettings& producer = options.producer;
  std::string fault_name = "none";
  int64_t duration_ms = options.duration / 1ms;
  int64_t warm_up_ms = options.warm_up_duration / 1ms;
  int64_t block_interval_ms = producer.block_interval / 1ms;
  int64_t validator_latency_ms = options.validator_latency / 1ms;
  int64_t queue_delay_max_ms = producer.queue_delay_max / 1ms;
  bool has_header = false;
  bool prints_steps = false;
  CLI::App app("Measures the proving pipeline of the reference deployment in virtual time.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "Seed of the simulator");
  app.add_option("--scale", options.scale, "Transfers that one transaction stands for")->check(CLI::Range(1, 1024));
  app.add_option("--rate", options.transfers_per_second, "Transfers per second");
  app.add_option("--duration-ms", duration_ms, "Measured interval")->check(CLI::Range(100, 600'000));
  app.add_option("--warm-up-ms", warm_up_ms, "Load before the measured interval")->check(CLI::Range(1, 600'000));
  app.add_option("--provers", options.prover_count, "Provers")->check(CLI::Range(16, 1024));
  app.add_option("--prover-threads", options.prover_thread_count, "Threads of each prover")->check(CLI::Range(1, 1024));
  app.add_option("--segment-size", producer.segment_size, "Most transfers in a segment; 0 is the default")
      ->check(CLI::Range(0, 4096));
  app.add_option("--merge-arity", producer.merge_arity, "Most children of a merge")->check(CLI::Range(2, 16));
  app.add_option("--block-interval-ms", block_interval_ms, "Interval between blocks")->check(CLI::Range(1, 1000));
  app.add_option("--unproven-transfers-max", producer.unproven_transfers_max, "Limit of the tail; 0 derives it");
  app.add_option("--queue-delay-max-ms", queue_delay_max_ms, "Queue delay from which ingress refuses transfers")
      ->check(CLI::Range(1, 3'600'000));
  app.add_option("--tail-memory-max-mib", producer.tail_memory_max_mib, "Memory budget of the derived limit");
  app.add_option("--fault", fault_name, "Fault to inject")->check(CLI::IsMember(faults));
  app.add_option("--profile", options.profile_name, "Proof profile")
      ->check(CLI::IsMember({"dev", "reference", "stark", "whir"}));
  app.add_option("--transfer-cpu-us", options.transfer_cpu_us, "Cost of a transfer; 0 is that of the profile");
  app.add_option("--validator-latency-ms", validator_latency_ms, "One-way latency of validators")
      ->check(CLI::Range(10, 1000));
  app.add_flag("--relays", options.has_relays, "Pace proofs as for 4,000 validators");
  app.add_option("--stall-share-max", options.hosts.stall_share_max, "Share of time for which the worst host stalls")
      ->check(CLI::Range(0.0, 0.9));
  app.add_flag("--witness-costs", options.hosts.charges_witnesses, "Charge execution, the state tree and bandwidth");
  app.add_flag("--steps", prints_steps, "Print the mean of each step to standard error");
  app.add_flag("--header", has_header, "Print the column names first");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  options.fault = faults.at(fault_name);
  options.duration = 1ms * duration_ms;
  options.sample_interval = 1ms * std::max<int64_t>(duration_ms / 1200, 1);
  options.warm_up_duration = 1ms * warm_up_ms;
  options.validator_latency = 1ms * validator_latency_ms;
  producer.block_interval = 1ms * block_interval_ms;
  producer.queue_delay_max = 1ms * queue_delay_max_ms;
  const ProvingBenchmarkReport report = run_proving_benchmark(options);
  if (prints_steps) {
    for (const auto& [name, mean_ms] : report.step_means_ms) fmt::print(stderr, "{} {:.1f} ms\n", name, mean_ms);
  }
  if (has_header) {
    fmt::print(
        "seed,scale,rate,duration_ms,fault,block_interval_ms,segment_size,merge_arity,p50_ms,p99_ms,"
        "merge_overhead_percent,utilization_percent,goodput,repeated_core_seconds,leader_utilization_percent,"
        "finality_p50_ms,finality_p99_ms,delayed_load_ms,finalized_rate,validator_mbit_s,ordered_rate,peak_tail_"
        "size,drain_ms\n");
  }
  fmt::print(
      "{},{},{},{},{},{},{},{},{},{},{:.1f},{:.1f},{:.0f},{:.2f},{:.1f},{},{},{:.0f},{:.0f},{:.2f},{:.0f},{},{}\n",
      options.seed, options.scale, options.transfers_per_second, duration_ms, fault_name, block_interval_ms,
      producer.segment_size, producer.merge_arity, report.latency_p50_ms, report.latency_p99_ms,
      report.merge_overhead_percent, report.utilization_percent, report.goodput, report.repeated_core_seconds,
      report.leader_utilization_percent, report.finality_p50_ms, report.finality_p99_ms, report.delayed_load_ms,
      report.finalized_rate, report.validator_mbit_s, report.ordered_rate, report.peak_tail_size, report.drain_ms);
  return 0;
}

}  // namespace
}  // namespace proofledger

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a failed check ends the program with its text.
  return proofledger::run_program(argc, argv);
}
