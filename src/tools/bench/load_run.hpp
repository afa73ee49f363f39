#pragma once

#include "bench/bench_context.hpp"
#include "bench/load_options.hpp"

namespace proofledger {

/// Sends the reference traffic on a fixed schedule, whatever the cluster answers, and waits for the receipts. Fails
/// with "start_time_passed", and sends nothing, if the preparation ends after the start time.
Result<BenchReport> run_load(const BenchContext& context, const LoadOptions& options);

}  // namespace proofledger
