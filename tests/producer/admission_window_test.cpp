#include "producer/admission_window.hpp"

#include <gtest/gtest.h>

#include "support/known_failure.hpp"

namespace proofledger {
namespace {

/// One lane with a heavy sender, in front of a server of fixed capacity with a fixed delay. Blocks are 50 ms apart.
struct ModelledCluster {
  struct Report {
    uint64_t refused_count = 0;
    uint64_t completed_count = 0;
    uint64_t backlog_max = 0;
  };

  Report run_load(uint64_t rate, Duration duration) {
    Report report;
    for (const TimePoint end_time = now + duration; now < end_time; now += 50ms) {
      const uint64_t served_count = std::min(unserved_count, capacity / 20);
      unserved_count -= served_count;
      served.emplace_back(now + fixed_delay, served_count);
      for (; !served.empty() && served.front().first <= now; served.pop_front()) {
        tail.pending -= served.front().second;
        report.completed_count += served.front().second;
      }
      add_sample();
      const uint64_t count = std::min<uint64_t>(
          rate / 20, std::max(window.get_appended_limit(/*is_light=*/false), tail.arrived) - tail.arrived);
      report.refused_count += rate / 20 - count;
      tail = {tail.arrived + count, tail.pending + count};
      unserved_count += count;
      window.record_executed_batch(0, static_cast<uint32_t>(count));
      report.backlog_max = std::max(report.backlog_max, tail.pending);
      add_sample();
    }
    return report;
  }

  void add_sample() {
    window.add_sample(now, {.backlog = tail, .appended_count = tail.arrived, .prover_thread_count = 200});
  }

  uint64_t capacity = 0;
  Duration fixed_delay = 100ms;
  /// The provers could prove 2 million transfers a second.
  AdmissionWindow window{find_proof_profile("dev").value(), 400ms, 0};
  TimePoint now{1h};
  StageMeter::Counts tail;
  uint64_t unserved_count = 0;
  std::deque<std::pair<TimePoint, uint64_t>> served;
};

TEST(AdmissionWindowTest, StepFromIdleIsNotThrottled) {
  EXPECT_EQ(ModelledCluster{.capacity = 1'100'000}.run_load(1'000'000, 10s).refused_count, 0);
}

TEST(AdmissionWindowTest, ServiceTimeOfLargeBlocksIsNotTakenForAQueue) {
  ModelledCluster cluster{.capacity = 900'000, .fixed_delay = 450ms};
  cluster.run_load(1'200'000, 8s);
  const auto report = cluster.run_load(1'200'000, 60s);
  EXPECT_GE(report.completed_count, 59 * cluster.capacity);
  EXPECT_LE(report.backlog_max, cluster.capacity);
  expect_known_failure("the backlog of large blocks exceeds its target of 900 ms",
                       [&] { EXPECT_LE(report.backlog_max, cluster.capacity * 9 / 10); });
}

TEST(AdmissionWindowTest, BurstIsBoundedByTheProversBeforeAnyMeasurement) {
  EXPECT_LE(ModelledCluster{.capacity = 2'000'000}.run_load(100'000'000, 2s).backlog_max, 2'000'000);
}

TEST(AdmissionWindowTest, FollowsTheCapacityDownAndUp) {
  ModelledCluster cluster;
  // The allowance for large blocks becomes a queue here, because the model's delay does not grow with the rate.
  for (const auto& [capacity, backlog_ms_max] : std::vector<std::pair<uint64_t, uint64_t>>{
           {10'000, 600}, {3'000, 600}, {20'000, 600}, {100'000, 850}, {30'000, 600}, {200'000, 850}}) {
    cluster.capacity = capacity;
    cluster.run_load(2 * capacity, 8s);
    const auto report = cluster.run_load(2 * capacity, 60s);
    EXPECT_GE(report.completed_count, 59 * capacity);
    EXPECT_LE(report.backlog_max, capacity * backlog_ms_max / 1000);
    if (backlog_ms_max == 600) continue;
    expect_known_failure("the backlog at a high capacity exceeds its target of 600 ms",
                         [&, limit = capacity * 6 / 10] { EXPECT_LE(report.backlog_max, limit); });
  }
  cluster.run_load(100'000, 1s);
  EXPECT_EQ(cluster.run_load(100'000, 10s).refused_count, 0);
}

TEST(AdmissionWindowTest, FollowsALowerCapacityWithinFourSeconds) {
  ModelledCluster cluster{.capacity = 100'000};
  cluster.run_load(2 * cluster.capacity, 64s);
  cluster.capacity = 30'000;
  cluster.run_load(2 * cluster.capacity, 4s);
  const auto report = cluster.run_load(2 * cluster.capacity, 60s);
  EXPECT_GE(report.completed_count, 59 * cluster.capacity);
  expect_known_failure("the window takes over 4 s to follow a lower capacity",
                       [&] { EXPECT_LE(report.backlog_max, cluster.capacity * 6 / 10); });
}

TEST(AdmissionWindowTest, StallIsNotTakenForALowCapacity) {
  ModelledCluster cluster{.capacity = 240'000};
  cluster.run_load(150'000, 5s);
  cluster.capacity = 0;
  cluster.run_load(150'000, 800ms);
  cluster.capacity = 240'000;
  EXPECT_EQ(cluster.run_load(150'000, 10s).refused_count, 0);
}

TEST(AdmissionWindowTest, SaturationEndsAfterAStallAlthoughProofsTakeLong) {
  ModelledCluster cluster{.capacity = 240'000, .fixed_delay = 200ms};
  cluster.run_load(150'000, 5s);
  const uint64_t initial_size = cluster.window.get_size();
  cluster.capacity = 0;
  cluster.run_load(150'000, 800ms);
  cluster.capacity = 240'000;
  cluster.run_load(150'000, 10s);
  EXPECT_EQ(cluster.window.get_size(), initial_size);
}

TEST(AdmissionWindowTest, SlowHostsDoNotHoldThePeakLoadBelowTheCapacity) {
  ModelledCluster cluster{.capacity = 240'000, .fixed_delay = 400ms};
  cluster.run_load(150'000, 5s);
  cluster.capacity = 0;
  cluster.run_load(150'000, 800ms);
  cluster.capacity = 240'000;
  cluster.run_load(150'000, 5s);
  EXPECT_EQ(cluster.run_load(150'000, 30s).refused_count, 0);
}

TEST(AdmissionWindowTest, OverloadIsThrottledBeforeItsFirstBlockCompletes) {
  EXPECT_LE(ModelledCluster{.capacity = 0}.run_load(100'000, 2s).backlog_max, 60'000);
}

TEST(AdmissionWindowTest, BusyLanesGetEqualSharesAndIdleLanesNone) {
  const auto compute_limit = [](std::array<uint32_t, 4> executed_counts) {
    AdmissionWindow window(find_proof_profile("dev").value(), 400ms, 0);
    for (uint32_t index = 0; index < 4; ++index) window.record_executed_batch(index, executed_counts[index]);
    window.add_sample(TimePoint(), {.lane_count = 4, .prover_thread_count = 200});
    return static_cast<double>(window.get_appended_limit(/*is_light=*/false));
  };
  const double equal_limit = compute_limit({10'000, 10'000, 10'000, 10'000});
  EXPECT_EQ(compute_limit({12'000, 10'000, 10'000, 10'000}), equal_limit);
  EXPECT_EQ(compute_limit({0, 10'000, 10'000, 10'000}), equal_limit);
  EXPECT_NEAR(compute_limit({10'000, 0, 0, 0}) / equal_limit, 4, 0.01);
}

TEST(AdmissionWindowTest, FixedDelayAboveTheTargetIsLearnedUnderALightLoad) {
  ModelledCluster cluster{.capacity = 100'000, .fixed_delay = 800ms};
  cluster.run_load(100, 15s);
  EXPECT_EQ(cluster.run_load(50'000, 60s).refused_count, 0);
}

TEST(AdmissionWindowTest, FixedDelayAboveTheTargetIsLearnedWithinThreeSeconds) {
  ModelledCluster cluster{.capacity = 100'000, .fixed_delay = 800ms};
  cluster.run_load(100, 3s);
  EXPECT_EQ(cluster.run_load(50'000, 60s).refused_count, 0);
}

TEST(AdmissionWindowTest, FixedDelayAboveTheTargetIsLearnedUnderLoad) {
  ModelledCluster cluster{.capacity = 100'000, .fixed_delay = 800ms};
  cluster.run_load(50'000, 120s);
  EXPECT_EQ(cluster.run_load(50'000, 60s).refused_count, 0);
}

TEST(AdmissionWindowTest, FixedDelayThatBeginsUnderLoadKeepsMostOfTheGoodput) {
  for (const uint64_t rate : {2'000, 10'000, 80'000}) {
    for (const Duration added_delay : {350ms, 450ms, 600ms, 1000ms, 2000ms}) {
      SCOPED_TRACE(testing::Message() << rate << " a second, " << added_delay / 1ms << " ms");
      ModelledCluster cluster{.capacity = 100'000};
      ASSERT_EQ(cluster.run_load(rate, 8s).refused_count, 0);
      cluster.fixed_delay += added_delay;
      EXPECT_GE(cluster.run_load(rate, 30s).completed_count / 30, rate * 6 / 10);
      EXPECT_GE(cluster.run_load(rate, 30s).completed_count / 30, rate * 99 / 100);
    }
  }
}

// The backlog then falls while the delay stays high, as it does behind a constant delay.
TEST(AdmissionWindowTest, FallingCapacityLeavesNoLongerQueue) {
  for (const uint64_t step_percent : {50, 80, 90, 95, 98}) {
    ModelledCluster cluster{.capacity = 24'000};
    cluster.run_load(48'000, 10s);
    for (; cluster.capacity > 3'000; cluster.capacity = cluster.capacity * step_percent / 100)
      cluster.run_load(48'000, 250ms);
    cluster.run_load(48'000, 20s);
    EXPECT_LE(cluster.run_load(48'000, 20s).backlog_max, cluster.capacity * 6 / 10) << step_percent;
  }
}

}  // namespace
}  // namespace proofledger
