// No branch and no memory address of the bulk signer's machine code depends on a secret.

#include <gtest/gtest.h>
#include <sodium.h>

#include "crypto/constant_time/instruction_tracer.hpp"
#include "crypto/ed25519_bulk.hpp"
#include "crypto/simd/backend.hpp"

namespace proofledger {
namespace {

volatile uint8_t secret_byte = 0;

void change_secret_byte() {
  secret_byte = secret_byte + 1;
}

TEST(InstructionTracerTest, FindsABranchOnASecret) {
  EXPECT_TRUE(find_secret_dependent_instruction(change_secret_byte, [] {
    if (secret_byte % 2 == 0) asm volatile("nop");
  }));
}

TEST(InstructionTracerTest, FindsALookupAtASecretIndex) {
  static std::array<volatile uint8_t, 256> table;
  EXPECT_TRUE(find_secret_dependent_instruction(change_secret_byte, [] { table[secret_byte] = 1; }));
}

class ConstantTimeTest : public testing::TestWithParam<InstructionSet> {
 protected:
  /// Fills the slots of one vector.
  const size_t key_count = GetParam() == InstructionSet::avx512_ifma ? 8 : GetParam() == InstructionSet::avx2 ? 4 : 1;
};

TEST_P(ConstantTimeTest, DerivationAndSigningDoNotDependOnTheSeeds) {
  std::vector<KeySeed> seeds(key_count);
  const std::vector<Hash> digests(key_count);
  const auto address =
      find_secret_dependent_instruction([&] { randombytes_buf(seeds.data(), seeds.size() * sizeof(KeySeed)); },
                                        [&] { std::ignore = SigningKeyList(seeds, GetParam()).sign_digests(digests); });
  EXPECT_FALSE(address) << "at the instruction " << std::hex << address.value_or(0);
}

// Random scalars rarely have a digit of 0, or of the highest magnitude, in all slots at once.
TEST_P(ConstantTimeTest, MultiplicationDoesNotDependOnExtremeScalars) {
  std::vector<Scalar> scalars(key_count);
  constexpr std::array<uint8_t, 4> patterns{0x00, 0xff, 0x88, 0x20};
  size_t draw_count = 0;
  const auto draw_scalars = [&] {
    for (Scalar& scalar : scalars) {
      scalar.bytes.fill(patterns.at(draw_count % patterns.size()));
      scalar.bytes.back() &= 0x7f;
    }
    ++draw_count;
  };
  const auto address = find_secret_dependent_instruction(
      draw_scalars, [&] { simd::get_backend(GetParam()).multiply_base_point(scalars); });
  EXPECT_FALSE(address) << "at the instruction " << std::hex << address.value_or(0);
}

INSTANTIATE_TEST_SUITE_P(Supported, ConstantTimeTest, testing::ValuesIn(list_supported_instruction_sets()),
                         [](const auto& test) { return std::string(get_instruction_set_name(test.param)); });

}  // namespace
}  // namespace proofledger
