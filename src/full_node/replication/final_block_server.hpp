#pragma once

#include "availability/peer_table.hpp"
#include "chain/epoch_source.hpp"
#include "execution/pipeline.hpp"
#include "history/block_store.hpp"
#include "replication/messages.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Answers the requests of a restored holder's FinalBlockImporter from a replica's disk.
class FinalBlockServer {
 public:
  FinalBlockServer(const HolderContext& context, const EpochSource& epochs, const HeaderStore& header_store,
                   const BlockStore& block_store, const Pipeline& pipeline);

  /// Ignores `request` while the previous one of that holder is being read.
  void handle_request(uint32_t sender_index, const FinalBlocksRequest& request);

 private:
  /// Both are blocking.
  FinalityProof read_proof(Height first_height) const;
  FinalBlocks read_blocks(const FinalBlocksRequest& request, Height finalized_height) const;

  const HolderContext& context_;
  const EpochSource& epochs_;
  const HeaderStore& header_store_;
  const BlockStore& block_store_;
  const Pipeline& pipeline_;
  JobQueue& queue_;
  std::set<uint32_t> served_indexes_;
};

}  // namespace proofledger
