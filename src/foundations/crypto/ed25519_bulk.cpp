#include "crypto/ed25519_bulk.hpp"

#include <sodium.h>

#include <algorithm>

#include "base/assert.hpp"
#include "crypto/simd/backend.hpp"

namespace proofledger {
namespace {

using simd::Backend;
using simd::EncodedPoint;
using simd::SignatureParts;

/// Bounds the points that wait for their shared inversion to 160 KiB.
constexpr size_t chunk_size = 1024;

struct ChallengeInput {
  EncodedPoint commitment;
  PublicKey public_key;
  Hash digest;
};

struct NonceInput {
  Scalar prefix;
  Hash digest;
};

template <typename Container>
void erase_secrets(Container& container) {
  sodium_memzero(container.data(), container.size() * sizeof(container[0]));
}

template <typename Input>
std::vector<Scalar> hash_to_scalars(const Backend& backend, const std::vector<Input>& inputs) {
  std::vector<WideScalar> hashes = backend.hash_inputs(std::as_bytes(std::span(inputs)), sizeof(Input));
  std::vector<Scalar> scalars(hashes.size());
  std::ranges::transform(hashes, scalars.begin(), reduce_scalar);
  erase_secrets(hashes);
  return scalars;
}

void find_invalid_in_chunk(const Backend& backend, std::span<const SignedDigest> digests, uint32_t first_index,
                           std::vector<uint32_t>& indexes) {
  std::vector<ChallengeInput> inputs;
  inputs.reserve(digests.size());
  for (const auto& [public_key, digest, signature] : digests)
    inputs.push_back({std::bit_cast<SignatureParts>(signature).commitment, public_key, digest});
  const std::vector<Scalar> challenges = hash_to_scalars(backend, inputs);
  std::vector<simd::Equation> equations(digests.size());
  for (size_t index = 0; index < digests.size(); ++index) {
    const auto [commitment, response] = std::bit_cast<SignatureParts>(digests[index].signature);
    equations[index] = {.key = {digests[index].public_key.bytes},
                        .challenge = challenges[index],
                        .response = reduce_scalar({response}),
                        .claimed_commitment = commitment};
  }
  const auto commitments = backend.compute_commitments(equations);
  for (uint32_t index = 0; index < digests.size(); ++index) {
    const auto [commitment, response] = std::bit_cast<SignatureParts>(digests[index].signature);
    if (commitments[index] != commitment || equations[index].response != response)
      indexes.push_back(first_index + index);
  }
}

/// Returns for each seed the index of an equal one, which is at most its own. It compares only with the two preceding
/// seeds and the last repeated one. That finds a frequent seed, and unlike a map, its timing reveals only equality.
std::vector<size_t> find_equal_seeds(std::span<const KeySeed> seeds) {
  std::vector<size_t> sources(seeds.size());
  size_t repeated_index = 0;
  for (size_t index = 0; index < seeds.size(); ++index) {
    sources[index] = index;
    for (const size_t other : {repeated_index, index - 1, index - 2}) {
      if (other >= index || crypto_verify_32(seeds[index].bytes.data(), seeds[other].bytes.data()) != 0) continue;
      sources[index] = repeated_index = other;
      break;
    }
  }
  return sources;
}

}  // namespace

std::vector<uint32_t> find_invalid_digest_signatures(std::span<const SignedDigest> digests,
                                                     InstructionSet instruction_set) {
  // With one slot in use, a vector is no faster.
  if (digests.size() == 1) instruction_set = InstructionSet::portable;
  std::vector<uint32_t> indexes;
  for (uint32_t start = 0; start < digests.size(); start += chunk_size) {
    const std::span<const SignedDigest> chunk = digests.subspan(start, std::min(chunk_size, digests.size() - start));
    find_invalid_in_chunk(simd::get_backend(instruction_set), chunk, start, indexes);
  }
  return indexes;
}

SigningKeyList::SigningKeyList(std::vector<KeySeed> seeds, InstructionSet instruction_set)
    : instruction_set_(instruction_set) {
  const Backend& backend = simd::get_backend(instruction_set_);
  expanded_seeds_ = backend.hash_inputs(std::as_bytes(std::span(seeds)), sizeof(KeySeed));
  // A payout signs with one key only, and half of a benchmark's transfers come from one wallet.
  const std::vector<size_t> sources = find_equal_seeds(seeds);
  std::vector<Scalar> scalars;
  scalars.reserve(seeds.size());
  for (size_t index = 0; index < seeds.size(); ++index) {
    clamp_scalar(expanded_seeds_[index][0]);
    if (sources[index] == index) scalars.push_back(expanded_seeds_[index][0]);
  }
  const std::vector<EncodedPoint> points = backend.multiply_base_point(scalars);
  public_keys_.resize(seeds.size());
  for (size_t index = 0, point_index = 0; index < seeds.size(); ++index)
    public_keys_[index] =
        sources[index] == index ? PublicKey{points[point_index++].bytes} : public_keys_[sources[index]];
  erase_secrets(scalars);
  erase_secrets(seeds);
}

SigningKeyList::~SigningKeyList() {
  erase_secrets(expanded_seeds_);
}

// A nonce remains the hash of a secret and the digest, so a known or repeated mask reuses none for another digest.
void SigningKeyList::randomize_nonces() {
  Scalar mask;
  randombytes_buf(mask.bytes.data(), mask.bytes.size());
  for (WideScalar& expanded_seed : expanded_seeds_) {
    for (size_t index = 0; index < mask.bytes.size(); ++index) expanded_seed[1].bytes[index] ^= mask.bytes[index];
  }
}

std::vector<Signature> SigningKeyList::sign_digests(std::span<const Hash> digests) const {
  PROOFLEDGER_ASSERT(digests.size() == public_keys_.size(), "{} digests for {} keys", digests.size(),
                     public_keys_.size());
  const Backend& backend = simd::get_backend(instruction_set_);
  std::vector<NonceInput> nonce_inputs(digests.size());
  for (size_t index = 0; index < digests.size(); ++index)
    nonce_inputs[index] = {expanded_seeds_[index][1], digests[index]};
  std::vector<Scalar> nonces = hash_to_scalars(backend, nonce_inputs);
  const std::vector<EncodedPoint> commitments = backend.multiply_base_point(nonces);

  std::vector<ChallengeInput> challenge_inputs(digests.size());
  for (size_t index = 0; index < digests.size(); ++index)
    challenge_inputs[index] = {commitments[index], public_keys_[index], digests[index]};
  const std::vector<Scalar> challenges = hash_to_scalars(backend, challenge_inputs);
  std::vector<Signature> signatures(digests.size());
  for (size_t index = 0; index < digests.size(); ++index) {
    const Scalar response = multiply_and_add_scalars(challenges[index], expanded_seeds_[index][0], nonces[index]);
    signatures[index] = std::bit_cast<Signature>(SignatureParts{commitments[index], response});
  }
  erase_secrets(nonce_inputs);
  erase_secrets(nonces);
  return signatures;
}

}  // namespace proofledger
