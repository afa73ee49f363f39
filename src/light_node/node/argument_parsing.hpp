#pragma once

#include <CLI/App.hpp>

namespace proofledger {

/// Calls app.parse(), but first throws CLI::ValidationError for what an unset shell variable leaves: an empty argument,
/// "--option=", or an option in the position of a value. CLI11 would take the next argument as that value.
/// An option whose type name ends with |'' takes an empty argument.
void parse_arguments(CLI::App& app, int argument_count, const char* const* arguments);

}  // namespace proofledger
