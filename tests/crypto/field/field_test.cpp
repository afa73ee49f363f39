// Compares one backend's field arithmetic with OpenSSL's integers, on limbs at the bounds that field.hpp states, which
// signatures almost never reach. The arithmetic has internal linkage, so this file includes the backend's source.

#include <gtest/gtest.h>
#include <openssl/bn.h>

#include <cfenv>
#include <memory>
#include <random>

#include PROOFLEDGER_BACKEND_SOURCE  // NOLINT(bugprone-suspicious-include)

namespace proofledger::simd {
namespace {

constexpr uint64_t factor_limb_max = limb_mask + (uint64_t{1} << 18);
constexpr uint64_t product_limb_max = (uint64_t{1} << 59) - 1;
constexpr int iteration_count = 16'000 / slot_count;

using LimbMatrix = std::array<Slots, limb_count>;
using BigInteger = std::unique_ptr<BIGNUM, decltype(&BN_free)>;

enum class Operation : uint8_t { copy, subtract, multiply, square };

struct Output {
  LimbMatrix limbs;
  std::array<Slots, 4> encoded_words;
};

PROOFLEDGER_SIMD Output apply_operation(Operation operation, const LimbMatrix& left, const LimbMatrix& right) {
  auto result = std::bit_cast<Element>(left);
  if (operation == Operation::subtract) {
    result = result - std::bit_cast<Element>(right);
  } else if (operation != Operation::copy) {
    Factor left_factor;
    Factor right_factor;
    for (size_t index = 0; index < limb_count; ++index) {
      left_factor.limbs[index] = make_operand(join_slots(left[index]));
      right_factor.limbs[index] = make_operand(join_slots(right[index]));
    }
    result = operation == Operation::square ? compute_square(left_factor) : left_factor * right_factor;
  }
  return {std::bit_cast<LimbMatrix>(result), std::bit_cast<std::array<Slots, 4>>(encode_element(result))};
}

BigInteger make_big_integer(const LimbMatrix& limbs, size_t slot) {
  BigInteger value(BN_new(), BN_free);
  for (size_t index = limb_count; index-- > 0;) {
    BN_lshift(value.get(), value.get(), limb_bit_count);
    BN_add_word(value.get(), limbs[index][slot]);
  }
  return value;
}

class FieldTest : public testing::TestWithParam<InstructionSet> {
 protected:
  void SetUp() override {
    if (list_supported_instruction_sets().back() < GetParam())
      GTEST_SKIP() << "the processor cannot run " << PROOFLEDGER_BACKEND_SOURCE;
    BN_set_bit(prime.get(), 255);
    BN_sub_word(prime.get(), 19);
  }

  /// Most limbs of a slot have the same boundary value, which maximizes column sums and propagates carries.
  LimbMatrix draw_limbs(uint64_t limb_max) {
    const auto draw_limb = [&] {
      const std::array<uint64_t, 10> candidates{0,
                                                1,
                                                limb_mask - 19,
                                                limb_mask - 18,
                                                limb_mask,
                                                limb_mask + 1,
                                                limb_mask + 2,
                                                limb_max,
                                                limb_max - generator() % (1 << 26),
                                                generator() % limb_max};
      return candidates[generator() % candidates.size()];
    };
    LimbMatrix limbs;
    for (size_t slot = 0; slot < slot_count; ++slot) {
      const uint64_t common_limb = draw_limb();
      for (Slots& row : limbs) row[slot] = generator() % 5 == 0 ? draw_limb() : common_limb;
    }
    return limbs;
  }

  void check_operation(Operation operation, uint64_t left_limb_max, uint64_t right_limb_max) {
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      const LimbMatrix left = draw_limbs(left_limb_max);
      const LimbMatrix right = operation == Operation::square ? left : draw_limbs(right_limb_max);
      const Output output = apply_operation(operation, left, right);
      for (size_t slot = 0; slot < slot_count; ++slot) {
        const BigInteger expected = make_big_integer(left, slot);
        if (operation == Operation::subtract) {
          BN_sub(expected.get(), expected.get(), make_big_integer(right, slot).get());
        } else if (operation != Operation::copy) {
          BN_mul(expected.get(), expected.get(), make_big_integer(right, slot).get(), context.get());
          for (const Slots& row : output.limbs) ASSERT_LE(row[slot], product_limb_max);
        }
        BN_nnmod(expected.get(), expected.get(), prime.get(), context.get());
        std::array<uint64_t, 4> words{};
        ASSERT_EQ(BN_bn2lebinpad(expected.get(), reinterpret_cast<uint8_t*>(words.data()), sizeof(words)), 32);
        for (size_t index = 0; index < words.size(); ++index)
          ASSERT_EQ(output.encoded_words[index][slot], words[index]) << "iteration " << iteration << ", slot " << slot;
      }
    }
  }

  BigInteger prime{BN_new(), BN_free};
  std::unique_ptr<BN_CTX, decltype(&BN_CTX_free)> context{BN_CTX_new(), BN_CTX_free};
  /// Fixed unless --gtest_random_seed is given.
  std::mt19937_64 generator{static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
};

TEST_P(FieldTest, EncodesAnyLimbsCanonically) {
  check_operation(Operation::copy, UINT64_MAX, UINT64_MAX);
}

TEST_P(FieldTest, SubtractsThreeProductsWithoutUnderflow) {
  check_operation(Operation::subtract, 3 * product_limb_max, 3 * product_limb_max);
}

TEST_P(FieldTest, ProductsAreExactAndBoundedInEveryRoundingMode) {
  for (const int mode : {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO, FE_TONEAREST}) {
    SCOPED_TRACE(mode);
    ASSERT_EQ(std::fesetround(mode), 0);
    check_operation(Operation::multiply, factor_limb_max, factor_limb_max);
    check_operation(Operation::square, factor_limb_max, factor_limb_max);
  }
}

// If the sum rejected right claims, only the time of a verification would show it.
TEST_P(FieldTest, OneSumConfirmsAllRightClaims) {
  const auto draw_scalar = [this] {
    return std::bit_cast<Scalar>(std::array{generator(), generator(), generator(), generator() >> 1});
  };
  for (const size_t count : {1, 41, 130, 390}) {
    std::vector<Scalar> secrets(count);
    std::ranges::generate(secrets, draw_scalar);
    std::vector<Equation> equations;
    for (const EncodedPoint& key : multiply_base_point(secrets))
      equations.push_back({key, draw_scalar(), draw_scalar()});
    const auto commitments = compute_commitments(equations);
    for (size_t index = 0; index < count; ++index) equations[index].claimed_commitment = commitments[index].value();
    EXPECT_EQ(confirm_commitments(equations), std::vector(count, true));
    equations.back().response = draw_scalar();
    EXPECT_EQ(confirm_commitments(equations), std::vector(count, false));
  }
}

INSTANTIATE_TEST_SUITE_P(, FieldTest, testing::Values(InstructionSet::PROOFLEDGER_BACKEND),
                         [](const auto& parameter) { return std::string(get_instruction_set_name(parameter.param)); });

}  // namespace
}  // namespace proofledger::simd
