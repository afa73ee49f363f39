#include "crypto/bls.hpp"

#include <blst.h>

#include <bit>
#include <string_view>

#include "base/hex.hpp"
#include "base/shared_lru_cache.hpp"

namespace proofledger {
namespace {

// The domain separation tags of the IETF proof-of-possession ciphersuite.
constexpr std::string_view signature_tag = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
constexpr std::string_view possession_tag = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
constexpr std::string_view key_info = "proofledger voting key";

BlsSignature compress_point(const blst_p2& point) {
  BlsSignature signature;
  blst_p2_compress(signature.bytes.data(), &point);
  return signature;
}

BlsUncompressedSignature serialize_point(const blst_p2& point) {
  BlsUncompressedSignature signature;
  blst_p2_serialize(signature.bytes.data(), &point);
  return signature;
}

blst_p2 make_projective(const blst_p2_affine& affine) {
  blst_p2 point;
  blst_p2_from_affine(&point, &affine);
  return point;
}

/// A validator signs each ballot's digest and then verifies its certificate, and an aggregator verifies many sums of
/// one digest, so recent results are cached. Messages are public.
blst_p2_affine hash_to_curve(ByteSpan message, std::string_view tag) {
  constexpr size_t cached_point_count = 8;
  static SharedLruCache<std::pair<std::string_view, Bytes>, blst_p2_affine> cache(cached_point_count);
  const std::pair key(tag, Bytes(message.begin(), message.end()));
  if (const auto cached = cache.find_value(key)) return *cached;
  blst_p2 point;
  blst_hash_to_g2(&point, message.data(), message.size(), as_byte_span(tag).data(), tag.size());
  blst_p2_affine affine;
  blst_p2_to_affine(&affine, &point);
  cache.insert_value(key, std::make_shared<const blst_p2_affine>(affine));
  return affine;
}

blst_p2 sign_with_tag(const blst_scalar& scalar, ByteSpan message, std::string_view tag) {
  blst_p2 point = make_projective(hash_to_curve(message, tag));
  blst_sign_pk_in_g1(&point, &point, &scalar);
  return point;
}

/// Checks the subgroup membership of both points, and that e(key, hash) * e(-generator, signature) is 1.
bool verify_with_tag(const blst_p1_affine& key, const blst_p2_affine& signature, ByteSpan message,
                     std::string_view tag) {
  if (blst_p1_affine_is_inf(&key) || blst_p2_affine_is_inf(&signature) || !blst_p1_affine_in_g1(&key) ||
      !blst_p2_affine_in_g2(&signature)) {
    return false;
  }
  const blst_p2_affine hash = hash_to_curve(message, tag);
  const std::array g2_points{&hash, &signature};
  const std::array g1_points{&key, &BLS12_381_NEG_G1};
  blst_fp12 product;
  // Unlike blst_core_verify_pk_in_g1(), this shares the squarings of the two Miller loops.
  blst_miller_loop_n(&product, g2_points.data(), g1_points.data(), g1_points.size());
  blst_final_exp(&product, &product);
  return blst_fp12_is_one(&product);
}

}  // namespace

BlsSigningKey::BlsSigningKey(const KeySeed& seed) {
  blst_scalar scalar;
  blst_keygen(&scalar, seed.bytes.data(), seed.bytes.size(), as_byte_span(key_info).data(), key_info.size());
  scalar_ = std::bit_cast<decltype(scalar_)>(scalar);
}

BlsSignature BlsSigningKey::sign(ByteSpan message) const {
  return compress_point(sign_with_tag(std::bit_cast<blst_scalar>(scalar_), message, signature_tag));
}

BlsUncompressedSignature BlsSigningKey::sign_uncompressed(ByteSpan message) const {
  return serialize_point(sign_with_tag(std::bit_cast<blst_scalar>(scalar_), message, signature_tag));
}

BlsSignature BlsSigningKey::prove_possession() const {
  return compress_point(sign_with_tag(std::bit_cast<blst_scalar>(scalar_), get_public_key().bytes, possession_tag));
}

BlsPublicKey BlsSigningKey::get_public_key() const {
  const auto scalar = std::bit_cast<blst_scalar>(scalar_);
  blst_p1 point;
  blst_sk_to_pk_in_g1(&point, &scalar);
  BlsPublicKey public_key;
  blst_p1_compress(public_key.bytes.data(), &point);
  return public_key;
}

bool verify_possession(const BlsPublicKey& public_key, const BlsSignature& proof) {
  blst_p1_affine key;
  blst_p2_affine signature;
  return blst_p1_uncompress(&key, public_key.bytes.data()) == BLST_SUCCESS &&
         blst_p2_uncompress(&signature, proof.bytes.data()) == BLST_SUCCESS &&
         verify_with_tag(key, signature, public_key.bytes, possession_tag);
}

Result<BlsKeySum> BlsKeySum::decompress(const BlsPublicKey& public_key) {
  blst_p1_affine affine;
  if (blst_p1_uncompress(&affine, public_key.bytes.data()) != BLST_SUCCESS || blst_p1_affine_is_inf(&affine)) {
    return make_error("voting_key_invalid", "voting key {} is not a finite point of the curve", format_hex(public_key));
  }
  blst_p1 point;
  blst_p1_from_affine(&point, &affine);
  BlsKeySum sum;
  sum.point_ = std::bit_cast<decltype(point_)>(point);
  return sum;
}

BlsKeySum BlsKeySum::sum_keys(std::span<const BlsKeySum* const> keys) {
  BlsKeySum sum;
  if (keys.empty()) return sum;
  // A decompressed key has z = 1, so x and y are its affine coordinates. blst then shares inversions among additions.
  std::vector<const blst_p1_affine*> points;
  points.reserve(keys.size());
  for (const BlsKeySum* key : keys) points.push_back(reinterpret_cast<const blst_p1_affine*>(key->point_.data()));
  blst_p1 point;
  blst_p1s_add(&point, points.data(), points.size());
  sum.point_ = std::bit_cast<decltype(point_)>(point);
  return sum;
}

void BlsKeySum::add(const BlsKeySum& other) {
  auto sum = std::bit_cast<blst_p1>(point_);
  const auto addend = std::bit_cast<blst_p1>(other.point_);
  blst_p1_add_or_double(&sum, &sum, &addend);
  point_ = std::bit_cast<decltype(point_)>(sum);
}

void BlsKeySum::subtract(const BlsKeySum& other) {
  auto point = std::bit_cast<blst_p1>(other.point_);
  blst_p1_cneg(&point, true);
  BlsKeySum negated;
  negated.point_ = std::bit_cast<decltype(point_)>(point);
  add(negated);
}

Result<BlsSignatureSum> BlsSignatureSum::decompress(const BlsSignature& signature) {
  blst_p2_affine affine;
  if (blst_p2_uncompress(&affine, signature.bytes.data()) != BLST_SUCCESS) {
    return make_error("signature_malformed", "BLS signature {} is not a point of the curve", format_hex(signature));
  }
  BlsSignatureSum sum;
  sum.point_ = std::bit_cast<decltype(point_)>(make_projective(affine));
  return sum;
}

Result<BlsSignatureSum> BlsSignatureSum::deserialize(const BlsUncompressedSignature& signature) {
  // blst would read a compressed point from the first half, and ignore the second.
  constexpr uint8_t compression_flag = 0x80;
  blst_p2_affine affine;
  if ((signature.bytes[0] & compression_flag) != 0 ||
      blst_p2_deserialize(&affine, signature.bytes.data()) != BLST_SUCCESS) {
    return make_error("signature_malformed", "uncompressed BLS signature is not a point of the curve");
  }
  BlsSignatureSum sum;
  sum.point_ = std::bit_cast<decltype(point_)>(make_projective(affine));
  return sum;
}

void BlsSignatureSum::add(const BlsSignatureSum& other) {
  auto sum = std::bit_cast<blst_p2>(point_);
  const auto addend = std::bit_cast<blst_p2>(other.point_);
  blst_p2_add_or_double(&sum, &sum, &addend);
  point_ = std::bit_cast<decltype(point_)>(sum);
}

BlsSignature BlsSignatureSum::compress() const {
  return compress_point(std::bit_cast<blst_p2>(point_));
}

BlsUncompressedSignature BlsSignatureSum::serialize() const {
  return serialize_point(std::bit_cast<blst_p2>(point_));
}

bool BlsSignatureSum::verify(const BlsKeySum& keys, ByteSpan message) const {
  const auto key_point = std::bit_cast<blst_p1>(keys.point_);
  const auto signature_point = std::bit_cast<blst_p2>(point_);
  blst_p1_affine key;
  blst_p2_affine signature;
  blst_p1_to_affine(&key, &key_point);
  blst_p2_to_affine(&signature, &signature_point);
  return verify_with_tag(key, signature, message, signature_tag);
}

}  // namespace proofledger
