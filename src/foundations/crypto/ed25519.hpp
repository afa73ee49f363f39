#pragma once

#include "base/bytes.hpp"

namespace proofledger {

/// 32 secret bytes from which a key is derived.
using KeySeed = FixedBytes<32, struct KeySeedTag>;
using PublicKey = FixedBytes<32, struct PublicKeyTag>;
using Signature = FixedBytes<64, struct SignatureTag>;

class SigningKey {
 public:
  explicit SigningKey(const KeySeed& seed);

  Signature sign(ByteSpan message) const;
  /// Hashes random bytes into the secret scalar of R, so that each call returns another valid signature.
  Signature sign_randomized(ByteSpan message) const;
  const PublicKey& get_public_key() const { return public_key_; }
  const KeySeed& get_seed() const { return seed_; }

 private:
  KeySeed seed_;
  PublicKey public_key_;
};

/// Returns true if `public_key` is the canonical encoding of a point of prime order, as the key of every seed is.
bool is_valid_public_key(const PublicKey& public_key);
/// The rule of execution for a key that a membership change adds. It also accepts a point of twice that order, which
/// stored blocks can contain. Neither result depends on the version of libsodium.
bool is_valid_member_key(const PublicKey& public_key);

/// The one Ed25519 verification rule of every node; docs/reference/formats.md specifies it.
bool verify_signature(const PublicKey& public_key, ByteSpan message, const Signature& signature);

}  // namespace proofledger
