// ctest also runs this with each limit in the environment.

#include "crypto/instruction_set.hpp"

#include <gtest/gtest.h>

extern "C" {
#include <blake3_impl.h>
}

namespace proofledger {
namespace {

TEST(InstructionSetTest, SignaturesAndHashesStayWithinTheLimit) {
  const char* value = ::secure_getenv("PROOFLEDGER_INSTRUCTION_SET_MAX");
  const std::string_view limit = value == nullptr ? "" : value;
  const InstructionSet highest = list_supported_instruction_sets().back();
  if (limit == "portable") {
    EXPECT_EQ(get_instruction_set(), InstructionSet::portable);
#ifdef __x86_64__
    EXPECT_EQ(blake3_simd_degree(), 1);
#endif
  } else if (limit == "avx2") {
    EXPECT_EQ(get_instruction_set(), std::min(highest, InstructionSet::avx2));
    EXPECT_LE(blake3_simd_degree(), 8);
  } else {
    EXPECT_EQ(get_instruction_set(), highest);
  }
}

}  // namespace
}  // namespace proofledger
