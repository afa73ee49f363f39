#include "chain/copy_guarantee.hpp"

#include <gtest/gtest.h>

#include "support/test_chain.hpp"

namespace proofledger {
namespace {

Membership make_membership(uint32_t signer_count, uint32_t holder_count) {
  Membership membership = TestChain({.producer_count = holder_count}).get_context().membership;
  membership.custody_policy.signer_count_min = signer_count;
  return membership;
}

TEST(CopyGuaranteeTest, DefaultPolicySufficesFromFiveHolders) {
  for (uint32_t holder_count = 3; holder_count <= 20; ++holder_count) {
    const TestChain chain({.producer_count = holder_count});
    EXPECT_EQ(get_error_code(check_copy_guarantee(chain.get_context().membership)),
              holder_count >= 5 ? "ok" : "custody_too_weak");
  }
  EXPECT_TRUE(check_copy_guarantee(make_membership(4, 4)));
  EXPECT_FALSE(check_copy_guarantee(make_membership(7, 16)));
}

TEST(CopyGuaranteeTest, ChangeKeepsThreeCopies) {
  EXPECT_FALSE(check_copy_guarantee(make_membership(4, 5), make_membership(3, 4)));
  EXPECT_FALSE(check_copy_guarantee(make_membership(4, 5), make_membership(4, 7)));
  EXPECT_FALSE(check_copy_guarantee(make_membership(4, 5), make_membership(5, 10)));
  EXPECT_TRUE(check_copy_guarantee(make_membership(4, 5), make_membership(5, 9)));
  EXPECT_TRUE(check_copy_guarantee(make_membership(7, 7), make_membership(5, 7)));
}

TEST(CopyGuaranteeTest, ChainBelowThreeCopiesCanChangeButNotWeaken) {
  EXPECT_TRUE(check_copy_guarantee(make_membership(3, 4), make_membership(3, 4)));
  EXPECT_TRUE(check_copy_guarantee(make_membership(3, 3), make_membership(3, 4)));
  EXPECT_FALSE(check_copy_guarantee(make_membership(3, 3), make_membership(3, 7)));
}

}  // namespace
}  // namespace proofledger
