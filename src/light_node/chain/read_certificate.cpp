#include "chain/read_certificate.hpp"

namespace proofledger {

Hash hash_challenge(const Hash& challenge) {
  return hash_values(HashDomain("proofledger read challenge"), challenge);
}

Hash hash_head_claim(const Hash& chain_id, const Hash& challenge_root, const SignedHead& head,
                     const Hash& header_hash) {
  return hash_values(HashDomain("proofledger signed head"), chain_id, challenge_root, head.height, header_hash,
                     head.change_height);
}

bool verify_signed_head(const ChainContext& chain, const Hash& challenge_root, const SignedHead& head,
                        const Hash& header_hash) {
  const NodeId holder = make_producer_id(head.holder_index);
  return chain.is_member(holder) &&
         verify_signature(chain.get_identity_key(holder),
                          hash_head_claim(chain.chain_id, challenge_root, head, header_hash).bytes, head.signature);
}

}  // namespace proofledger
