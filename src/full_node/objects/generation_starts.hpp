#pragma once

// A recovery certifies its kept blocks before the start of its generation retires the wallets that they open. A copy
// whose last certificate is between the lock and that start would show those wallets as final, and not as retired.

#include <functional>

#include "chain/generation.hpp"
#include "ordering/manifest.hpp"

namespace proofledger {

using BlockReader = std::function<Result<OrderedBlockPtr>(const BlockKey&)>;

/// Returns the generation that the block of `header` starts. It calls `read_block` only if the header can be that of a
/// start.
Result<std::optional<Generation>> read_generation_start(const BlockHeader& header, const BlockReader& read_block);
/// The same, if that generation retires wallets.
Result<std::optional<Generation>> read_retiring_start(const BlockHeader& header, const BlockReader& read_block);

}  // namespace proofledger
