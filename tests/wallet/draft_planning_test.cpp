#include "wallet/draft_planning.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

TEST(DraftPlanning, ExtrapolatesOnlyAPlausibleBlockRate) {
  EXPECT_EQ(extrapolate_block_count(1s, 640), 75);
  EXPECT_EQ(extrapolate_block_count(1s, 50), 300);
  EXPECT_EQ(extrapolate_block_count(1s, 0), 0);
}

}  // namespace
}  // namespace proofledger
