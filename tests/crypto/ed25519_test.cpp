// Pins the verification rule of docs/reference/formats.md. Nodes that disagree on one of these cases would disagree on
// whether a transaction is valid.

#include "crypto/ed25519.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <set>
#include "base/codec.hpp"

#include "base/hex.hpp"
#include "crypto/ed25519_bulk.hpp"
#include "crypto/ed25519_member.hpp"
#include "crypto/ed25519_salted.hpp"

namespace proofledger {
namespace {

/// A scalar or an encoded point.
using Element = FixedBytes<32, struct ElementTag>;

Element parse_element(std::string_view hex) {
  return parse_fixed_hex<Element>(hex).value();
}

const Element identity_point{{1}};
const Element order_two_point = parse_element("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f");
const Element group_order = parse_element("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
const Element secret_scalar{{7}};
const Element nonce_scalar{{9}};

Element multiply_base(const Element& scalar) {
  Element point;
  EXPECT_EQ(crypto_scalarmult_ed25519_base_noclamp(point.bytes.data(), scalar.bytes.data()), 0);
  return point;
}

Element add_points(const Element& left, const Element& right) {
  Element sum;
  EXPECT_EQ(crypto_core_ed25519_add(sum.bytes.data(), left.bytes.data(), right.bytes.data()), 0);
  return sum;
}

/// A signature (R, S) under the key A, built from chosen points.
struct CraftedSignature {
  /// Sets S = nonce + challenge * secret, where challenge = SHA-512(R, A, message) mod L.
  CraftedSignature(const Element& key_point, const Element& secret, const Element& commitment_point,
                   const Element& nonce, uint8_t message_byte = 0)
      : key(key_point), commitment(commitment_point), message{{message_byte}} {
    const Bytes input = encode(std::array{commitment.bytes, key.bytes, message.bytes});
    std::array<uint8_t, crypto_hash_sha512_BYTES> digest{};
    crypto_hash_sha512(digest.data(), input.data(), input.size());
    crypto_core_ed25519_scalar_reduce(challenge.bytes.data(), digest.data());
    Element product;
    crypto_core_ed25519_scalar_mul(product.bytes.data(), challenge.bytes.data(), secret.bytes.data());
    crypto_core_ed25519_scalar_add(response.bytes.data(), product.bytes.data(), nonce.bytes.data());
  }

  SignedDigest make_signed_digest() const {
    return {{key.bytes}, message, decode<Signature>(encode(std::array{commitment, response})).value()};
  }

  bool verify() const {
    const SignedDigest signed_digest = make_signed_digest();
    const bool is_valid = verify_signature(signed_digest.public_key, message.bytes, signed_digest.signature);
    EXPECT_EQ(crypto_sign_ed25519_verify_detached(signed_digest.signature.bytes.data(), message.bytes.data(),
                                                  sizeof(message), key.bytes.data()) == 0,
              is_valid);
    EXPECT_EQ(verify_member_signature(signed_digest.public_key, message.bytes, signed_digest.signature), is_valid);
    for (const InstructionSet instruction_set : list_supported_instruction_sets()) {
      // The longer list gets a table of its key.
      for (const size_t count : {2, 16}) {
        EXPECT_EQ(find_invalid_digest_signatures(std::vector(count, signed_digest), instruction_set).size(),
                  is_valid ? 0 : count)
            << get_instruction_set_name(instruction_set);
      }
    }
    return is_valid;
  }

  Element key;
  Element commitment;
  Hash message;
  Element challenge;
  Element response;
};

TEST(Ed25519Test, MatchesTheFirstVectorOfRfc8032) {
  const SigningKey key({parse_element("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60").bytes});
  EXPECT_EQ(format_hex(key.get_public_key()), "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  EXPECT_EQ(format_hex(key.sign({})),
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
            "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
}

TEST(Ed25519Test, RejectsAnotherMessageKeyOrSignature) {
  const SigningKey key(KeySeed{{1}});
  const ByteSpan message = as_byte_span("message");
  Signature signature = key.sign(message);
  EXPECT_TRUE(verify_signature(key.get_public_key(), message, signature));
  EXPECT_FALSE(verify_signature(key.get_public_key(), message.first(6), signature));
  EXPECT_FALSE(verify_signature(SigningKey(KeySeed{{2}}).get_public_key(), message, signature));
  for (uint8_t& byte : signature.bytes) {
    byte ^= 0x80;
    EXPECT_FALSE(verify_signature(key.get_public_key(), message, signature));
    EXPECT_FALSE(verify_member_signature(key.get_public_key(), message, signature));
    byte ^= 0x80;
  }
}

TEST(Ed25519Test, RejectsAResponseThatIsNotReduced) {
  CraftedSignature signature(multiply_base(secret_scalar), secret_scalar, multiply_base(nonce_scalar), nonce_scalar);
  ASSERT_TRUE(signature.verify());
  sodium_add(signature.response.bytes.data(), group_order.bytes.data(), group_order.bytes.size());
  EXPECT_FALSE(signature.verify());
}

TEST(Ed25519Test, RejectsSmallOrderKeysInAnyEncodingAlthoughTheEquationHolds) {
  const Element identity_above_modulus =
      parse_element("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f");
  for (const Element& key : {identity_point, identity_above_modulus, order_two_point}) {
    for (uint8_t message = 0; message < 16; ++message) {
      EXPECT_FALSE(CraftedSignature(key, {}, multiply_base(nonce_scalar), nonce_scalar, message).verify());
    }
  }
}

TEST(Ed25519Test, RejectsASmallOrderCommitmentAlthoughTheEquationHolds) {
  EXPECT_FALSE(CraftedSignature(multiply_base(secret_scalar), secret_scalar, identity_point, {}).verify());
}

TEST(Ed25519Test, RejectsAMixedOrderCommitmentThatOnlyACofactoredRuleAccepts) {
  const Element commitment = add_points(multiply_base(nonce_scalar), order_two_point);
  EXPECT_FALSE(CraftedSignature(multiply_base(secret_scalar), secret_scalar, commitment, nonce_scalar).verify());
}

TEST(Ed25519Test, AcceptsAMixedOrderKeyExactlyIfTheCofactorlessEquationHolds) {
  const Element key = add_points(multiply_base(secret_scalar), order_two_point);
  size_t accepted_count = 0;
  for (uint8_t message = 0; message < 32; ++message) {
    const CraftedSignature signature(key, secret_scalar, multiply_base(nonce_scalar), nonce_scalar, message);
    const bool is_challenge_even = signature.challenge.bytes[0] % 2 == 0;
    EXPECT_EQ(signature.verify(), is_challenge_even);
    if (is_challenge_even) ++accepted_count;
  }
  EXPECT_GT(accepted_count, 0);
  EXPECT_LT(accepted_count, 32);
}

std::vector<Element> list_small_order_points() {
  const Element generator = parse_element("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");
  std::vector<Element> points{identity_point};
  while (points.size() < 8) points.push_back(add_points(points.back(), generator));
  EXPECT_EQ(points[4], order_two_point);
  return points;
}

// verify() compares every instruction set with libsodium. The counts show that the cases fall on both sides of the
// rule.
TEST(Ed25519Test, ImplementationsAgreeOnEveryCombinationOfSmallOrderComponents) {
  size_t mixed_order_count = 0;
  for (const Element& key_part : list_small_order_points()) {
    for (const Element& commitment_part : list_small_order_points()) {
      const Element key = add_points(multiply_base(secret_scalar), key_part);
      const Element commitment = add_points(multiply_base(nonce_scalar), commitment_part);
      for (uint8_t message = 0; message < 16; ++message) {
        mixed_order_count += CraftedSignature(key, secret_scalar, commitment, nonce_scalar, message).verify() ? 1 : 0;
        EXPECT_FALSE(CraftedSignature(key_part, {}, commitment, nonce_scalar, message).verify());
        EXPECT_FALSE(CraftedSignature(key, secret_scalar, commitment_part, {}, message).verify());
      }
    }
  }
  EXPECT_NEAR(static_cast<double>(mixed_order_count), 128, 40);
}

/// Returns a signature whose key and commitment have these components of small order, and are unique to `index`.
CraftedSignature craft_signature(size_t index, const Element& key_part = identity_point,
                                 const Element& commitment_part = identity_point) {
  const Element secret{{1, static_cast<uint8_t>(index), static_cast<uint8_t>(index >> 8)}};
  const Element nonce{{2, static_cast<uint8_t>(index), static_cast<uint8_t>(index >> 8)}};
  return {add_points(multiply_base(secret), key_part), secret, add_points(multiply_base(nonce), commitment_part),
          nonce};
}

/// Returns the number of invalid signatures, and expects every instruction set to find those that libsodium does.
size_t compare_list_with_libsodium(const std::vector<CraftedSignature>& signatures) {
  std::vector<SignedDigest> digests;
  std::vector<uint32_t> expected_indexes;
  for (const CraftedSignature& crafted : signatures) {
    const auto& [key, digest, signature] = digests.emplace_back(crafted.make_signed_digest());
    if (crypto_sign_ed25519_verify_detached(signature.bytes.data(), digest.bytes.data(), sizeof(digest),
                                            key.bytes.data()) != 0) {
      expected_indexes.push_back(static_cast<uint32_t>(digests.size() - 1));
    }
  }
  for (const InstructionSet instruction_set : list_supported_instruction_sets())
    EXPECT_EQ(find_invalid_digest_signatures(digests, instruction_set), expected_indexes);
  return expected_indexes.size();
}

// A cofactored rule accepts all these equations, so their sum alone finds none of the invalid ones.
TEST(Ed25519Test, ListOfManyKeysAgreesOnEverySmallOrderComponent) {
  const std::vector<Element> parts = list_small_order_points();
  std::vector<CraftedSignature> signatures;
  signatures.reserve(768);
  for (size_t index = 0; index < 768; ++index)
    signatures.push_back(craft_signature(index, parts[index % 8], parts[index / 8 % 8]));
  EXPECT_NEAR(static_cast<double>(compare_list_with_libsodium(signatures)), 672, 40);

  signatures.erase(signatures.begin() + 64, signatures.end());
  for (uint8_t message = 0; message < 8; ++message) {
    const Element secret{{3, message}};
    for (const Element& part : parts) {
      signatures.emplace_back(part, Element{}, multiply_base(nonce_scalar), nonce_scalar, message);
      signatures.emplace_back(multiply_base(secret), secret, part, Element{}, message);
    }
  }
  EXPECT_GE(compare_list_with_libsodium(signatures), 128);
}

/// Returns the encodings with a y from p to 2^255 - 1, and those of the two points with x = 0 that have the sign bit.
std::vector<Element> list_non_canonical_points() {
  std::vector<Element> points{identity_point, order_two_point};
  for (Element& point : points) point.bytes.back() |= 0x80;
  for (Element point = order_two_point; point.bytes.front()++ != 0xFF;) {
    points.push_back(point);
    points.emplace_back(point).bytes.back() |= 0x80;
  }
  return points;
}

// The equation holds for the encodings of small order, whose logarithm is taken as 0, and for each unreduced response.
TEST(Ed25519Test, ListOfManyKeysRejectsEveryNonCanonicalEncodingAndNoNeighbour) {
  const std::vector<Element> points = list_non_canonical_points();
  ASSERT_EQ(points.size(), 40);
  std::vector<CraftedSignature> signatures;
  for (const Element& point : points) {
    for (uint8_t message = 0; message < 8; ++message) {
      const Element secret{{3, message}};
      signatures.emplace_back(point, Element{}, multiply_base(nonce_scalar), nonce_scalar, message);
      signatures.emplace_back(multiply_base(secret), secret, point, Element{}, message);
      signatures.push_back(craft_signature(signatures.size()));
    }
  }
  // Any reduced response plus 14 L is below 2^256.
  for (size_t multiple = 1; multiple <= 14; ++multiple) {
    Element& response = signatures.emplace_back(craft_signature(signatures.size())).response;
    for (size_t count = 0; count < multiple; ++count)
      sodium_add(response.bytes.data(), group_order.bytes.data(), group_order.bytes.size());
  }
  EXPECT_EQ(compare_list_with_libsodium(signatures), (points.size() * 16) + 14);
  // In a list with one invalid signature, no other failure makes the verifier check each equation.
  std::vector<CraftedSignature> neighbours;
  neighbours.reserve(64);
  for (size_t index = 0; index < 64; ++index) neighbours.push_back(craft_signature(index));
  for (size_t index = 0; index < signatures.size(); index += index < points.size() * 24 ? 7 : 1) {
    std::vector<CraftedSignature> list = neighbours;
    list[index % list.size()] = signatures[index];
    EXPECT_EQ(compare_list_with_libsodium(list), index < points.size() * 24 && index % 3 == 2 ? 0 : 1) << index;
  }
}

TEST(Ed25519Test, ErrorsThatCancelInAPlainSumAreFound) {
  std::vector<CraftedSignature> signatures;
  signatures.reserve(100);
  for (size_t index = 0; index < 100; ++index) signatures.push_back(craft_signature(index));
  ASSERT_EQ(compare_list_with_libsodium(signatures), 0);
  std::swap(signatures[3].response, signatures[70].response);
  EXPECT_EQ(compare_list_with_libsodium(signatures), 2);
}

TEST(Ed25519Test, KeyValidityDependsOnlyOnTheOrderOfThePoint) {
  // 7 B + k T for k from 0 to 7, where T has order 8.
  const std::array mixed_points{"b862409fb5c4c4123df2abf7462b88f041ad36dd6864ce872fd5472be363c5b1",
                                "e9b2fe981587efae6478f48ba1fa60cec6126d0e26dde72a0a24f640dcd783e5",
                                "d7fcf1f00e29dd947529006e74d779973e3c1a1bad96b7807ab8644b5604ee50",
                                "16b981d0b88cdf3ab9fa87190822fe4905b475efda3aec7c34abfa92c19320f4",
                                "359dbf604a3b3bedc20d5408b9d4770fbe52c922979b3178d02ab8d41c9c3a4e",
                                "044d0167ea7810519b870b745e059f3139ed92f1d92218d5f5db09bf23287c1a",
                                "16030e0ff1d6226b8ad6ff918b288668c1c3e5e45269487f85479bb4a9fb11af",
                                "d7467e2f477320c5460578e6f7dd01b6fa4b8a1025c51383cb54056d3e6cdf0b"};
  for (size_t index = 0; index < mixed_points.size(); ++index) {
    const PublicKey key = parse_fixed_hex<PublicKey>(mixed_points[index]).value();
    EXPECT_EQ(is_valid_public_key(key), index == 0) << index;
    EXPECT_EQ(is_valid_member_key(key), index % 4 == 0) << index;
  }
  // The y of each point of small order; 2, which no point has; and the unreduced p, p + 1 and p + 3.
  for (const char* text : {"0000000000000000000000000000000000000000000000000000000000000000",
                           "0100000000000000000000000000000000000000000000000000000000000000",
                           "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
                           "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
                           "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                           "0200000000000000000000000000000000000000000000000000000000000000",
                           "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                           "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                           "f0ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"}) {
    PublicKey key = parse_fixed_hex<PublicKey>(text).value();
    EXPECT_FALSE(is_valid_member_key(key)) << text;
    key.bytes.back() ^= 0x80;
    EXPECT_FALSE(is_valid_member_key(key)) << text;
  }
}

TEST(Ed25519Test, KeyValidityFollowsTheSmallOrderComponentOfAnyKey) {
  const std::vector<Element> components = list_small_order_points();
  for (uint8_t seed_byte = 0; seed_byte < 200; ++seed_byte) {
    const size_t index = seed_byte % components.size();
    const PublicKey key{add_points({SigningKey(KeySeed{{seed_byte}}).get_public_key().bytes}, components[index]).bytes};
    EXPECT_EQ(is_valid_public_key(key), index == 0) << format_hex(key);
    EXPECT_EQ(is_valid_member_key(key), index % 4 == 0) << format_hex(key);
  }
}

TEST(Ed25519Test, SaltedSignaturesAreReproducibleAndShareNoCommitment) {
  std::set<std::string> commitments;
  for (const uint8_t seed_byte : {uint8_t{1}, uint8_t{2}}) {
    const SigningKey key(KeySeed{{seed_byte}});
    // The second message is the zero salt followed by the first.
    for (const Bytes& message : {Bytes(32), Bytes(64)}) {
      commitments.insert(format_hex(key.sign(message)).substr(0, 64));
      for (const SignatureSalt& salt : {SignatureSalt(), SignatureSalt{{1}}}) {
        const Signature signature = sign_with_salt(key, message, salt);
        EXPECT_TRUE(verify_signature(key.get_public_key(), message, signature));
        EXPECT_EQ(signature, sign_with_salt(key, message, salt));
        commitments.insert(format_hex(signature).substr(0, 64));
      }
    }
  }
  EXPECT_EQ(commitments.size(), 12);
}

TEST(Ed25519Test, RandomizedSignaturesAreValidAndDistinct) {
  for (uint8_t seed_byte = 0; seed_byte < 200; ++seed_byte) {
    const SigningKey key(KeySeed{{seed_byte}});
    const Signature signature = key.sign_randomized(as_byte_span("message"));
    EXPECT_TRUE(verify_signature(key.get_public_key(), as_byte_span("message"), signature));
    EXPECT_NE(signature, key.sign_randomized(as_byte_span("message")));
  }
}

}  // namespace
}  // namespace proofledger
