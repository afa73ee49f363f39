#pragma once

#include <cstdint>

namespace proofledger {

/// Bounds the memory of a node that replays final blocks faster than it can commit or index them.
inline constexpr uint64_t replay_transaction_count_max = 500'000;
/// One group of final blocks is committed while the next one executes.
inline constexpr uint64_t group_transaction_count_max = replay_transaction_count_max / 2;

}  // namespace proofledger
