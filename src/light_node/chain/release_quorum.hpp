#pragma once

#include "chain/chain_context.hpp"
#include "chain/copy_guarantee.hpp"

namespace proofledger {

/// Returns the size of a release quorum: the holders that must have granted and synced a final height before any of
/// them gives its receipts or state to a client.
size_t compute_release_count(const Membership& membership);

/// Returns the size of a read quorum, which shares an honest holder with every release quorum.
size_t compute_read_count(const Membership& membership);

/// Returns true if the distinct members `holder_indexes` are a release quorum, in at least two failure domains.
bool has_release_quorum(const Membership& membership, std::span<const uint32_t> holder_indexes);

/// Returns a release quorum if `header` ends the epoch of `chain`, and otherwise 0. With that many custody signers,
/// every read quorum of the epoch has an honest holder that knows of its end.
size_t count_handover_signers_min(const ChainContext& chain, const BlockHeader& header);

}  // namespace proofledger
