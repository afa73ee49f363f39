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
  EXPECT_EQ(compute_finish_time({{0ms, 4, 2}, {0ms, 4}}, 120ms, 11ms), 30ms);
}

TEST(LoadBalanceTest, GroupBelowTheMinimumShareTakesNoPart) {
  EXPECT_EQ(compute_finish_time({{20ms, 4}, {0ms, 4}}, 120ms, 11ms), 30ms);
  EXPECT_EQ(compute_finish_time({{20ms, 4}}, 4ms, 21ms), 21ms);
}

TEST(LoadBalanceTest, DelayedGroupWorksRatherThanOthersIntoTheNextBlock) {
  const ThreadGroup delayed{60ms, 4};
  const ThreadGroup timely{0ms, 4};
  const Duration finish_time = compute_finish_time({delayed, timely}, 240ms, 1ms);
  EXPECT_EQ(timely.compute_share(finish_time), 48ms);
  EXPECT_EQ(delayed.compute_share(finish_time), 12ms);
}

}  // namespace
}  // namespace proofledger
