#pragma once

#include "chain/copy_guarantee.hpp"

namespace proofledger {

/// Returns the size of a release quorum: the holders that must have granted and synced a final height before any of
/// them gives its receipts or state to a client.
size_t compute_release_count(const Membership& membership);

}  // namespace proofledger
