#include "validator/daemon.hpp"

#include "net/host.hpp"
#include "node/daemon.hpp"
#include "node/installation.hpp"
#include "node/release_switch.hpp"
#include "validator/validator.hpp"

namespace proofledger {

int run_validator_daemon(int argc, const char* const* argv, const TransportDecorator& decorate_transport) {
  ValidatorOptions options;
  const auto complete_options = [&](const NodeEnvironment& environment) -> const ValidatorOptions& {
    options.validator_index = environment.config.self.index;
    options.key_seed = environment.key_seed;
    options.data_directory = environment.config.data_directory;
    options.start_id_file = get_start_id_file(environment.config);
    return options;
  };
  const auto create_node = [&](const Runtime& runtime, const NodeEnvironment& environment) {
    options.fallback_start_id_file =
        prepare_fallback_start_id_file(environment.chain.chain_id, SigningKey(environment.key_seed).get_public_key());
    options.first_process_epoch = environment.releases.take_first_process_epoch();
    return Validator::create(runtime, environment.chain, complete_options(environment))
        .map([](std::unique_ptr<Validator> validator) {
          const Validator& node = *validator;
          return DaemonNode{.node = std::move(validator),
                            .header_store = &node.get_header_store(),
                            .epochs = &node.get_epochs(),
                            .prepare_switch = [&node] { return node.find_first_process_epoch(); }};
        });
  };
  const auto initialize = [&](const NodeEnvironment& environment) {
    return Validator::initialize(get_native_file_system(), environment.chain, complete_options(environment));
  };
  return run_daemon(argc, argv,
                    {.role = NodeRole::validator,
                     .settings_tables = {{"consensus", options.consensus}},
                     .create_node = create_node,
                     .initialize = initialize,
                     .decorate_transport = decorate_transport});
}

}  // namespace proofledger
