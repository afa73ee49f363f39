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

/// A holder returns a DelayProbe at once.
using ReplicationMessage =
    std::variant<ReplicaSubscription, ReleasedHeader, HeaderHashRequest, ProofRequest, ProofResponse, DelayProbe>;

}  // namespace proofledger
