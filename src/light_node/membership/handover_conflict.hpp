#pragma once

#include "chain/epoch_source.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Every certificate above one that finalizes an epoch's last block commits that block. If `highest_vote` does not, a
/// halt recovery has replaced the block, and adopting its hand-over would move the node to a lost chain.
Status check_handover_conflict(const Vote& highest_vote, const Handover& handover);

/// Returns how many of the consecutive `handovers` the final headers of `store` confirm by hash. Fails if those
/// conflict with one. Each hand-over must have one header.
Result<size_t> count_final_handovers(const HeaderStore& store, std::span<const Handover> handovers);

}  // namespace proofledger
