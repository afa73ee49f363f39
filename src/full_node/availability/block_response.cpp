#include "availability/block_response.hpp"

namespace proofledger {

Result<HashedBlockResponse> hash_block_response(BlockResponse response) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_manifest(response.manifest));
  if (response.batches.size() > response.manifest.batch_hashes.size()) {
    return make_error("block_data_mismatch", "response has {} batches, but its manifest lists {}",
                      response.batches.size(), response.manifest.batch_hashes.size());
  }
  HashedBlockResponse hashed{std::move(response.manifest)};
  hashed.batches.reserve(response.batches.size());
  for (Batch& batch : response.batches) hashed.batches.push_back(hash_batch(std::move(batch)));
  return hashed;
}

}  // namespace proofledger
