#pragma once

#include <fmt/core.h>

#include <source_location>
#include <string_view>

namespace proofledger {

[[noreturn]] void fail_assertion(std::string_view condition, std::string_view message,
                                 std::source_location location = std::source_location::current());

}  // namespace proofledger

/// Aborts with a formatted message if `condition` is false, in every build type. Never use it on peer or user input.
#define PROOFLEDGER_ASSERT(condition, ...) \
  (static_cast<bool>(condition) ? void() : ::proofledger::fail_assertion(#condition, fmt::format(__VA_ARGS__)))
