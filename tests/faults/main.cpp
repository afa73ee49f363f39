// proofledger-faulty-node: a shipped producer, validator or aggregator daemon behind one Byzantine transport decorator.

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "aggregator/daemon.hpp"
#include "faults/epoch_fault.hpp"
#include "faults/triggered_fault.hpp"
#include "producer/daemon.hpp"
#include "validator/daemon.hpp"

namespace proofledger {
namespace {

int run_faulty_node(int argc, const char* const* argv) {
  std::string config_path;
  std::string fault_name;
  std::string trigger_file;
  bool is_checking = false;
  CLI::App app("Runs a node with a Byzantine behavior, for tests.", "proofledger-faulty-node");
  app.add_option("--config", config_path, "The node's TOML configuration")->required()->type_name("FILE");
  app.add_option("--fault", fault_name, "The behavior; it must be one of the node's role")
      ->required()
      ->type_name("NAME")
      ->check([](const std::string& name) {
        const auto fault = find_fault(name);
        return fault ? "" : fault.error().message;
      });
  app.add_option("--trigger-file", trigger_file, "Behave honestly unless this file exists")
      ->envname("PROOFLEDGER_FAULT_TRIGGER_FILE")
      ->type_name("FILE");
  app.add_flag("--check", is_checking, "Check the fault and the node's files, and exit");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  const Fault fault = find_fault(fault_name).value();
  const auto decorate_transport = [&](const Runtime& runtime, const ChainContext& chain, NodeId self,
                                      const KeySeed& key_seed) {
    runtime.logger.warn("running with the fault {}", fault.name);
    const FaultContext context{runtime, chain, self, key_seed};
    return trigger_file.empty() ? create_epoch_fault(fault, context)
                                : create_triggered_fault(fault, context, trigger_file);
  };
  std::vector arguments{argv[0], "--config", config_path.c_str()};
  if (is_checking) arguments.push_back("--check");
  const auto argument_count = static_cast<int>(arguments.size());
  if (fault.role == NodeRole::aggregator)
    return run_aggregator_daemon(argument_count, arguments.data(), decorate_transport);
  return fault.role == NodeRole::producer ? run_producer_daemon(argument_count, arguments.data(), decorate_transport)
                                          : run_validator_daemon(argument_count, arguments.data(), decorate_transport);
}

}  // namespace
}  // namespace proofledger

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): CLI11 throws only for invalid definitions.
  return proofledger::run_faulty_node(argc, argv);
}
