#include "support/known_failure.hpp"

namespace proofledger {
namespace {

TEST(KnownFailureTest, PassesOnlyIfOneExpectationFails) {
  expect_known_failure("an example", [] { EXPECT_EQ(1, 2); });
  EXPECT_NONFATAL_FAILURE(expect_known_failure("an example", [] { EXPECT_EQ(1, 1); }), "the assertion holds");
  EXPECT_NONFATAL_FAILURE(expect_known_failure("an example", [] { ASSERT_EQ(1, 2); }), "exactly one non-fatal");
}

}  // namespace
}  // namespace proofledger
