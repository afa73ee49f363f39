#pragma once

#include "bench/bench_context.hpp"
#include "bench/trace.hpp"

namespace proofledger {

struct TraceResult {
  /// Its transfers are the rows with a new nonce. Its events count the other rows that were answered, by action.
  BenchReport report;
  /// One for each consumed nonce, in ledger order, from verified receipts.
  std::vector<TraceOutcome> outcomes;
};

/// Signs the whole trace, then sends each row at its offset. A row that names another is never sent before that one.
Result<TraceResult> replay_trace(const BenchContext& context, std::span<const TraceRow> rows);

}  // namespace proofledger
