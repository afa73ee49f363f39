#include "prover/daemon.hpp"

#include "base/parallel.hpp"
#include "node/daemon.hpp"
#include "prover/prover.hpp"

namespace proofledger {

int run_prover_daemon(int argc, const char* const* argv) {
  ProverOptions options;
  const auto create_node = [&](const Runtime& runtime, const NodeEnvironment& environment) {
    options.prover_index = environment.config.self.index;
    options.key_seed = environment.key_seed;
    options.data_directory = environment.config.data_directory;
    // A prover with fewer threads has spare cores, or shares its host with programs that would then starve it.
    options.lowers_segment_priority = options.prover.thread_count >= get_core_count();
    return create_prover(runtime, environment.chain, options).map([](std::unique_ptr<Node> prover) {
      return DaemonNode{.node = std::move(prover)};
    });
  };
  return run_daemon(
      argc, argv,
      {.role = NodeRole::prover, .settings_tables = {{"prover", options.prover}}, .create_node = create_node});
}

}  // namespace proofledger
