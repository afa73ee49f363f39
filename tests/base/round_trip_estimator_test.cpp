#include "base/round_trip_estimator.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

class RoundTripEstimatorTest : public testing::Test {
 protected:
  void add_samples(Duration round_trip, Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms)
      estimator_.add_sample(now_, round_trip);
  }

  RoundTripEstimator estimator_;
  TimePoint now_;
};

TEST_F(RoundTripEstimatorTest, LongerRouteBecomesTheBaseAfterAWindowAndAShorterOneAtOnce) {
  EXPECT_EQ(estimator_.get_base(), 0s);
  add_samples(70ms, 29s);
  add_samples(220ms, 30s);
  EXPECT_EQ(estimator_.get_base(), 70ms);
  add_samples(220ms, 2s);
  EXPECT_EQ(estimator_.get_base(), 220ms);
  add_samples(20ms, 100ms);
  EXPECT_EQ(estimator_.get_base(), 20ms);
}

TEST_F(RoundTripEstimatorTest, StandingQueueDoesNotBecomeTheBase) {
  add_samples(3s, 5min);
  EXPECT_EQ(estimator_.get_base(), 400ms);
}

TEST_F(RoundTripEstimatorTest, UpperBoundFollowsTheVariation) {
  EXPECT_FALSE(estimator_.find_upper_bound());
  add_samples(20ms, 1s);
  EXPECT_EQ(estimator_.find_upper_bound(), 20ms);
  add_samples(200ms, 100ms);
  EXPECT_GT(estimator_.find_upper_bound(), 200ms);
  add_samples(20ms, 5s);
  EXPECT_LT(estimator_.find_upper_bound(), 25ms);
}

}  // namespace
}  // namespace proofledger
