#pragma once

#include "chain/epoch_source.hpp"

namespace proofledger {

/// Every certificate above one that finalizes an epoch's last block commits that block. If `highest_vote` does not, a
/// halt recovery has replaced the block, and adopting its hand-over would move the node to a lost chain.
Status check_handover_conflict(const Vote& highest_vote, const Handover& handover);

}  // namespace proofledger
