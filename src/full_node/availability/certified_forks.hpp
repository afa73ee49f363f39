#pragma once

#include "availability/custody_tracker.hpp"

namespace proofledger {

/// The blocks with a custody certificate that are not on the chain but extend its final part. A later leader can
/// finalize them with that certificate, so a signer that has lost its disk must store them again.
struct CertifiedForks {
  /// The certified blocks without a certified descendant, by descending height.
  std::vector<BlockKey> tips;
  /// The tips and their ancestors that are not known to be on disk. An unknown block hides its ancestors.
  std::vector<BlockKey> missing_blocks;
};

/// Visits at most tail_block_count_max blocks, and bounds both lists.
CertifiedForks find_certified_forks(const BlockTree& tree, const CustodyTracker& custody);

}  // namespace proofledger
