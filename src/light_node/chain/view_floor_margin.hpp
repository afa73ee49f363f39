#pragma once

#include "chain/halt_recovery.hpp"

namespace proofledger {

/// A certificate over this many views above its block's timestamp, and above the number of the block's generation,
/// follows a later recovery. It covers the views that fail between a draft and the certificate of the next new block.
inline constexpr View view_floor_margin = 1000 / milliseconds_per_view;

}  // namespace proofledger
