#include "crypto/ed25519.hpp"

#include <sodium.h>

#include <algorithm>
#include <optional>

#include "base/assert.hpp"
#include "base/hex.hpp"

namespace proofledger {
namespace {

/// libsodium's secret key: the seed, then the public key.
using SecretKey = std::array<uint8_t, crypto_sign_ed25519_SECRETKEYBYTES>;

bool verify_with_sodium(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  return crypto_sign_ed25519_verify_detached(signature.bytes.data(), message.data(), message.size(),
                                             public_key.bytes.data()) == 0;
}

/// Tests a signature with the key 7B and R = 9B + (0, -1), which only a cofactored equation accepts.
bool is_verification_cofactored() {
  const auto key = parse_fixed_hex<PublicKey>("b862409fb5c4c4123df2abf7462b88f041ad36dd6864ce872fd5472be363c5b1");
  const auto signature = parse_fixed_hex<Signature>(
      "2d0eddaa7bbbb138cfbb91dcec6f87e0022d0da91603414d0bf2223d3ddcc280"
      "295cde9a0798a79ac30c891b9d27c02f5e1e410f21c3dc429145165015715402");
  return verify_with_sodium(key.value(), as_byte_span(""), signature.value());
}

/// libsodium is linked dynamically, and a node with another rule would disagree on which transactions are valid.
void initialize_sodium() {
  static const bool is_usable = sodium_init() >= 0 && !is_verification_cofactored();
  PROOFLEDGER_ASSERT(is_usable, "libsodium {} failed to initialize, or its Ed25519 verification is not cofactorless",
                     sodium_version_string());
}

/// Returns the encoding of (-x, -y) for that of (x, y), or nothing if y is above p = 2^255 - 19.
std::optional<PublicKey> add_point_of_order_two(PublicKey point) {
  constexpr uint8_t sign_bit = 0x80;
  std::array<uint8_t, sizeof(PublicKey)> field_prime{};
  field_prime.fill(0xff);
  field_prime.front() = 0xed;
  field_prime.back() = 0x7f;
  const bool is_x_odd = (point.bytes.back() & sign_bit) != 0;
  point.bytes.back() &= field_prime.back();
  int borrow = 0;
  for (size_t index = 0; index < field_prime.size(); ++index) {
    const int difference = field_prime[index] - point.bytes[index] - borrow;
    point.bytes[index] = static_cast<uint8_t>(difference);
    borrow = difference < 0 ? 1 : 0;
  }
  if (borrow != 0) return std::nullopt;
  if (!is_x_odd) point.bytes.back() |= sign_bit;
  return point;
}

using ScalarBytes = std::array<uint8_t, crypto_core_ed25519_SCALARBYTES>;
using Sha512Digest = std::array<uint8_t, crypto_hash_sha512_BYTES>;

ScalarBytes hash_to_scalar(std::initializer_list<ByteSpan> parts) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteSpan part : parts) crypto_hash_sha512_update(&state, part.data(), part.size());
  Sha512Digest digest;
  crypto_hash_sha512_final(&state, digest.data());
  ScalarBytes scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), digest.data());
  sodium_memzero(digest.data(), digest.size());
  return scalar;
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

// RFC 8032, section 5.1.6, with r = SHA-512(prefix, 32 random bytes, message).
Signature SigningKey::sign_randomized(ByteSpan message) const {
  struct {
    /// The secret scalar, then the prefix.
    Sha512Digest expanded_key;
    ScalarBytes random_bytes;
    ScalarBytes commitment_scalar;
    ScalarBytes product;
  } secrets{};
  crypto_hash_sha512(secrets.expanded_key.data(), seed_.bytes.data(), seed_.bytes.size());
  secrets.expanded_key[0] &= 0xF8;
  secrets.expanded_key[31] = (secrets.expanded_key[31] & 0x7F) | 0x40;
  randombytes_buf(secrets.random_bytes.data(), secrets.random_bytes.size());
  secrets.commitment_scalar = hash_to_scalar({ByteSpan(secrets.expanded_key).last(32), secrets.random_bytes, message});

  Signature signature;
  const int status = crypto_scalarmult_ed25519_base_noclamp(signature.bytes.data(), secrets.commitment_scalar.data());
  PROOFLEDGER_ASSERT(status == 0, "the scalar of R is 0");
  const ScalarBytes challenge = hash_to_scalar({ByteSpan(signature.bytes).first(32), public_key_.bytes, message});
  crypto_core_ed25519_scalar_mul(secrets.product.data(), challenge.data(), secrets.expanded_key.data());
  crypto_core_ed25519_scalar_add(&signature.bytes[32], secrets.commitment_scalar.data(), secrets.product.data());
  sodium_memzero(&secrets, sizeof(secrets));
  return signature;
}

bool is_valid_public_key(const PublicKey& public_key) {
  initialize_sodium();
  // Before the fix of CVE-2025-69277, libsodium's subgroup check also passes the points of order 2 L. Of the points
  // that any version passes, [L + 1] P = P holds for exactly those of order L.
  static const auto order_plus_one =
      parse_fixed_hex<KeySeed>("eed3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010").value();
  PublicKey product;
  return crypto_scalarmult_ed25519_noclamp(product.bytes.data(), order_plus_one.bytes.data(),
                                           public_key.bytes.data()) == 0 &&
         product == public_key;
}

bool is_valid_member_key(const PublicKey& public_key) {
  if (is_valid_public_key(public_key)) return true;
  const std::optional<PublicKey> sum = add_point_of_order_two(public_key);
  return sum && is_valid_public_key(*sum);
}

bool verify_signature(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  initialize_sodium();
  return verify_with_sodium(public_key, message, signature);
}

}  // namespace proofledger
