#pragma once

#include <cstddef>

namespace proofledger {

/// Of one job queue that reads pages of ids. Each thread keeps many reads in flight. More threads cost more CPU time,
/// and did not raise a disk's rate.
inline constexpr unsigned prefetch_thread_count = 4;
inline constexpr size_t prefetch_job_transaction_count_min = 256;

}  // namespace proofledger
