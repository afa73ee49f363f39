#pragma once

#include <filesystem>

#include "base/time.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

enum class TraceAction : uint8_t { submit, submit_after, resubmit, conflict, status, invalid_signature };

/// Returns the action's name in a trace file.
const char* get_trace_action_name(TraceAction action);

struct TraceRow {
  Duration offset{};
  AccountId sender = 0;
  AccountId recipient = 0;
  Amount amount = 0;
  TraceAction action = TraceAction::submit;
  /// The earlier row that the action names, if it names one.
  uint32_t target_row = 0;
  /// The row whose transaction this row sends or looks up: itself, except for `resubmit` and `status`.
  uint32_t transaction_row = 0;

  /// Returns true if the row is a transfer with a nonce of its own.
  bool has_new_nonce() const { return action == TraceAction::submit || action == TraceAction::submit_after; }
  bool has_target() const { return action != TraceAction::submit && action != TraceAction::invalid_signature; }
  bool operator==(const TraceRow&) const = default;
};

/// Reads and validates a whole trace; docs/operate/benchmark.md has the format. Senders must be below `wallet_count`.
/// An error names the line.
Result<std::vector<TraceRow>> read_trace_file(const std::filesystem::path& path, uint32_t wallet_count);

/// Where the transfer of a row is in the ledger.
struct TraceOutcome {
  Height height = 0;
  /// Among the outcomes of the block.
  uint32_t index = 0;
  uint32_t row = 0;
  Outcome outcome = Outcome::applied;

  auto operator<=>(const TraceOutcome&) const = default;
};

/// Returns the text of an outcomes file.
std::string format_trace_outcomes(std::span<const TraceOutcome> outcomes);

}  // namespace proofledger
