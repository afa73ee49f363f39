#pragma once

#include "chain/custody.hpp"
#include "chain/halt_recovery.hpp"

namespace proofledger {

/// Proves that a locked block has had custody, so honest holders have accepted its timestamp and its membership change.
struct LockProof {
  /// Of the vote that locked the block.
  QuorumCertificate justify;
  /// Its links end at the order tip of `justify`.
  LinkedBlock block;
  /// The custody certificate of that order tip.
  std::vector<CustodyAttestation> attestations;
  uint64_t generation = 0;

  bool operator==(const LockProof&) const = default;
};

/// Checks the links and the attestations, but not the signature of proof.justify.
Status verify_lock_proof(const ChainContext& chain, const LockProof& proof);

}  // namespace proofledger
