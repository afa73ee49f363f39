#include "cli/stale_option.hpp"

namespace proofledger {

void print_stale_warning(std::optional<Height> height) {
  print_progress(fmt::format("warning: this is the final state at {}, which may be old: later blocks may be final",
                             height ? fmt::format("height {}", *height) : "the height shown"));
}

CLI::Option* add_stale_option(CLI::App& command, ConnectionOptions& options) {
  return command.add_flag("--allow-stale", options.allows_stale_reads,
                          "Read the last final state that the reachable nodes have, as during a halt; it may be old");
}

CLI::App& add_read_command(CommandLine& command_line, CLI::App& group, const std::string& name,
                           const std::string& description, ConnectionOptions& options, CommandAction action) {
  CLI::App& command = command_line.add_command(group, name, description, [&options, action = std::move(action)] {
    Result<CommandOutput> output = action();
    if (!output || !options.allows_stale_reads) return output;
    print_stale_warning();
    output->json["possibly_stale"] = true;
    if (!output->text.empty()) output->text += "possibly_stale: true\n";
    return output;
  });
  add_stale_option(command, options);
  return command;
}

}  // namespace proofledger
