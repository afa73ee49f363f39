#include "consensus/finality_confirmation.hpp"

#include <gtest/gtest.h>

#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class FinalityConfirmationTest : public testing::Test {
 protected:
  FinalityConfirmation sign_height(uint32_t holder_index, Height height, View signed_view = view) const {
    const SigningKey key(make_test_key_seed(make_producer_id(holder_index)));
    return sign_finality_confirmation(chain.get_context(), signed_view, holder_index, height, key);
  }

  /// The other two confirmations of the release quorum are of the heights 9 and 8.
  Height find_height_with(const FinalityConfirmation& third) const {
    return find_confirmed_height(chain.get_context(), view, {sign_height(0, 9), sign_height(1, 8), third});
  }

  static constexpr View view = 2;
  const TestChain chain;
};

TEST_F(FinalityConfirmationTest, NeedsAReleaseQuorumOfDistinctHoldersInTheView) {
  EXPECT_EQ(find_height_with(sign_height(2, 7)), 7);
  EXPECT_EQ(find_height_with(sign_height(2, 100)), 8);
  EXPECT_EQ(find_height_with(sign_height(1, 7)), 0);
  EXPECT_EQ(find_height_with(sign_height(4, 7)), 0);
  EXPECT_EQ(find_height_with(sign_height(2, 7, view - 1)), 0);
  FinalityConfirmation forged = sign_height(2, 7);
  ++forged.height;
  EXPECT_EQ(find_height_with(forged), 0);
  EXPECT_EQ(find_confirmed_height(chain.get_context(), view, {sign_height(0, 9), sign_height(1, 8)}), 0);
}

TEST_F(FinalityConfirmationTest, LeaderSkipsALaggingHolderOrAnInvalidSignature) {
  for (const FinalityConfirmation& other : {sign_height(0, 1), sign_height(0, 100, view - 1)}) {
    const std::vector expected{sign_height(1, 9), sign_height(2, 8), sign_height(3, 7)};
    EXPECT_EQ(select_confirmation_quorum(chain.get_context(), view, {other, expected[2], expected[1], expected[0]}),
              expected);
  }
}

}  // namespace
}  // namespace proofledger
