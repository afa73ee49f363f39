#include "chain/custody.hpp"

#include <set>

#include "crypto/ed25519_bulk.hpp"
#include "crypto/ed25519_member.hpp"

namespace proofledger {
namespace {

Status check_holder(const Membership& membership, uint32_t producer_index) {
  if (producer_index >= membership.producers.size()) {
    return make_error("custody_signer_invalid", "producer_index is {}, expected less than {}", producer_index,
                      membership.producers.size());
  }
  if (membership.producers[producer_index].is_vacant()) {
    return make_error("custody_signer_invalid", "producer_index {} is a vacant slot", producer_index);
  }
  return {};
}

}  // namespace

Hash hash_custody_claim(const ChainContext& chain, const BlockKey& block, uint64_t generation) {
  const Hash claim = hash_values(HashDomain("proofledger custody"), chain.chain_id, chain.membership.epoch, block);
  // The lock proofs of version 0.2.1 have the claims of generation 0.
  return generation == 0 ? claim : hash_values(HashDomain("proofledger generation custody"), claim, generation);
}

Status verify_custody_attestation(const ChainContext& chain, const BlockKey& block, uint64_t generation,
                                  const CustodyAttestation& attestation) {
  PROOFLEDGER_RETURN_IF_ERROR(check_holder(chain.membership, attestation.producer_index));
  const PublicKey& key = chain.membership.producers[attestation.producer_index].identity_key;
  if (!verify_member_signature(key, hash_custody_claim(chain, block, generation).bytes, attestation.signature)) {
    return make_error("custody_signature_invalid", "custody attestation of producer {} for height {} does not verify",
                      attestation.producer_index, block.height);
  }
  return {};
}

Status check_custody_policy(const Membership& membership, std::span<const CustodyAttestation> attestations) {
  std::set<uint32_t> failure_domains;
  uint32_t archive_count = 0;
  for (size_t offset = 0; offset < attestations.size(); ++offset) {
    const uint32_t index = attestations[offset].producer_index;
    PROOFLEDGER_RETURN_IF_ERROR(check_holder(membership, index));
    if (offset != 0 && index <= attestations[offset - 1].producer_index) {
      return make_error("custody_signer_invalid", "producer_index {} follows {}, expected strictly ascending order",
                        index, attestations[offset - 1].producer_index);
    }
    failure_domains.insert(membership.producers[index].failure_domain);
    if (membership.producers[index].is_archive) ++archive_count;
  }
  const CustodyPolicy& policy = membership.custody_policy;
  if (attestations.size() < policy.signer_count_min || failure_domains.size() < policy.failure_domain_count_min ||
      archive_count < policy.archive_count_min) {
    return make_error("custody_insufficient",
                      "custody has {} signers, {} failure domains and {} archives, expected at least {}, {} and {}",
                      attestations.size(), failure_domains.size(), archive_count, policy.signer_count_min,
                      policy.failure_domain_count_min, policy.archive_count_min);
  }
  return {};
}

Status verify_custody_certificate(const ChainContext& chain, const CustodyCertificate& certificate) {
  PROOFLEDGER_RETURN_IF_ERROR(check_custody_policy(chain.membership, certificate.attestations));
  const Hash digest = hash_custody_claim(chain, certificate.block, certificate.generation);
  std::vector<SignedDigest> digests;
  digests.reserve(certificate.attestations.size());
  for (const CustodyAttestation& attestation : certificate.attestations) {
    digests.push_back(
        {chain.membership.producers[attestation.producer_index].identity_key, digest, attestation.signature});
  }
  const std::vector<uint32_t> invalid_indexes = find_invalid_digest_signatures(digests);
  if (invalid_indexes.empty()) return {};
  return verify_custody_attestation(chain, certificate.block, certificate.generation,
                                    certificate.attestations[invalid_indexes.front()]);
}

}  // namespace proofledger
