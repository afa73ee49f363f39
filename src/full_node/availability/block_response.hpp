#pragma once

#include "availability/messages.hpp"

namespace proofledger {

struct HashedBlockResponse {
  /// Valid.
  Manifest manifest;
  /// They may be none of the manifest's.
  std::vector<BatchPtr> batches;
};

/// Takes time in proportion to the transactions, so it belongs on a job queue.
Result<HashedBlockResponse> hash_block_response(BlockResponse response);

}  // namespace proofledger
