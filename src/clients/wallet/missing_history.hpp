#pragma once

// A search of a statement can omit the missing blocks that precede the wallet's opening.

#include <regex>

#include "api/history_messages.hpp"
#include "base/result.hpp"

namespace proofledger {

/// The inclusive range of heights that a producer does not serve, because it has pruned them or lost some.
struct MissingRange {
  Height first_height = 0;
  Height last_height = 0;
  Error error;
};

/// Returns the range from the first missing height to the last. Only the text of `error` has them.
inline std::optional<MissingRange> parse_missing_range(const Error& error) {
  static const std::regex pattern(R"((?:height (\d{1,18})|heights up) to (\d{1,18}))");
  std::smatch match;
  if ((error.code != "unavailable" && error.code != "pruned") || !std::regex_search(error.message, match, pattern))
    return std::nullopt;
  return MissingRange{match[1].matched ? std::stoull(match[1]) : 1, std::stoull(match[2]), error};
}

/// Like parse_missing_range(), but ends before the next intact block if the producer names it.
inline std::optional<MissingRange> parse_first_missing_range(const Error& error) {
  static const std::regex pattern(R"(first lost range is (\d{1,18}) to (\d{1,18}))");
  std::smatch match;
  if (error.code != "unavailable" || !std::regex_search(error.message, match, pattern))
    return parse_missing_range(error);
  return MissingRange{std::stoull(match[1]), std::stoull(match[2]), error};
}

/// Returns the height of an indexed block that a producer cannot read. Another producer may still have it.
inline std::optional<MissingRange> parse_unreadable_block(const Error& error) {
  static const std::regex pattern(R"(data at height (\d{1,18}) is unavailable here)");
  std::smatch match;
  if (error.code != "unavailable" || !std::regex_search(error.message, match, pattern)) return std::nullopt;
  return MissingRange{std::stoull(match[1]), std::stoull(match[1]), error};
}

inline std::optional<Height> parse_last_missing_height(const Error& error) {
  const std::optional<MissingRange> range = parse_missing_range(error);
  return range ? std::optional(range->last_height) : std::nullopt;
}

/// `entry` is on the statement of `account_id`.
inline bool is_opening(const OutcomeEntry& entry, AccountId account_id) {
  return entry.record.outcome == Outcome::applied && find_kind<OpenAccount>(entry.operation) != nullptr &&
         entry.record.sender != account_id;
}

}  // namespace proofledger
