#pragma once

// A search of a statement can omit the missing blocks that precede the wallet's opening.

#include <regex>

#include "api/history_messages.hpp"
#include "base/result.hpp"

namespace proofledger {

/// Returns the last height that a producer has lost or pruned. Only the text of its error has that height.
inline std::optional<Height> parse_last_missing_height(const Error& error) {
  static const std::regex pattern(R"((?:height \d+|heights up) to (\d{1,18}))");
  std::smatch match;
  if ((error.code != "unavailable" && error.code != "pruned") || !std::regex_search(error.message, match, pattern))
    return std::nullopt;
  return std::stoull(match[1]);
}

/// `entry` is on the statement of `account_id`.
inline bool is_opening(const OutcomeEntry& entry, AccountId account_id) {
  return entry.record.outcome == Outcome::applied && find_kind<OpenAccount>(entry.operation) != nullptr &&
         entry.record.sender != account_id;
}

}  // namespace proofledger
