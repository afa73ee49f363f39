#include "cli/commands.hpp"
#include "cli/membership_options.hpp"
#include "deployment/release_installation.hpp"

namespace proofledger {
namespace {

struct InstallOptions {
  std::filesystem::path cluster_directory;
  std::optional<ReleaseNumber> release;
  std::filesystem::path program_directory;
  std::vector<std::string> node_names;
};

Result<CommandOutput> run_install(const InstallOptions& options) {
  const ReleaseNumber release = options.release.value();
  return load_cluster(options.cluster_directory)
      .and_then([&](const Cluster& cluster) {
        return install_release(cluster, release, options.program_directory, options.node_names);
      })
      .map([&](size_t node_count) {
        return CommandOutput{.json = {{"release", format_release(release)}, {"node_count", node_count}}};
      });
}

}  // namespace

void add_cluster_install_command(CommandLine& command_line, CLI::App& cluster_group) {
  const auto options = std::make_shared<InstallOptions>();
  CLI::App& command = command_line.add_command(cluster_group, "install",
                                               "Install another release beside the running one; stops nothing",
                                               [options] { return run_install(*options); });
  add_release_option(command, "RELEASE", options->release, "Such as 0.4")->required();
  command.add_option("DIR", options->program_directory, "Has that release's daemons, and must stay")->required();
  command.add_option("--cluster", options->cluster_directory, "Cluster directory")->required()->type_name("DIR");
  add_list_option(command, "--node", options->node_names, "NAME", "Install it only for this node")->delimiter(',');
}

}  // namespace proofledger
