#include "proving/load_balance.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

TEST(LoadBalanceTest, EqualGroupsShareTheWorkEqually) {
  EXPECT_EQ(compute_finish_time({{10ms, 4}, {10ms, 4}}, 240ms, 1ms), 40ms);
}

TEST(LoadBalanceTest, DelayedGroupWorksForLess) {
  EXPECT_EQ(compute_finish_time({{20ms, 4}, {0ms, 4}}, 240ms, 1ms), 40ms);
}

TEST(LoadBalanceTest, SlowGroupGetsLessWork) {
  EXPECT_EQ(compute_finish_time({{0ms, 4, 2}, {0ms, 4}}, 240ms, 1ms), 40ms);
  EXPECT_EQ(compute_finish_time({{0ms, 4, 2}, {0ms, 4}}, 240ms, 21ms), 60ms);
}

TEST(LoadBalanceTest, GroupBelowTheMinimumShareTakesNoPart) {
  EXPECT_EQ(compute_finish_time({{20ms, 4}, {0ms, 4}}, 240ms, 21ms), 60ms);
  EXPECT_EQ(compute_finish_time({{20ms, 4}}, 4ms, 21ms), 21ms);
}

}  // namespace
}  // namespace proofledger
