#include "chain/read_certificate.hpp"

#include <map>

#include "chain/release_quorum.hpp"
#include "crypto/merkle.hpp"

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

Status verify_read_certificate(const ChainContext& chain, const Hash& challenge, const ReadCertificate& certificate,
                               std::span<const BlockHeader> ancestors, const BlockHeader& header) {
  const auto reject = [](std::string_view fault) {
    return make_error("read_certificate_invalid", "the read certificate {}", fault);
  };
  const Hash leaf = hash_challenge(challenge);
  const std::optional<Hash> root = compute_multiproof_root(
      {certificate.challenge_count, {&certificate.challenge_index, 1}, {&leaf, 1}, certificate.siblings});
  if (!root) return reject("has no Merkle path of the challenge");
  const std::vector<SignedHead>& heads = certificate.heads;
  if (heads.size() < compute_read_count(chain.membership) ||
      std::ranges::adjacent_find(heads, std::greater_equal(), &SignedHead::holder_index) != heads.end()) {
    return reject("has no read quorum of ascending signers");
  }
  std::map<Height, Hash> header_hashes{{header.height, hash_header(header)}};
  const BlockHeader* child = &header;
  for (auto parent = ancestors.rbegin(); parent != ancestors.rend(); child = &*parent++) {
    if (hash_header(*parent) != child->parent_hash) return reject("has ancestors that do not lead to the block");
    header_hashes.emplace(parent->height, child->parent_hash);
  }
  for (const SignedHead& head : heads) {
    const auto entry = header_hashes.find(head.height);
    if (entry == header_hashes.end() || head.change_height > header.height) return reject("has a head above the block");
    if (!verify_signed_head(chain, *root, head, entry->second)) return reject("has an invalid signature");
  }
  return {};
}

}  // namespace proofledger
