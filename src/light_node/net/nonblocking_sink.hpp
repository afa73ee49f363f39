#pragma once

#include <spdlog/common.h>

namespace proofledger {

/// Returns a sink that writes to `descriptor`, and never waits for a reader that has stalled. It queues up to
/// `queued_size_max` bytes meanwhile, drops later records, and logs their count. `descriptor` must stay open.
spdlog::sink_ptr create_nonblocking_sink(int descriptor, size_t queued_size_max = size_t{1} << 20);

}  // namespace proofledger
