#include "chain/certificate.hpp"

#include "base/assert.hpp"
#include "base/hex.hpp"
#include "chain/signer_key_sum.hpp"

namespace proofledger {
namespace {

Status check_bitmap(const SignerSet& signers, size_t member_count) {
  const size_t expected_size = (member_count + 7) / 8;
  if (signers.bits.size() != expected_size) {
    return make_error("signers_malformed", "signer bitmap has {} bytes, expected {}", signers.bits.size(),
                      expected_size);
  }
  if (member_count % 8 != 0 && signers.bits.back() >> (member_count % 8) != 0) {
    return make_error("signers_malformed", "signer bitmap has a bit at or above the validator count {}", member_count);
  }
  return {};
}

}  // namespace

SignerSet SignerSet::create_empty(size_t member_count) {
  return {Bytes((member_count + 7) / 8)};
}

bool SignerSet::contains(uint32_t index) const {
  return index / 8 < bits.size() && (bits[index / 8] & (1U << (index % 8))) != 0;
}

void SignerSet::insert(uint32_t index) {
  PROOFLEDGER_ASSERT(index / 8 < bits.size(), "index {} is outside a bitmap of {} bytes", index, bits.size());
  bits[index / 8] |= static_cast<uint8_t>(1U << (index % 8));
}

Hash hash_vote(const Hash& chain_id, const Vote& vote) {
  return hash_values(HashDomain("proofledger vote"), chain_id, vote);
}

Status verify_quorum_signature(const ChainContext& chain, const Hash& digest, const AggregateSignature& aggregate) {
  // With equal stakes, the absent validators are fewer than half as many as the signers.
  SignerKeySum all_keys;
  return verify_quorum_signature(chain, digest, aggregate, all_keys);
}

Status verify_quorum_signature(const ChainContext& chain, const Hash& digest, const AggregateSignature& aggregate,
                               SignerKeySum& key_sum) {
  const auto& validators = chain.membership.validators;
  PROOFLEDGER_RETURN_IF_ERROR(check_bitmap(aggregate.signers, validators.size()));
  uint64_t stake = 0;
  std::vector<const BlsKeySum*> added_keys;
  std::vector<const BlsKeySum*> removed_keys;
  for (uint32_t index = 0; index < validators.size(); ++index) {
    const bool is_signer = aggregate.signers.contains(index);
    if (validators[index].stake == 0) {
      if (is_signer) return make_error("signers_malformed", "signer {} is a vacant slot", index);
      continue;
    }
    if (is_signer) stake += validators[index].stake;
    const bool is_in_sum = !key_sum.signers || key_sum.signers->contains(index);
    if (is_signer != is_in_sum) (is_signer ? added_keys : removed_keys).push_back(&chain.voting_keys[index]);
  }
  if (!chain.is_quorum(stake)) {
    return make_error("quorum_missing", "signers hold stake {} of {}, expected over two-thirds", stake,
                      chain.total_stake);
  }
  const auto signature = BlsSignatureSum::decompress(aggregate.signature);
  PROOFLEDGER_RETURN_IF_ERROR(signature);
  BlsKeySum keys = key_sum.signers ? key_sum.keys : chain.voting_key_total;
  keys.add(BlsKeySum::sum_keys(added_keys));
  keys.subtract(BlsKeySum::sum_keys(removed_keys));
  if (!signature->verify(keys, digest.bytes)) {
    return make_error("quorum_signature_invalid", "aggregate signature over {} does not verify", format_hex(digest));
  }
  key_sum = {aggregate.signers, keys};
  return {};
}

QuorumCertificate make_genesis_certificate(const ChainContext& chain) {
  const BlockReference base = make_reference(chain.base_header);
  return {.vote = {.epoch = chain.membership.epoch, .tip = base, .justify_tip = base}};
}

Status verify_quorum_certificate(const ChainContext& chain, const QuorumCertificate& certificate) {
  const Vote& vote = certificate.vote;
  if (vote.epoch != chain.membership.epoch) {
    return make_error("epoch_mismatch", "certificate has epoch {}, expected {}", vote.epoch, chain.membership.epoch);
  }
  if (vote.rank.view != 0)
    return verify_quorum_signature(chain, hash_vote(chain.chain_id, vote), certificate.aggregate);
  if (certificate != make_genesis_certificate(chain)) {
    return make_error("certificate_invalid", "certificate has view 0 but is not the genesis certificate");
  }
  return {};
}

Status verify_finality_linkage(const FinalityProof& proof) {
  if (proof.headers.empty() || proof.headers.size() > finality_header_count_max) {
    return make_error("header_count_invalid", "finality proof has {} headers, expected 1 to {}", proof.headers.size(),
                      finality_header_count_max);
  }
  const Vote& vote = proof.certificate.vote;
  if (!proof.certificate.is_finalizing()) {
    return make_error("certificate_not_finalizing",
                      "certificate has view {} and justify view {}, so it finalizes nothing", vote.rank.view,
                      vote.justify_rank.view);
  }
  if (const BlockReference last = make_reference(proof.headers.back()); vote.justify_tip != last) {
    return make_error("certificate_block_mismatch", "certificate finalizes {} at height {}, expected {} at height {}",
                      format_hex(vote.justify_tip.header_hash), vote.justify_tip.height, format_hex(last.header_hash),
                      last.height);
  }
  return verify_header_chain(proof.headers);
}

Status verify_finality_proof(const ChainContext& chain, const FinalityProof& proof) {
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality_linkage(proof));
  return verify_quorum_certificate(chain, proof.certificate);
}

}  // namespace proofledger
