// proofledger-simulate: runs one random scenario for each seed. Each runs in a child process, so that a failed
// assertion or a crash is reported with its seed.

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <cstring>
#include <map>
#include <regex>

#include "base/assert.hpp"
#include "simulation/random_scenario.hpp"

namespace proofledger {
namespace {

/// Ends a seed whose nodes loop without advancing the virtual clock.
constexpr rlim_t cpu_time_max_s = 600;

struct Options {
  uint64_t first_seed = 0;
  uint64_t last_seed = 0;
  size_t job_count = 1;
  bool is_verbose = false;
  ScenarioParts parts;
};

bool run_seed(uint64_t seed, const Options& options) {
  try {
    const ScenarioReport report = run_random_scenario(seed, options.parts);
    if (options.is_verbose) {
      fmt::print(
          "seed {} passed: {} faults, {} outcomes, height {}, epoch {}, view {}, {} aggregators, {} deletions, "
          "{} events, trace hash {:016x}\n",
          seed, report.fault_count, report.outcome_count, report.finalized_height, report.epoch, report.view,
          report.aggregator_count, report.deletion_count, report.event_count, report.trace_hash);
    }
    return true;
  } catch (const std::exception& error) {
    const std::string_view cause = error.what();
    fmt::print("seed {} FAILED: {}\n", seed, options.is_verbose ? cause : cause.substr(0, cause.find('\n')));
    return false;
  }
}

pid_t start_child(uint64_t seed, const Options& options) {
  std::fflush(stdout);
  const pid_t pid = fork();
  PROOFLEDGER_ASSERT(pid >= 0, "fork failed with errno {}", errno);
  if (pid != 0) return pid;
  const rlimit limit{cpu_time_max_s, cpu_time_max_s + 1};
  setrlimit(RLIMIT_CPU, &limit);
  const bool has_passed = run_seed(seed, options);
  std::fflush(stdout);
  _exit(has_passed ? 0 : 1);
}

/// Returns true if the next child that exits has passed.
bool wait_for_child(std::map<pid_t, uint64_t>& seeds_by_pid) {
  int status = 0;
  const pid_t pid = wait(&status);
  PROOFLEDGER_ASSERT(pid > 0, "wait failed with errno {}", errno);
  const uint64_t seed = seeds_by_pid.extract(pid).mapped();
  if (WIFSIGNALED(status)) fmt::print("seed {} FAILED: terminated by SIG{}\n", seed, sigabbrev_np(WTERMSIG(status)));
  return status == 0;
}

uint64_t count_failing_seeds(const Options& options) {
  // A single seed runs in this process, where a debugger sees it.
  if (options.first_seed == options.last_seed) return run_seed(options.first_seed, options) ? 0 : 1;
  std::map<pid_t, uint64_t> seeds_by_pid;
  uint64_t failure_count = 0;
  for (uint64_t seed = options.first_seed; seed <= options.last_seed || !seeds_by_pid.empty();) {
    if (seed <= options.last_seed && seeds_by_pid.size() < options.job_count) {
      seeds_by_pid[start_child(seed, options)] = seed;
      ++seed;
    } else if (!wait_for_child(seeds_by_pid)) {
      ++failure_count;
    }
  }
  return failure_count;
}

void parse_seed_range(const std::string& text, Options& options) {
  std::smatch match;
  const bool is_matched = std::regex_match(text, match, std::regex(R"((\d{1,18})(?:\.\.(\d{1,18}))?)"));
  if (is_matched) {
    options.first_seed = std::stoull(match[1]);
    options.last_seed = match[2].matched ? std::stoull(match[2]) : options.first_seed;
  }
  if (!is_matched || options.first_seed > options.last_seed) {
    throw CLI::ValidationError("--seeds", fmt::format("got \"{}\", expected SEED or an ascending FIRST..LAST", text));
  }
}

int run_program(int argc, const char* const* argv) {
  Options options;
  CLI::App app("Runs simulated clusters under random faults, and checks every promise.", "proofledger-simulate");
  app.add_option_function<std::string>(
         "--seeds", [&](const std::string& text) { parse_seed_range(text, options); }, "One seed or an inclusive range")
      ->required()
      ->type_name("FIRST..LAST");
  app.add_option("--jobs", options.job_count, "Seeds that run at the same time")->check(CLI::Range(1, 1024));
  app.add_flag("--verbose", options.is_verbose, "Print passing seeds, and the status of every node after a timeout");
  app.add_flag("--answers,!--no-answers", options.parts.has_answer_checker,
               "Check answers that depend on recent blocks");
  app.add_flag("--disk-losses,!--no-disk-losses", options.parts.has_disk_loss_phase, "End with the loss of many disks");
  app.add_flag("--sharding", options.parts.forces_sharding, "Shard the history in every seed");
  app.add_flag("--sites", options.parts.forces_sites, "Place the nodes in distant sites in every seed");
  app.add_flag("--replicas", options.parts.has_replicas, "Add two replicas, with faults and clients of their own");
  app.add_flag("--keys", options.parts.has_keys, "Send half of the load with idempotency keys");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  const uint64_t failure_count = count_failing_seeds(options);
  fmt::print("{} of {} seeds failed\n", failure_count, options.last_seed - options.first_seed + 1);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace proofledger

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): CLI11 throws only for invalid definitions.
  return proofledger::run_program(argc, argv);
}
