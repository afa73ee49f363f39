// Compares the bulk operations with libsodium, for every supported instruction set. ed25519_test.cpp has the crafted
// signatures.

#include "crypto/ed25519_bulk.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <cfenv>
#include <random>

#include "base/hex.hpp"
#include "crypto/simd/backend.hpp"

namespace proofledger {
namespace {

class Ed25519BulkTest : public testing::TestWithParam<InstructionSet> {
 protected:
  /// Half of the values have long runs of equal bits, which exercise carries.
  template <typename Value>
  Value draw_value() {
    Value value;
    const bool has_runs = generator() % 2 == 0;
    uint8_t run_byte = 0;
    for (uint8_t& byte : value.bytes) {
      if (generator() % 8 == 0) run_byte = std::array<uint8_t, 4>{0, 0xff, 0x77, 0x88}[generator() % 4];
      byte = has_runs && generator() % 16 != 0 ? run_byte : static_cast<uint8_t>(generator());
    }
    return value;
  }

  Scalar draw_scalar() {
    auto scalar = draw_value<Scalar>();
    scalar.bytes.back() &= 0x7f;
    scalar.bytes.front() |= 1;
    return scalar;
  }

  std::vector<SignedDigest> sign_random_digests(size_t count) {
    std::vector<SignedDigest> digests;
    for (size_t index = 0; index < count; ++index) {
      const SigningKey key(draw_value<KeySeed>());
      const auto digest = draw_value<Hash>();
      digests.push_back({key.get_public_key(), digest, key.sign(digest.bytes)});
    }
    return digests;
  }

  const simd::Backend& backend = simd::get_backend(GetParam());
  /// Fixed unless --gtest_random_seed is given.
  std::mt19937_64 generator{static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
};

TEST_P(Ed25519BulkTest, SignsLikeLibsodium) {
  for (const size_t count : {0, 1, 7, 8, 9, 500}) {
    std::vector<KeySeed> seeds;
    std::vector<Hash> digests;
    for (size_t index = 0; index < count; ++index) {
      seeds.push_back(index % 3 == 2 ? seeds.front() : draw_value<KeySeed>());
      digests.push_back(draw_value<Hash>());
    }
    const SigningKeyList keys(seeds, GetParam());
    const std::vector<Signature> signatures = keys.sign_digests(digests);
    ASSERT_EQ(signatures.size(), count);
    for (size_t index = 0; index < count; ++index) {
      const SigningKey key(seeds[index]);
      EXPECT_EQ(keys.get_public_keys()[index], key.get_public_key());
      EXPECT_EQ(signatures[index], key.sign(digests[index].bytes));
    }
  }
}

TEST_P(Ed25519BulkTest, AcceptsValidSignaturesInListsOfAnySize) {
  for (const size_t count : {0, 1, 7, 8, 9, 128, 129, 300, 1024, 1025})
    EXPECT_TRUE(find_invalid_digest_signatures(sign_random_digests(count), GetParam()).empty()) << count;
}

TEST_P(Ed25519BulkTest, FindsEveryFlippedBitWithoutAffectingOtherSignatures) {
  constexpr uint32_t bit_count = 8 * sizeof(SignedDigest);
  std::vector<SignedDigest> digests = sign_random_digests(size_t{3} * bit_count);
  std::vector<uint32_t> expected_indexes;
  for (uint32_t bit = 0; bit < bit_count; ++bit) {
    expected_indexes.push_back(3 * bit);
    reinterpret_cast<uint8_t*>(&digests[expected_indexes.back()])[bit / 8] ^= static_cast<uint8_t>(1 << (bit % 8));
  }
  EXPECT_EQ(find_invalid_digest_signatures(digests, GetParam()), expected_indexes);
}

TEST_P(Ed25519BulkTest, FindsInvalidSignaturesAmongKeysOfEveryFrequency) {
  std::vector<SignedDigest> digests = sign_random_digests(50);
  for (const size_t count : {2, 15, 16, 17, 127, 128, 601}) {
    const SigningKey key(draw_value<KeySeed>());
    for (size_t index = 0; index < count; ++index) {
      const auto digest = draw_value<Hash>();
      digests.push_back({key.get_public_key(), digest, key.sign(digest.bytes)});
    }
  }
  std::ranges::shuffle(digests, generator);
  EXPECT_TRUE(find_invalid_digest_signatures(digests, GetParam()).empty());
  std::vector<uint32_t> expected_indexes;
  for (uint32_t index = 0; index < digests.size(); index += 7) {
    expected_indexes.push_back(index);
    reinterpret_cast<uint8_t*>(&digests[index])[index % sizeof(SignedDigest)] ^= 0x10;
  }
  EXPECT_EQ(find_invalid_digest_signatures(digests, GetParam()), expected_indexes);
}

TEST_P(Ed25519BulkTest, FindsAnInvalidLastSignatureAtEachSlotTableAndChunkBoundary) {
  const SignedDigest valid_digest = sign_random_digests(1).front();
  for (const uint32_t count : {1, 2, 3, 4, 5, 7, 8, 9, 15, 16, 17, 1023, 1024, 1025, 1039, 1040, 2049}) {
    std::vector digests(count, valid_digest);
    digests.back().digest.bytes[0] ^= 1;
    EXPECT_EQ(find_invalid_digest_signatures(digests, GetParam()), std::vector{count - 1});
  }
}

TEST_P(Ed25519BulkTest, FindsOneInvalidSignatureAmongManyKeys) {
  for (const uint32_t count : {39, 40, 41, 127, 129, 385}) {
    std::vector<SignedDigest> digests = sign_random_digests(count);
    const auto index = static_cast<uint32_t>(generator() % count);
    digests[index].digest.bytes[0] ^= 1;
    EXPECT_EQ(find_invalid_digest_signatures(digests, GetParam()), std::vector{index});
  }
}

// There are more keys than the cache has entries.
TEST_P(Ed25519BulkTest, CachedTableServesOnlyItsKey) {
  const std::vector<SignedDigest> valid_digests = sign_random_digests(20);
  for (const size_t count : {64, 8}) {
    for (const SignedDigest& valid_digest : valid_digests) {
      std::vector digests(count, valid_digest);
      digests.front().digest.bytes[0] ^= 1;
      EXPECT_EQ(find_invalid_digest_signatures(digests, GetParam()), std::vector<uint32_t>{0});
      for (SignedDigest& digest : digests) digest.public_key.bytes.back() ^= 0x80;
      EXPECT_EQ(find_invalid_digest_signatures(digests, GetParam()).size(), count);
    }
  }
}

TEST_P(Ed25519BulkTest, ResultsDoNotDependOnTheRoundingMode) {
  const std::vector<SignedDigest> digests = sign_random_digests(100);
  for (const int mode : {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO, FE_TONEAREST}) {
    ASSERT_EQ(std::fesetround(mode), 0);
    EXPECT_TRUE(find_invalid_digest_signatures(digests, GetParam()).empty()) << mode;
  }
}

class CurveSimdTest : public Ed25519BulkTest {
 protected:
  void SetUp() override { ASSERT_GE(sodium_init(), 0); }

  static simd::EncodedPoint multiply_base(const Scalar& scalar) {
    simd::EncodedPoint point;
    EXPECT_EQ(crypto_scalarmult_ed25519_base_noclamp(point.bytes.data(), scalar.bytes.data()), 0);
    return point;
  }

  /// Doubles and adds, because libsodium multiplies only points of prime order. Fails if the key is not on the curve.
  static std::optional<simd::EncodedPoint> compute_commitment(const simd::Equation& equation) {
    simd::EncodedPoint multiple{{1}};
    uint8_t* bytes = multiple.bytes.data();
    for (int bit = 255; bit >= 0; --bit) {
      if (crypto_core_ed25519_add(bytes, bytes, bytes) != 0) return std::nullopt;
      const bool is_set = (equation.challenge.bytes[bit / 8] >> (bit % 8)) % 2 == 1;
      if (is_set && crypto_core_ed25519_add(bytes, bytes, equation.key.bytes.data()) != 0) return std::nullopt;
    }
    EXPECT_EQ(crypto_core_ed25519_sub(bytes, multiply_base(equation.response).bytes.data(), bytes), 0);
    return multiple;
  }
};

TEST_P(CurveSimdTest, MultipliesTheBasePointByChosenScalars) {
  std::vector<Scalar> scalars(2000);
  std::ranges::generate(scalars, [this] { return draw_scalar(); });
  const std::vector<simd::EncodedPoint> points = backend.multiply_base_point(scalars);
  for (size_t index = 0; index < scalars.size(); ++index) EXPECT_EQ(points[index], multiply_base(scalars[index]));
}

TEST_P(CurveSimdTest, ComputesCommitmentsForChosenKeysAndScalars) {
  std::vector<simd::Equation> equations;
  while (equations.size() < 200) {
    auto key = draw_value<simd::EncodedPoint>();
    // A y of 3 modulo 4 with a clear bit 9 is below p, and belongs to no point of small order.
    key.bytes[0] |= 3;
    key.bytes[1] &= 0xfd;
    equations.push_back({key, draw_scalar(), draw_scalar()});
  }
  const auto commitments = backend.compute_commitments(equations);
  for (size_t index = 0; index < equations.size(); ++index)
    EXPECT_EQ(commitments[index], compute_commitment(equations[index])) << format_hex(equations[index].key);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(commitments, std::optional<simd::EncodedPoint>())), 100, 50);
}

TEST_P(CurveSimdTest, ComputesCommitmentsForChosenScalarsAndOneKey) {
  for (const size_t count : {17, 129}) {
    std::vector<simd::Equation> equations(count, {.key = multiply_base(draw_scalar())});
    for (simd::Equation& equation : equations) equation = {equation.key, draw_scalar(), draw_scalar()};
    const auto commitments = backend.compute_commitments(equations);
    for (size_t index = 0; index < count; ++index) {
      ASSERT_TRUE(commitments[index]);
      EXPECT_EQ(commitments[index], backend.compute_commitments({&equations[index], 1}).front());
    }
  }
}

// 2^n and 2^(n + 1) - 1 give each digit of every radix its extreme values, and a negative zero.
TEST_P(CurveSimdTest, HandlesExtremeDigitsAtEveryIndex) {
  const simd::EncodedPoint key = multiply_base(draw_scalar());
  std::vector<simd::Equation> equations;
  Scalar low_bits;
  for (size_t bit = 0; bit < 255; ++bit) {
    Scalar power;
    power.bytes[bit / 8] = static_cast<uint8_t>(1 << (bit % 8));
    low_bits.bytes[bit / 8] |= power.bytes[bit / 8];
    equations.push_back({key, power, low_bits});
    equations.push_back({key, low_bits, power});
  }
  const auto table_commitments = backend.compute_commitments(equations);
  for (size_t index = 0; index < equations.size(); ++index) {
    const simd::Equation& equation = equations[index];
    const simd::EncodedPoint base_multiple = multiply_base(equation.response);
    EXPECT_EQ(backend.multiply_base_point({&equation.response, 1}).front(), base_multiple) << index;
    simd::EncodedPoint expected;
    uint8_t* bytes = expected.bytes.data();
    ASSERT_EQ(crypto_scalarmult_ed25519_noclamp(bytes, equation.challenge.bytes.data(), key.bytes.data()), 0);
    ASSERT_EQ(crypto_core_ed25519_sub(bytes, base_multiple.bytes.data(), bytes), 0);
    EXPECT_EQ(table_commitments[index], expected) << index;
    EXPECT_EQ(backend.compute_commitments({&equation, 1}).front(), expected) << index;
  }
}

// Equations are sorted by the first 8 bytes of their keys. About half of these keys are not on the curve.
TEST_P(CurveSimdTest, KeysWithOnePrefixShareNoTable) {
  simd::EncodedPoint key = multiply_base(draw_scalar());
  std::vector<simd::Equation> equations;
  std::vector<std::optional<simd::EncodedPoint>> expected;
  for (const uint8_t flipped_bits : std::array<uint8_t, 8>{0, 0x80, 1, 2, 4, 8, 16, 32}) {
    key.bytes.back() ^= flipped_bits;
    const simd::Equation equation{key, draw_scalar(), draw_scalar()};
    equations.insert(equations.end(), 64, equation);
    expected.insert(expected.end(), 64, compute_commitment(equation));
  }
  EXPECT_EQ(backend.compute_commitments(equations), expected);
}

TEST_P(CurveSimdTest, RejectedKeyDoesNotAffectTheSharedInversion) {
  const simd::Equation valid_equation{multiply_base(draw_scalar()), draw_scalar(), draw_scalar()};
  const auto commitment = compute_commitment(valid_equation);
  // A point of order 4, the identity, and a y that no point has.
  for (const uint8_t y : std::array<uint8_t, 3>{0, 1, 2}) {
    for (const size_t rejected_count : {1, 8, 16}) {
      std::vector equations(9, valid_equation);
      std::vector expected(9, commitment);
      equations.insert(equations.end(), rejected_count, {{{y}}, draw_scalar(), draw_scalar()});
      expected.resize(equations.size());
      EXPECT_EQ(backend.compute_commitments(equations), expected);
    }
  }
}

TEST_P(CurveSimdTest, HashesInputsOfEverySize) {
  constexpr size_t input_count = 11;
  for (size_t input_size = 8; input_size <= 104; input_size += 8) {
    Bytes inputs(input_count * input_size);
    std::ranges::generate(inputs, [this] { return static_cast<uint8_t>(generator()); });
    std::vector<WideScalar> expected(input_count);
    for (size_t index = 0; index < input_count; ++index)
      crypto_hash_sha512(reinterpret_cast<uint8_t*>(&expected[index]), &inputs[index * input_size], input_size);
    EXPECT_EQ(backend.hash_inputs(std::as_bytes(std::span(inputs)), input_size), expected) << input_size;
  }
}

TEST_P(CurveSimdTest, RejectsEveryKeyThatIsNotCanonical) {
  std::vector<simd::Equation> equations;
  for (const uint8_t last_byte : std::array<uint8_t, 2>{0x7f, 0xff}) {
    for (unsigned first_byte = 0xed; first_byte <= 0xff; ++first_byte) {
      simd::EncodedPoint key;
      key.bytes.fill(0xff);
      key.bytes.front() = static_cast<uint8_t>(first_byte);
      key.bytes.back() = last_byte;
      equations.push_back({key, draw_scalar(), draw_scalar()});
    }
  }
  for (const auto& commitment : backend.compute_commitments(equations)) EXPECT_FALSE(commitment);
}

using ScalarTest = Ed25519BulkTest;

Scalar reduce_with_libsodium(const WideScalar& value) {
  Scalar result;
  crypto_core_ed25519_scalar_reduce(result.bytes.data(), reinterpret_cast<const uint8_t*>(&value));
  return result;
}

TEST_P(ScalarTest, ComputesLikeLibsodium) {
  for (int iteration = 0; iteration < 50'000; ++iteration) {
    const auto left = draw_value<Scalar>();
    // Values at and next to a multiple of L decide the final subtraction.
    const auto right = iteration % 2 == 0 ? base_point_order : draw_value<Scalar>();
    Scalar addend = std::array{Scalar{}, Scalar{{1}}, base_point_order, draw_value<Scalar>()}[generator() % 4];
    addend.bytes[0] ^= static_cast<uint8_t>(generator() % 2);
    ASSERT_EQ(reduce_scalar({addend, left}), reduce_with_libsodium({addend, left}));
    ASSERT_EQ(reduce_scalar({addend}), reduce_with_libsodium({addend}));
    Scalar expected;
    crypto_core_ed25519_scalar_mul(expected.bytes.data(), reduce_with_libsodium({left}).bytes.data(),
                                   reduce_with_libsodium({right}).bytes.data());
    crypto_core_ed25519_scalar_add(expected.bytes.data(), expected.bytes.data(),
                                   reduce_with_libsodium({addend}).bytes.data());
    ASSERT_EQ(multiply_and_add_scalars(left, right, addend), expected);
  }
}

// The error of Barrett's quotient is largest just below 2^512, and decides the result next to a multiple of L.
TEST_P(ScalarTest, ReducesValuesNextToTheLargestMultiplesOfTheOrder) {
  const auto subtract_scalar = [](WideScalar& value, const Scalar& scalar) {
    const WideScalar subtrahend{scalar};
    sodium_sub(reinterpret_cast<uint8_t*>(&value), reinterpret_cast<const uint8_t*>(&subtrahend), sizeof(value));
  };
  WideScalar value;
  for (Scalar& half : value) half.bytes.fill(0xff);
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    ASSERT_EQ(reduce_scalar(value), reduce_with_libsodium(value));
    subtract_scalar(value, reduce_with_libsodium(value));
    ASSERT_EQ(reduce_scalar(value), Scalar{});
    subtract_scalar(value, Scalar{{1}});
  }
}

std::string format_parameter(const testing::TestParamInfo<InstructionSet>& parameter) {
  return std::string(get_instruction_set_name(parameter.param));
}

INSTANTIATE_TEST_SUITE_P(, Ed25519BulkTest, testing::ValuesIn(list_supported_instruction_sets()), format_parameter);
INSTANTIATE_TEST_SUITE_P(, CurveSimdTest, testing::ValuesIn(list_supported_instruction_sets()), format_parameter);
INSTANTIATE_TEST_SUITE_P(, ScalarTest, testing::Values(InstructionSet::portable), format_parameter);

}  // namespace
}  // namespace proofledger
