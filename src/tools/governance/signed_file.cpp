#include "governance/signed_file.hpp"

#include "base/hex.hpp"
#include "chain/epoch_history.hpp"
#include "chain/public_key_text.hpp"

namespace proofledger {

void insert_signature(std::vector<GovernanceSignature>& signatures, const GovernanceSignature& signature) {
  const auto position = std::ranges::lower_bound(signatures, signature.key_index, {}, &GovernanceSignature::key_index);
  if (position == signatures.end() || position->key_index != signature.key_index)
    signatures.insert(position, signature);
}

Status add_governance_signature(const Membership& membership, const Hash& digest, const SigningKey& key,
                                std::vector<GovernanceSignature>& signatures) {
  const std::vector<PublicKey>& keys = membership.governance_keys;
  const auto found = std::ranges::find(keys, key.get_public_key());
  if (found == keys.end()) {
    return make_error("governance_unauthorized", "public key {} is not a governance key of epoch {}",
                      format_public_key(key.get_public_key()), membership.epoch);
  }
  insert_signature(signatures, {static_cast<uint32_t>(found - keys.begin()), key.sign(digest.bytes)});
  return {};
}

Status merge_change_signatures(const Hash& digest, std::vector<GovernanceSignature>& signatures,
                               const Hash& other_digest, std::span<const GovernanceSignature> other_signatures) {
  if (other_digest != digest) {
    return make_error("change_mismatch", "the digest is {}, expected {} as in the first file", format_hex(other_digest),
                      format_hex(digest));
  }
  for (const GovernanceSignature& signature : other_signatures) insert_signature(signatures, signature);
  return {};
}

Status verify_partial_signatures(const Membership& membership, const Hash& digest,
                                 std::span<const GovernanceSignature> signatures) {
  return verify_governance_claim({.governance_keys = membership.governance_keys}, digest, signatures);
}

Bytes encode_handovers(const EpochSource& epochs, Epoch epoch) {
  std::vector<Handover> handovers = epochs.read_handovers(0, SIZE_MAX);
  handovers.resize(epoch);
  return encode(handovers);
}

Result<std::shared_ptr<const ChainContext>> derive_file_chain(const std::shared_ptr<const ChainContext>& genesis,
                                                              const Hash& chain_id, ByteSpan handovers) {
  if (chain_id != genesis->chain_id) {
    return make_error("chain_mismatch", "chain_id is {}, expected the genesis' {}", format_hex(chain_id),
                      format_hex(genesis->chain_id));
  }
  const auto decoded = decode<std::vector<Handover>>(handovers);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  EpochHistory epochs(genesis);
  return epochs.add_handovers(*decoded).map([&] { return epochs.get_chain(); });
}

}  // namespace proofledger
