#include "node/daemon.hpp"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <csignal>

#include "base/fatal_message.hpp"
#include "base/version.hpp"
#include "chain/copy_guarantee.hpp"
#include "files/data_directory_lock.hpp"
#include "files/key_file.hpp"
#include "files/permissions.hpp"
#include "files/standard_streams.hpp"
#include "net/address.hpp"
#include "net/host.hpp"
#include "node/abort_handler.hpp"
#include "node/argument_parsing.hpp"
#include "node/client_access.hpp"
#include "node/directory_identity.hpp"
#include "node/installation.hpp"
#include "node/node_runner.hpp"
#include "node/output_paths.hpp"
#include "node/release_switch.hpp"

namespace proofledger {
namespace {

/// An installed copy is shared with the node's group on purpose, so only one that all users can read is changed.
void restrict_genesis_accounts(const std::filesystem::path& path) {
  using std::filesystem::perms;
  if (!std::filesystem::is_regular_file(path)) return;
  if ((std::filesystem::status(path).permissions() & perms::others_read) != perms::none) restrict_to_owner(path);
}

/// A stored genesis must open whatever its custody policy, but a new chain starts only with new voting records.
Status check_new_chain(const ChainContext& chain, const KeySeed& key_seed) {
  if (!chain.find_member(SigningKey(key_seed).get_public_key())) return {};
  return check_copy_guarantee(chain.membership).map_error([](const Error& error) {
    return Error{error.code, "the genesis is valid only with --development: " + error.message};
  });
}

/// Compares the addresses without resolving or binding them.
Status check_distinct_addresses(const NodeConfig& config) {
  const auto peer = parse_host_and_port(config.listen_address);
  const auto http = parse_host_and_port(config.http_address);
  if (!peer || !http || peer->port != http->port) return {};
  const auto includes_host = [](const std::string& host, const std::string& other) {
    return host == other || (host == "0.0.0.0" && other.find_first_not_of("0123456789.") == std::string::npos);
  };
  const std::string peer_host = peer->host == "localhost" ? "127.0.0.1" : peer->host;
  const std::string http_host = http->host == "localhost" ? "127.0.0.1" : http->host;
  if (!includes_host(peer_host, http_host) && !includes_host(http_host, peer_host)) return {};
  return make_error("config_invalid", "listen_address {} and http_address {} use the same port", config.listen_address,
                    config.http_address);
}

struct DaemonOptions {
  std::string config_path;
  std::filesystem::path releases_directory;
  std::string expected_release;
  bool is_checking = false;
  bool is_initializing = false;
  bool is_development = false;
  std::optional<InstallationTarget> installation;
};

Status load_and_run(const DaemonDefinition& definition, const DaemonOptions& options, const char* const* arguments) {
  const std::string& config_path = options.config_path;
  const bool is_checking = options.is_checking;
  const std::optional<InstallationTarget>& installation = options.installation;
  if (!options.expected_release.empty() && options.expected_release != format_release(get_own_release())) {
    return make_error("release_invalid", "this is version {}, expected release {}", get_version(),
                      options.expected_release);
  }
  ReleaseSwitch releases({options.releases_directory.empty() ? get_default_releases_directory()
                                                             : std::filesystem::absolute(options.releases_directory),
                          definition.role, config_path});
  const auto config = load_node_config(config_path, definition.role, definition.settings_tables);
  PROOFLEDGER_RETURN_IF_ERROR(config);
  releases.get_installed().set_input_files(
      {config->genesis_file, config->key_file, config->holder_token_file, config->object_stores_file,
       config->genesis_accounts_file, config->token_registry_file, config->tls_certificate_file, config->tls_key_file});
  const auto key_seed = read_key_file(config->key_file);
  PROOFLEDGER_RETURN_IF_ERROR(key_seed);
  const auto chain = load_genesis_file(config->genesis_file);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const NodeEnvironment environment{*config, **chain, *key_seed, releases};
  PROOFLEDGER_RETURN_IF_ERROR(find_own_slot(environment, **chain));
  PROOFLEDGER_RETURN_IF_ERROR(check_anonymous_access(*config, **chain));
  const auto https_context = load_https_context(*config);
  PROOFLEDGER_RETURN_IF_ERROR(https_context);
  FileSystem& file_system = get_native_file_system();
  const auto check_paths = [&] {
    return check_directory_identity(file_system, config->data_directory, (*chain)->chain_id, definition.role)
        .and_then([&] { return check_start_id_file(*config, is_checking); });
  };
  if ((is_checking || installation) && definition.check_inputs) {
    PROOFLEDGER_RETURN_IF_ERROR(definition.check_inputs(environment));
  }
  PROOFLEDGER_RETURN_IF_ERROR(check_output_conflicts(*config, config_path));
  if (is_checking) {
    PROOFLEDGER_RETURN_IF_ERROR(check_distinct_addresses(*config));
    return check_output_paths(*config).and_then(check_paths);
  }
  if (options.is_initializing && !options.is_development)
    PROOFLEDGER_RETURN_IF_ERROR(check_new_chain(**chain, *key_seed));
  if (installation) {
    return install_node(config_path, *config, *installation).map([](const InstalledNode& node) {
      fmt::print("{}", format_installed_node(node));
    });
  }
  if (const Descriptor* block_socket = releases.find_block_socket(); block_socket && definition.run_standby) {
    PROOFLEDGER_RETURN_IF_ERROR(definition.run_standby(environment, *block_socket));
  }
  if (!releases.wait_for_takeover()) return {};
  const auto lock = DataDirectoryLock::acquire(config->data_directory);
  PROOFLEDGER_RETURN_IF_ERROR(lock);
  PROOFLEDGER_RETURN_IF_ERROR(check_paths());
  restrict_to_owner(config->data_directory);
  restrict_genesis_accounts(config->genesis_accounts_file);
  restart_after_abort_on_full_disk(config->data_directory, arguments);
  if (!options.is_initializing) return run_nodes(definition, environment, *https_context);
  PROOFLEDGER_RETURN_IF_ERROR(definition.initialize(environment));
  store_directory_identity(file_system, config->data_directory, (*chain)->chain_id, definition.role);
  return {};
}

}  // namespace

int run_daemon(int argc, const char* const* argv, const DaemonDefinition& definition) {
  if (const std::optional<int> exit_code = supervise_successor()) return *exit_code;
  reserve_standard_descriptors();
  const std::string role_name = get_role_name(definition.role);
  DaemonOptions options;
  CLI::App app(fmt::format("Runs a proofledger {} until SIGTERM or SIGINT.", role_name), "proofledger-" + role_name);
  app.add_option("--config", options.config_path, "The node's TOML configuration")->required()->type_name("FILE");
  app.add_option(
         "--releases-directory", options.releases_directory,
         "Has the programs of other releases, in directories such as 0.4 (default: ../lib/proofledger/releases)")
      ->type_name("DIR");
  app.add_option("--expected-release", options.expected_release, "Fail unless this program is of this release")
      ->type_name("MAJOR.MINOR");
  app.set_version_flag("--version", fmt::format("{} {}", app.get_name(), get_version()));
  InstallationTarget target;
  CLI::Option* install = app.add_option("--install", target.instance_name,
                                        "Copy the node's files for this instance of the systemd unit, and exit")
                             ->type_name("INSTANCE");
  app.add_option("--prefix", target.prefix, "Install under this directory instead of /")
      ->needs(install)
      ->type_name("DIR");
  app.add_flag("--check", options.is_checking, "Check the configuration and the files that it names, and exit")
      ->excludes(install);
  if (definition.initialize) {
    app.add_flag("--initialize", options.is_initializing,
                 "Create the first voting record of a validator of the genesis, and exit")
        ->excludes(install);
    app.add_flag("--development", options.is_development,
                 "Accept a genesis that guarantees under three copies of a block")
        ->needs("--initialize");
  }
  try {
    parse_arguments(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  // A closed log pipe must not end the node.
  std::signal(SIGPIPE, SIG_IGN);
  if (*install) options.installation = target;
  if (!options.is_checking && !options.is_initializing && !*install) exit_on_stop_signals();
  restrict_new_files_to_owner();
  Status status;
  try {
    status = load_and_run(definition, options, argv);
  } catch (const IoError& error) {
    status = make_error("io_error", "{}", error.what());
  } catch (const std::filesystem::filesystem_error& error) {
    status = make_error("io_error", "{}", error.what());
  } catch (const std::exception& error) {
    status = make_error("internal_error", "{}", error.what());
  }
  if (status) return 0;
  write_fatal_message(fmt::format("{}: error: {} ({})\n", app.get_name(), status.error().message, status.error().code));
  return 1;
}

}  // namespace proofledger
