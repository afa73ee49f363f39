#include "aggregator/daemon.hpp"

#include "aggregator/aggregator.hpp"
#include "node/daemon.hpp"

namespace proofledger {

int run_aggregator_daemon(int argc, const char* const* argv, const TransportDecorator& decorate_transport) {
  ConsensusSettings settings;
  const auto create_node = [&](const Runtime& runtime, const NodeEnvironment& environment) {
    const NodeConfig& config = environment.config;
    // So a restore of the chain, which may replace final headers, needs only a restart of the aggregator.
    std::filesystem::remove_all(config.data_directory / header_cache_name);
    return create_aggregator(runtime, environment.chain,
                             {config.self.index, environment.key_seed, config.data_directory, settings})
        .map([](std::unique_ptr<Node> node) { return DaemonNode{.node = std::move(node)}; });
  };
  return run_daemon(argc, argv,
                    {.role = NodeRole::aggregator,
                     .settings_tables = {{"consensus", settings}},
                     .create_node = create_node,
                     .decorate_transport = decorate_transport});
}

}  // namespace proofledger
