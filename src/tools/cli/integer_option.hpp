#pragma once

#include "cli/command.hpp"
#include "csv/csv_reader.hpp"

namespace proofledger {

/// For CLI::Option::transform(). Accepts only decimal digits: CLI11 alone reads "010" as 8 and wraps "-1" around.
inline CLI::Validator make_decimal_range(uint64_t minimum, uint64_t maximum) {
  const auto normalize = [minimum, maximum](std::string& text) -> std::string {
    const Result<uint64_t> value = parse_csv_integer("value", text, maximum);
    if (!value || *value < minimum) {
      return fmt::format("expected an integer from {} to {}, got \"{}\"", minimum, maximum, text);
    }
    text = std::to_string(*value);
    return {};
  };
  return {normalize, ""};
}

/// For CLI::Option::transform(). A payout's results file has an apostrophe before each nonce.
inline std::string remove_apostrophe(const std::string& text) {
  return text.starts_with('\'') ? text.substr(1) : text;
}

}  // namespace proofledger
