#pragma once

#include "base/shard.hpp"
#include "chain/json_codec.hpp"
#include "cli/command.hpp"

namespace proofledger {

inline constexpr uint32_t shard_count_max = 1024;

/// Adds an option with the value "INDEX/COUNT". `shard` must outlive the parse.
inline CLI::Option* add_shard_option(CLI::App& command, const std::string& name, Shard& shard,
                                     const std::string& description) {
  const auto assign = [name, &shard](const std::string& text) {
    const size_t separator_index = text.find('/');
    const auto index = parse_decimal(text.substr(0, separator_index));
    const auto count = parse_decimal(text.substr(separator_index + 1));
    if (!index || !count || *index >= *count || *count > shard_count_max) {
      throw CLI::ValidationError(name,
                                 fmt::format(R"(expected I/N with 0 <= I < N <= {}, got "{}")", shard_count_max, text));
    }
    shard = {static_cast<uint32_t>(*index), static_cast<uint32_t>(*count)};
  };
  return command.add_option_function<std::string>(name, assign, description)->type_name("I/N");
}

}  // namespace proofledger
