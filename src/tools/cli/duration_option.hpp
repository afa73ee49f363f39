#pragma once

#include "base/time.hpp"
#include "chain/json_codec.hpp"
#include "cli/command.hpp"

namespace proofledger {

/// For CLI::Option::transform(). Converts a positive duration such as "90s", "30m", "12h" or "7d" to seconds.
inline CLI::Validator make_duration_parser() {
  const auto normalize = [](std::string& text) -> std::string {
    const std::map<char, Duration> units{{'s', 1s}, {'m', 60s}, {'h', 1h}, {'d', 24h}};
    const auto unit = text.empty() ? units.end() : units.find(text.back());
    const uint64_t count = parse_decimal(std::string_view(text).substr(0, text.size() - 1)).value_or(0);
    if (unit == units.end() || count == 0 || std::cmp_greater(count, 3650 * 24h / unit->second)) {
      return fmt::format("expected a duration from 1s to 3650d, with the unit s, m, h or d, got \"{}\"", text);
    }
    text = std::to_string(count * (unit->second / 1s));
    return {};
  };
  return {normalize, ""};
}

}  // namespace proofledger
