#pragma once

#include "cli/command.hpp"

namespace proofledger {

/// Makes the parser refuse each option that would have no effect beside or without another, in `command` and all its
/// subcommands that have both.
void add_option_relations(CLI::App& command);

}  // namespace proofledger
