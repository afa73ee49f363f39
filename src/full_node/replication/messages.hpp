#pragma once

// Messages between a replica and a holder that two holders do not exchange. See Tunnel for the others.

#include <variant>

#include "availability/messages.hpp"

namespace proofledger {

/// The first message of a replica on a link, after its AuthenticateRequest.
struct ReplicaSubscription {
  /// The sender's node_protocol_version, because the link also carries messages of holders.
  uint32_t version = 0;
};

/// The sender has released this block to its clients. A holder sends one for each block that it finalizes while it is
/// current, and one for each answerable HeaderHashRequest.
struct ReleasedHeader {
  Height height = 0;
  Hash header_hash;
};

struct HeaderHashRequest {
  Height height = 0;
};

/// Answered by a ProofResponse if the receiver has released that height, and can read it.
struct ProofRequest {
  Height first_height = 0;
};

struct ProofResponse {
  FinalityProof proof;
};

/// From a restored holder to a replica, which answers with FinalBlocks.
struct FinalBlocksRequest {
  uint64_t id = 0;
  /// 0 requests neither headers nor blocks.
  Height first_header_height = 0;
  Height first_block_height = 0;
  /// A replica in a later epoch than this one of the sender answers a request for blocks with its next hand-over.
  Epoch epoch = 0;
};

/// FinalBlocks::blocks ends with the block that reaches this size.
inline constexpr size_t final_blocks_size_target = size_t{4} << 20;

/// A proof that the replica lacks or cannot read has no headers.
struct FinalBlocks {
  /// Of the replica's last header.
  FinalityProof tip;
  /// The replica may have given receipts up to this height.
  Height finalized_height = 0;
  /// From `first_header_height`.
  FinalityProof proof;
  /// The encoded BlockData of consecutive headers of `proof`, from `first_block_height`.
  std::vector<Bytes> blocks;
  /// Of the replica's hand-over that ends the epoch of the request, if it has one. `proof` and `blocks` are then empty.
  FinalityProof epoch_end;
};

/// A part of the encoded FinalBlocks, because a block can exceed the message size of a client.
struct FinalBlocksChunk {
  uint64_t request_id = 0;
  Bytes bytes;
  bool is_last = false;
};

/// A holder returns a DelayProbe at once.
using ReplicationMessage = std::variant<ReplicaSubscription, ReleasedHeader, HeaderHashRequest, ProofRequest,
                                        ProofResponse, DelayProbe, FinalBlocksRequest, FinalBlocksChunk>;

}  // namespace proofledger
