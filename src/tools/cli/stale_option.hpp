#pragma once

#include "cli/connection_options.hpp"

namespace proofledger {

/// Says on standard error that the output is the state of `height`, or of the height that it names.
void print_stale_warning(std::optional<Height> height = {});

/// Adds a command that only reads, with the option --allow-stale. If that is given, the output of `action` is marked.
CLI::App& add_read_command(CommandLine& command_line, CLI::App& group, const std::string& name,
                           const std::string& description, ConnectionOptions& options, CommandAction action);
CLI::Option* add_stale_option(CLI::App& command, ConnectionOptions& options);

}  // namespace proofledger
