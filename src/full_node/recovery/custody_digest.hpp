#pragma once

#include "recovery/recovery_context.hpp"

namespace proofledger {

/// What a holder computes from its disk for a custody check.
struct CustodyDigest {
  /// Covers the headers and blocks of `stored_heights`. It is never sent: see bind_custody_digest().
  Hash digest;
  std::vector<Height> stored_heights;
  /// The final blocks that are missing or corrupt.
  std::vector<BlockKey> damaged_blocks;
};

/// Fails like HeaderStore::read_header(). Blocking.
Result<CustodyDigest> compute_custody_digest(const RecoveryContext& context, const CustodyCheck& check);

/// Returns the answer of one holder. No other holder's answer follows from it, so forwarding a check gains nothing.
Hash bind_custody_digest(const Hash& digest, uint32_t holder_index);

}  // namespace proofledger
