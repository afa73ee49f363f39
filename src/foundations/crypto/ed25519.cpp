#include "crypto/ed25519.hpp"

#include <sodium.h>

#include <algorithm>
#include <optional>

#include "base/assert.hpp"
#include "crypto/ed25519_member.hpp"
#include "crypto/ed25519_salted.hpp"
#include "crypto/simd/backend.hpp"

namespace proofledger {
namespace {

/// libsodium's secret key: the seed, then the public key.
using SecretKey = std::array<uint8_t, crypto_sign_ed25519_SECRETKEYBYTES>;

constexpr simd::EncodedPoint identity_point{{1}};
/// (0, -1).
constexpr auto order_two_point = std::bit_cast<simd::EncodedPoint>(
    std::array<uint64_t, 4>{UINT64_MAX - 19, UINT64_MAX, UINT64_MAX, UINT64_MAX >> 1});

void initialize_sodium() {
  static const bool is_usable = sodium_init() >= 0;
  PROOFLEDGER_ASSERT(is_usable, "libsodium {} failed to initialize", sodium_version_string());
}

Scalar hash_to_scalar(std::initializer_list<ByteSpan> parts) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteSpan part : parts) crypto_hash_sha512_update(&state, part.data(), part.size());
  WideScalar digest;
  crypto_hash_sha512_final(&state, reinterpret_cast<uint8_t*>(&digest));
  const Scalar scalar = reduce_scalar(digest);
  sodium_memzero(&digest, sizeof(digest));
  return scalar;
}

/// Returns nothing if the signature's response is not reduced.
std::optional<simd::Equation> make_equation(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  const auto [commitment, response] = std::bit_cast<simd::SignatureParts>(signature);
  if (reduce_scalar({response}) != response) return std::nullopt;
  return simd::Equation{.key = {public_key.bytes},
                        .challenge = hash_to_scalar({commitment.bytes, public_key.bytes, message}),
                        .response = response,
                        .claimed_commitment = commitment};
}

}  // namespace

SigningKey::SigningKey(const KeySeed& seed) : seed_(seed) {
  initialize_sodium();
  SecretKey secret_key;
  crypto_sign_ed25519_seed_keypair(public_key_.bytes.data(), secret_key.data(), seed.bytes.data());
  sodium_memzero(secret_key.data(), secret_key.size());
}

Signature SigningKey::sign(ByteSpan message) const {
  SecretKey secret_key;
  std::ranges::copy(public_key_.bytes, std::ranges::copy(seed_.bytes, secret_key.begin()).out);
  Signature signature;
  crypto_sign_ed25519_detached(signature.bytes.data(), nullptr, message.data(), message.size(), secret_key.data());
  sodium_memzero(secret_key.data(), secret_key.size());
  return signature;
}

Signature SigningKey::sign_randomized(ByteSpan message) const {
  SignatureSalt salt;
  randombytes_buf(salt.bytes.data(), salt.bytes.size());
  return sign_with_salt(*this, message, salt);
}

// RFC 8032, section 5.1.6, with r = SHA-512(salt, prefix, message). If the prefix came first, sign() of the salt and
// the message would use the same r, so a known salt could reveal the secret scalar.
Signature sign_with_salt(const SigningKey& key, ByteSpan message, const SignatureSalt& salt) {
  const KeySeed& seed = key.get_seed();
  struct {
    /// The secret scalar, then the prefix.
    WideScalar expanded_seed;
    Scalar nonce;
  } secrets{};
  crypto_hash_sha512(reinterpret_cast<uint8_t*>(&secrets.expanded_seed), seed.bytes.data(), seed.bytes.size());
  clamp_scalar(secrets.expanded_seed[0]);
  secrets.nonce = hash_to_scalar({salt.bytes, secrets.expanded_seed[1].bytes, message});

  simd::SignatureParts parts;
  const int status = crypto_scalarmult_ed25519_base_noclamp(parts.commitment.bytes.data(), secrets.nonce.bytes.data());
  PROOFLEDGER_ASSERT(status == 0, "the scalar of R is 0");
  const Scalar challenge = hash_to_scalar({parts.commitment.bytes, key.get_public_key().bytes, message});
  parts.response = multiply_and_add_scalars(challenge, secrets.expanded_seed[0], secrets.nonce);
  sodium_memzero(&secrets, sizeof(secrets));
  return std::bit_cast<Signature>(parts);
}

bool is_valid_public_key(const PublicKey& public_key) {
  return simd::portable_backend.compute_torsion({public_key.bytes}) == identity_point;
}

bool is_valid_member_key(const PublicKey& public_key) {
  const std::optional<simd::EncodedPoint> torsion = simd::portable_backend.compute_torsion({public_key.bytes});
  return torsion == identity_point || torsion == order_two_point;
}

bool verify_signature(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  const std::optional<simd::Equation> equation = make_equation(public_key, message, signature);
  return equation &&
         simd::portable_backend.compute_commitments({&*equation, 1}).front() == equation->claimed_commitment;
}

bool verify_member_signature(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  const std::optional<simd::Equation> equation = make_equation(public_key, message, signature);
  return equation && simd::portable_backend.compute_member_commitment(*equation) == equation->claimed_commitment;
}

}  // namespace proofledger
