#pragma once

#include "chain/chain_context.hpp"
#include "overlay/messages.hpp"

namespace proofledger {

/// Returns true if `sum.signature` is the sum of the signatures of `sum.signers`, which must have validator slots.
inline bool verify_vote_sum(const ChainContext& chain, const VoteSum& sum) {
  BlsKeySum keys;
  for (const uint16_t signer : sum.signers) keys.add(chain.voting_keys[signer]);
  const auto signature = BlsSignatureSum::deserialize(sum.signature);
  return signature && signature->verify(keys, sum.digest.bytes);
}

}  // namespace proofledger
