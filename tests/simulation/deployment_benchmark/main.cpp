// proofledger-deployment-benchmark: prints the latency, stages and traffic of the simulated reference deployment.

#include <fmt/ranges.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "node/config_table.hpp"
#include "simulation/deployment_benchmark.hpp"

namespace proofledger {
namespace {

Status assign_setting(const std::string& assignment, DeploymentBenchmarkOptions& options) {
  const auto document = parse_document(assignment);
  PROOFLEDGER_RETURN_IF_ERROR(document);
  NodeSettings& settings = options.settings;
  for (const SettingsTable& table :
       {SettingsTable("producer", settings.producer), SettingsTable("consensus", settings.consensus),
        SettingsTable("ingress", settings.ingress), SettingsTable("prover", settings.prover),
        SettingsTable("proof_profile", options.proof_profile)}) {
    if (const auto* values = (*document)[table.get_name()].as_table()) return assign_table(table, *values);
  }
  return make_error("setting_invalid", "expected the table producer, ingress, consensus, prover or proof_profile");
}

void print_latency(const std::string& label, const LatencySummary& latency) {
  fmt::print("{}: p50 {} ms, p99 {} ms, maximum {} ms\n", label, latency.p50 / 1ms, latency.p99 / 1ms,
             latency.maximum / 1ms);
}

void print_report(const DeploymentBenchmarkReport& report) {
  print_latency("latency", report.latency);
  for (uint32_t site = 0; site < site_count; ++site)
    print_latency(fmt::format("  site {}", site), report.site_latencies[site]);
  fmt::print("worst window of 10 s: p99 {} ms\n", report.worst_window_p99 / 1ms);
  fmt::print("finalized {:.0f}/s; refusals {}; {} resends; {} view changes\n", report.finalized_per_second,
             report.refusal_counts, report.resend_count, report.view_change_count);
  fmt::print("mean ms of the stages:");
  for (const auto& [name, time] : report.stage_times) fmt::print(" {} {}", name, time / 1ms);
  fmt::print("\n{:<22}{:>12}{:>12}{:>16}{:>12}\n", "Mbit/s of one node", "mean sent", "maximum", "mean received",
             "maximum");
  for (const auto& [role_name, traffic] : report.traffic) {
    fmt::print("  {:<20}{:>12.2f}{:>12.2f}{:>16.2f}{:>12.2f}\n", role_name, traffic.mean.sent_bits_per_second / 1e6,
               traffic.maximum.sent_bits_per_second / 1e6, traffic.mean.received_bits_per_second / 1e6,
               traffic.maximum.received_bits_per_second / 1e6);
  }
}

void print_timeline(const DeploymentBenchmarkReport& report) {
  fmt::print("slowest transfer in ms, by the time of submission and the client's site\n");
  for (size_t index = 0; index < report.latency_maxima.size(); ++index) {
    fmt::print("{:>7} ms", 100 * index);
    for (const Duration latency : report.latency_maxima[index]) fmt::print("{:>7}", latency / 1ms);
    fmt::print("\n");
  }
}

void add_load_options(CLI::App& app, DeploymentBenchmarkOptions& options) {
  const auto add_duration = [&](const std::string& name, Duration& value, int minimum, const std::string& description) {
    app.add_option_function<int>(
           name, [&value](int seconds) { value = seconds * 1s; }, description)
        ->check(CLI::Range(minimum, 600))
        ->default_str(std::to_string(value / 1s));
  };
  app.add_option("--seed", options.seed, "Seed of the simulator, the home links and the traffic");
  app.add_option("--validators", options.validator_count, "Validators")->check(CLI::Range(4, 16384));
  app.add_option("--aggregators", options.aggregator_count, "Aggregators")
      ->check(CLI::Range(0UL, aggregator_count_max));
  app.add_option("--scale", options.scale, "Transfers that one transaction stands for")->check(CLI::Range(1, 1024));
  app.add_option("--rate", options.transfers_per_second, "Transfers per second")->check(CLI::Range(1024, 5'000'000));
  app.add_option("--offline-percent", options.offline_percent, "Validators that stop before the load")
      ->check(CLI::Range(0, 33));
  app.add_option("--offline-site", options.offline_site, "Their site (default: random validators)")
      ->check(CLI::Range(0U, site_count - 1));
  add_duration("--seconds", options.duration, 1, "Measured interval");
  add_duration("--warm-up-seconds", options.warm_up_duration, 0, "Load before the measured interval");
}

void add_network_options(CLI::App& app, WideAreaSettings& network) {
  const auto add_loss = [&](const std::string& name, double& probability, const std::string& description) {
    app.add_option_function<double>(
           name, [&probability](double percent) { probability = percent / 100; }, description)
        ->check(CLI::Range(0.0, 50.0));
  };
  app.add_option_function<std::string>(
         "--site-profile", [&](const std::string& name) { network.site_profile = find_site_profile(name).value(); },
         "Round trips between the sites")
      ->check(CLI::IsMember(site_profile_names))
      ->default_str("regional");
  app.add_option_function<uint32_t>(
      "--site-mbit-s", [&](uint32_t rate) { network.site_bits_per_second = rate * uint64_t{1'000'000}; },
      "Rate of the simulated messages from each site to each other one (default: unlimited)");
  add_loss("--site-loss-percent", network.site_loss_probability, "Packet loss between sites");
  add_loss("--link-loss-percent", network.home_loss_probability, "Packet loss of the home links");
}

void add_fault_options(CLI::App& app, DeploymentFault& fault) {
  const std::map<std::string, FaultScope> scopes{
      {"producer", FaultScope::producer}, {"site", FaultScope::site}, {"aggregators", FaultScope::aggregators}};
  const CLI::Validator is_behavior(
      [](const std::string& name) {
        const auto behavior = find_fault(name);
        return behavior && behavior->role == NodeRole::producer ? "" : "it is no behavior of a producer";
      },
      "BEHAVIOR");
  app.add_option("--fault", fault.name, "Fault after a quarter of the measured interval")
      ->check(CLI::IsMember(list_server_fault_names()) | is_behavior);
  app.add_option("--fault-scope", fault.scope, "The first producer of --fault-site, its servers, or all aggregators")
      ->transform(CLI::CheckedTransformer(scopes))
      ->default_str("site");
  app.add_option("--fault-site", fault.site, "Site 0 has the leader")->check(CLI::Range(0U, site_count - 1));
}

int run_program(int argc, const char* const* argv) {
  DeploymentBenchmarkOptions options;
  bool prints_timeline = false;
  std::string profile_name = options.proof_profile.name;
  std::vector<std::string> assignments;
  CLI::App app("Measures the reference deployment in virtual time, from submission to the verified receipt.");
  app.option_defaults()->always_capture_default();
  add_load_options(app, options);
  add_network_options(app, options.wide_area);
  app.add_option("--proof-profile", profile_name, "Proof profile");
  app.add_option("--set", assignments, "A setting of the nodes or of the proof profile")->type_name("TABLE.KEY=VALUE");
  add_fault_options(app, options.fault);
  app.add_flag("--timeline", prints_timeline, "Print the slowest transfer of each 100 ms");
  try {
    app.parse(argc, argv);
    const auto profile = find_proof_profile(profile_name);
    if (!profile) throw CLI::ValidationError("--proof-profile", profile.error().message);
    options.proof_profile = *profile;
    for (const std::string& assignment : assignments) {
      if (const Status status = assign_setting(assignment, options); !status)
        throw CLI::ValidationError("--set " + assignment, status.error().message);
    }
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  DeploymentBenchmark benchmark(options);
  fmt::print("the leader is in site {}\n", benchmark.get_leader().host.settings.site);
  const DeploymentBenchmarkReport report = benchmark.run();
  print_report(report);
  if (prints_timeline) print_timeline(report);
  return 0;
}

}  // namespace
}  // namespace proofledger

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a failed check ends the program with its text.
  return proofledger::run_program(argc, argv);
}
