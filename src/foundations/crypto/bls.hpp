#pragma once

// BLS12-381 aggregate signatures: minimal-public-key variant, proof-of-possession scheme.

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "crypto/ed25519.hpp"

namespace proofledger {

using BlsPublicKey = FixedBytes<48, struct BlsPublicKeyTag>;
using BlsSignature = FixedBytes<96, struct BlsSignatureTag>;
/// Twice the size of a BlsSignature, but decoded without a square root: in about 1 us instead of 45.
using BlsUncompressedSignature = FixedBytes<192, struct BlsUncompressedSignatureTag>;

class BlsSigningKey {
 public:
  /// Derives a key that is independent of the Ed25519 key of the same seed.
  explicit BlsSigningKey(const KeySeed& seed);

  BlsSignature sign(ByteSpan message) const;
  BlsUncompressedSignature sign_uncompressed(ByteSpan message) const;
  BlsSignature prove_possession() const;
  BlsPublicKey get_public_key() const;

 private:
  std::array<uint64_t, 4> scalar_{};
};

/// Checks the subgroup membership of `public_key` and its proof of possession.
bool verify_possession(const BlsPublicKey& public_key, const BlsSignature& proof);

/// A decompressed public key or a sum of them. Default-constructed, it is the empty sum.
class BlsKeySum {
 public:
  /// Does not check subgroup membership: `public_key` must have passed verify_possession() once.
  static Result<BlsKeySum> decompress(const BlsPublicKey& public_key);

  /// Returns the sum of `keys`, which must all be unmodified results of decompress(). Faster than add() for each.
  static BlsKeySum sum_keys(std::span<const BlsKeySum* const> keys);

  void add(const BlsKeySum& other);
  void subtract(const BlsKeySum& other);

 private:
  friend class BlsSignatureSum;
  std::array<uint64_t, 18> point_{};
};

/// A decompressed signature or a sum of them. Default-constructed, it is the empty sum.
class BlsSignatureSum {
 public:
  static Result<BlsSignatureSum> decompress(const BlsSignature& signature);
  static Result<BlsSignatureSum> deserialize(const BlsUncompressedSignature& signature);

  void add(const BlsSignatureSum& other);
  BlsSignature compress() const;
  BlsUncompressedSignature serialize() const;
  /// Checks subgroup membership of the sum, and that every key in `keys` signed `message`. An empty sum fails.
  bool verify(const BlsKeySum& keys, ByteSpan message) const;

 private:
  std::array<uint64_t, 36> point_{};
};

}  // namespace proofledger
