#pragma once

#include "bench/bench_context.hpp"
#include "bench/trace.hpp"

namespace proofledger {

/// Reads the senders' nonces, and returns a transaction for each row that is its own transaction_row.
Result<std::vector<Transaction>> sign_trace(const BenchContext& context, std::span<const TraceRow> rows);

/// Returns the largest offset.
Duration get_trace_length(std::span<const TraceRow> rows);

}  // namespace proofledger
