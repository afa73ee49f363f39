// An insecure test double of crypto/ed25519.cpp and ed25519_bulk.cpp: a signature is a hash of the public key and the
// message.

#include "crypto/ed25519.hpp"

#include "base/time.hpp"
#include "crypto/ed25519_bulk.hpp"
#include "crypto/ed25519_member.hpp"
#include "crypto/ed25519_salted.hpp"
#include "simulator/signature_cost.hpp"

namespace proofledger {
namespace {

Signature compute_signature(const PublicKey& public_key, ByteSpan message) {
  HashDomain domain("");
  domain.key = public_key.bytes;
  Signature signature;
  std::ranges::copy(hash_bytes(domain, message).bytes, signature.bytes.begin());
  return signature;
}

}  // namespace

SigningKey::SigningKey(const KeySeed& seed)
    : seed_(seed), public_key_{hash_values(HashDomain("insecure Ed25519 key"), seed).bytes} {}

Signature SigningKey::sign(ByteSpan message) const {
  return compute_signature(public_key_, message);
}

// This scheme has only one valid signature for a message.
Signature SigningKey::sign_randomized(ByteSpan message) const {
  return sign(message);
}

Signature sign_with_salt(const SigningKey& key, ByteSpan message, const SignatureSalt&) {
  return key.sign(message);
}

bool is_valid_public_key(const PublicKey& public_key) {
  return public_key != PublicKey();
}

bool is_valid_member_key(const PublicKey& public_key) {
  return is_valid_public_key(public_key);
}

bool verify_signature(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  signature_cpu_time += 50us;
  return signature == compute_signature(public_key, message);
}

bool verify_member_signature(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  return verify_signature(public_key, message, signature);
}

std::vector<uint32_t> find_invalid_digest_signatures(std::span<const SignedDigest> digests, InstructionSet) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < digests.size(); ++index) {
    if (!verify_signature(digests[index].public_key, digests[index].digest.bytes, digests[index].signature))
      indexes.push_back(index);
  }
  return indexes;
}

SigningKeyList::SigningKeyList(std::vector<KeySeed> seeds, InstructionSet instruction_set)
    : instruction_set_(instruction_set) {
  std::ignore = instruction_set_;
  for (const KeySeed& seed : std::exchange(seeds, {})) public_keys_.push_back(SigningKey(seed).get_public_key());
}

SigningKeyList::~SigningKeyList() = default;

// These signatures have no nonce, and a simulation must be deterministic.
void SigningKeyList::randomize_nonces() {}

std::vector<Signature> SigningKeyList::sign_digests(std::span<const Hash> digests) const {
  std::vector<Signature> signatures(digests.size());
  for (size_t index = 0; index < digests.size(); ++index)
    signatures[index] = compute_signature(public_keys_[index], digests[index].bytes);
  return signatures;
}

}  // namespace proofledger
