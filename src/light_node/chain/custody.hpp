#pragma once

#include "chain/chain_context.hpp"

namespace proofledger {

/// A holder's signed claim that a block, and all its ancestors that are not final yet, are durable on its disk.
struct CustodyAttestation {
  uint32_t producer_index = 0;
  Signature signature;

  bool operator==(const CustodyAttestation&) const = default;
};

struct CustodyCertificate {
  BlockKey block;
  /// In strictly ascending order of producer_index.
  std::vector<CustodyAttestation> attestations;
  /// The highest generation number that each signer had synced or finalized.
  uint64_t generation = 0;
};

/// Returns the message that holders sign. It binds the chain id, the epoch and the generation.
Hash hash_custody_claim(const ChainContext& chain, const BlockKey& block, uint64_t generation);

Status verify_custody_attestation(const ChainContext& chain, const BlockKey& block, uint64_t generation,
                                  const CustodyAttestation& attestation);

/// Checks the signers' order, count, failure domains and archives against the policy, but not their signatures.
Status check_custody_policy(const Membership& membership, std::span<const CustodyAttestation> attestations);

Status verify_custody_certificate(const ChainContext& chain, const CustodyCertificate& certificate);

}  // namespace proofledger
