#include "producer/admission_credits.hpp"

#include <gtest/gtest.h>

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
        pending_count -= served.front().second;
        report.completed_count += served.front().second;
      }
      add_sample();
      const uint64_t count =
          std::min<uint64_t>(rate / 20, std::max(credits.get_appended_limit(), appended_count) - appended_count);
      report.refused_count += rate / 20 - count;
      appended_count += count;
      pending_count += count;
      unserved_count += count;
      credits.record_executed_batch(0, static_cast<uint32_t>(count));
      report.backlog_max = std::max(report.backlog_max, pending_count);
      add_sample();
    }
    return report;
  }

  void add_sample() {
    AdmissionCredits::Sample sample{
        .appended_count = appended_count, .block_interval = 50ms, .prover_thread_count = 200};
    for (size_t index = 0; index < sample.stages.size(); ++index) {
      const uint64_t count = index < stage ? 0 : pending_count;
      sample.stages[index] = {count, appended_count - count};
    }
    credits.add_sample(now, sample);
  }

  /// The stage that has the server. The others take no time.
  AdmissionCredits::Stage stage = AdmissionCredits::proving;
  uint64_t capacity = 0;
  Duration fixed_delay = 100ms;
  /// The provers could prove 2 million transfers a second.
  AdmissionCredits credits{find_proof_profile("dev").value(), 400ms, 0};
  TimePoint now{1h};
  uint64_t appended_count = 0;
  uint64_t pending_count = 0;
  uint64_t unserved_count = 0;
  std::deque<std::pair<TimePoint, uint64_t>> served;
};

using AdmissionCreditsTest = testing::TestWithParam<AdmissionCredits::Stage>;

INSTANTIATE_TEST_SUITE_P(Stages, AdmissionCreditsTest,
                         testing::Values(AdmissionCredits::custody, AdmissionCredits::proving));

TEST_P(AdmissionCreditsTest, StepFromIdleIsNotThrottled) {
  EXPECT_EQ((ModelledCluster{.stage = GetParam(), .capacity = 1'100'000}).run_load(1'000'000, 10s).refused_count, 0);
}

TEST_P(AdmissionCreditsTest, ServiceTimeOfLargeBlocksIsNotTakenForAQueue) {
  ModelledCluster cluster{.stage = GetParam(), .capacity = 900'000, .fixed_delay = 450ms};
  cluster.run_load(1'200'000, 8s);
  const auto report = cluster.run_load(1'200'000, 60s);
  EXPECT_GE(report.completed_count, 59 * cluster.capacity);
  EXPECT_LE(report.backlog_max, cluster.capacity * 9 / 10);
}

TEST_P(AdmissionCreditsTest, BurstIsBoundedByTheProversBeforeAnyMeasurement) {
  EXPECT_LE((ModelledCluster{.stage = GetParam(), .capacity = 2'000'000}).run_load(100'000'000, 2s).backlog_max,
            2'000'000);
}

TEST_P(AdmissionCreditsTest, BurstIsBoundedByFourBlocksIfTheProversAreNotTheLimit) {
  EXPECT_LE((ModelledCluster{.stage = GetParam(), .capacity = 100'000}).run_load(100'000'000, 2s).backlog_max,
            5 * block_transaction_count_max);
}

TEST_P(AdmissionCreditsTest, FollowsTheCapacityDownAndUp) {
  ModelledCluster cluster{.stage = GetParam()};
  for (const uint64_t capacity : {10'000, 3'000, 20'000, 100'000, 30'000, 200'000}) {
    cluster.capacity = capacity;
    cluster.run_load(2 * capacity, 8s);
    const auto report = cluster.run_load(2 * capacity, 60s);
    EXPECT_GE(report.completed_count, 59 * capacity);
    EXPECT_LE(report.backlog_max, capacity * 6 / 10);
  }
  cluster.run_load(100'000, 1s);
  EXPECT_EQ(cluster.run_load(100'000, 10s).refused_count, 0);
}

TEST_P(AdmissionCreditsTest, FollowsALowerCapacityWithinFourSeconds) {
  ModelledCluster cluster{.stage = GetParam(), .capacity = 100'000};
  cluster.run_load(2 * cluster.capacity, 64s);
  cluster.capacity = 30'000;
  cluster.run_load(2 * cluster.capacity, 4s);
  const auto report = cluster.run_load(2 * cluster.capacity, 60s);
  EXPECT_GE(report.completed_count, 59 * cluster.capacity);
  EXPECT_LE(report.backlog_max, cluster.capacity * 6 / 10);
}

TEST_P(AdmissionCreditsTest, StallIsNotTakenForALowCapacity) {
  ModelledCluster cluster{.stage = GetParam(), .capacity = 240'000};
  cluster.run_load(150'000, 5s);
  cluster.capacity = 0;
  cluster.run_load(150'000, 800ms);
  cluster.capacity = 240'000;
  EXPECT_EQ(cluster.run_load(150'000, 10s).refused_count, 0);
}

TEST_P(AdmissionCreditsTest, SaturationEndsAfterAStallAlthoughProofsTakeLong) {
  ModelledCluster cluster{.stage = GetParam(), .capacity = 240'000, .fixed_delay = 200ms};
  cluster.run_load(150'000, 5s);
  const uint64_t initial_size = cluster.credits.get_window_size();
  cluster.capacity = 0;
  cluster.run_load(150'000, 800ms);
  cluster.capacity = 240'000;
  cluster.run_load(150'000, 10s);
  EXPECT_EQ(cluster.credits.get_window_size(), initial_size);
}

TEST_P(AdmissionCreditsTest, SlowHostsDoNotHoldThePeakLoadBelowTheCapacity) {
  ModelledCluster cluster{.stage = GetParam(), .capacity = 240'000, .fixed_delay = 400ms};
  cluster.run_load(150'000, 5s);
  cluster.capacity = 0;
  cluster.run_load(150'000, 800ms);
  cluster.capacity = 240'000;
  cluster.run_load(150'000, 5s);
  EXPECT_EQ(cluster.run_load(150'000, 30s).refused_count, 0);
}

TEST_P(AdmissionCreditsTest, OverloadIsThrottledBeforeItsFirstBlockCompletes) {
  EXPECT_LE((ModelledCluster{.stage = GetParam(), .capacity = 0}).run_load(100'000, 2s).backlog_max, 60'000);
}

TEST(LaneShareTest, BusyLanesGetEqualSharesAndIdleLanesNone) {
  const auto compute_limit = [](std::array<uint32_t, 4> executed_counts) {
    AdmissionCredits credits(find_proof_profile("dev").value(), 400ms, 0);
    for (uint32_t index = 0; index < 4; ++index) credits.record_executed_batch(index, executed_counts[index]);
    credits.add_sample(TimePoint(), {.lane_count = 4, .prover_thread_count = 200});
    return static_cast<double>(credits.get_appended_limit());
  };
  const double equal_limit = compute_limit({10'000, 10'000, 10'000, 10'000});
  EXPECT_EQ(compute_limit({12'000, 10'000, 10'000, 10'000}), equal_limit);
  EXPECT_EQ(compute_limit({0, 10'000, 10'000, 10'000}), equal_limit);
  EXPECT_NEAR(compute_limit({10'000, 0, 0, 0}) / equal_limit, 4, 0.01);
}

TEST(LaneShareTest, SurvivingLaneTakesTheLoadAndTheResendsOfAFailedOne) {
  const auto count_credits_in_stall = [](AdmissionCredits::LaneSet failed_lanes) {
    AdmissionCredits credits(find_proof_profile("dev").value(), 400ms, 0);
    AdmissionCredits::Sample sample{.block_interval = 50ms, .lane_count = 2, .prover_thread_count = 200};
    TimePoint now{1h};
    // Each lane has 10,000 transactions a second.
    for (int index = 0; index < 100; ++index) {
      sample.stages.fill({.pending_count = 500, .completed_count = 2 * sample.appended_count});
      sample.appended_count += 500;
      for (const uint32_t lane_index : {0, 1}) credits.record_executed_batch(lane_index, 500);
      credits.add_sample(now += 50ms, sample);
    }
    sample.failed_lanes = failed_lanes;
    const uint64_t initial_count = sample.appended_count;
    for (int index = 0; index < 20; ++index) {
      const uint64_t count = index < 10 ? 500 : credits.get_appended_limit() - sample.appended_count;
      sample.appended_count += count;
      for (AdmissionCredits::StageCounts& stage : sample.stages) stage.pending_count += count;
      credits.add_sample(now += 50ms, sample);
    }
    return sample.appended_count - initial_count;
  };
  EXPECT_LE(count_credits_in_stall({}), 12'000);
  EXPECT_GE(count_credits_in_stall(0b10), 25'000);
}

TEST_P(AdmissionCreditsTest, FixedDelayAboveTheTargetIsLearnedUnderALightLoad) {
  ModelledCluster cluster{.stage = GetParam(), .capacity = 100'000, .fixed_delay = 800ms};
  cluster.run_load(100, 15s);
  EXPECT_EQ(cluster.run_load(50'000, 60s).refused_count, 0);
}

TEST_P(AdmissionCreditsTest, FixedDelayAboveTheTargetIsLearnedWithinThreeSeconds) {
  ModelledCluster cluster{.stage = GetParam(), .capacity = 100'000, .fixed_delay = 800ms};
  cluster.run_load(100, 3s);
  EXPECT_EQ(cluster.run_load(50'000, 60s).refused_count, 0);
}

TEST_P(AdmissionCreditsTest, FixedDelayAboveTheTargetIsLearnedUnderLoad) {
  ModelledCluster cluster{.stage = GetParam(), .capacity = 100'000, .fixed_delay = 800ms};
  cluster.run_load(50'000, 120s);
  EXPECT_EQ(cluster.run_load(50'000, 60s).refused_count, 0);
}

TEST_P(AdmissionCreditsTest, FixedDelayThatBeginsUnderLoadKeepsMostOfTheGoodput) {
  for (const uint64_t rate : {2'000, 10'000, 80'000}) {
    for (const Duration added_delay : {350ms, 450ms, 600ms, 1000ms, 2000ms}) {
      SCOPED_TRACE(testing::Message() << rate << " a second, " << added_delay / 1ms << " ms");
      ModelledCluster cluster{.stage = GetParam(), .capacity = 100'000};
      ASSERT_EQ(cluster.run_load(rate, 8s).refused_count, 0);
      cluster.fixed_delay += added_delay;
      EXPECT_GE(cluster.run_load(rate, 30s).completed_count / 30, rate * 6 / 10);
      EXPECT_GE(cluster.run_load(rate, 30s).completed_count / 30, rate * 99 / 100);
    }
  }
}

// The backlog then falls while the delay stays high, as it does behind a constant delay.
TEST_P(AdmissionCreditsTest, FallingCapacityLeavesNoLongerQueue) {
  for (const uint64_t step_percent : {50, 80, 90, 95, 98}) {
    ModelledCluster cluster{.stage = GetParam(), .capacity = 24'000};
    cluster.run_load(48'000, 10s);
    for (; cluster.capacity > 3'000; cluster.capacity = cluster.capacity * step_percent / 100)
      cluster.run_load(48'000, 250ms);
    cluster.run_load(48'000, 20s);
    EXPECT_LE(cluster.run_load(48'000, 20s).backlog_max, cluster.capacity * 6 / 10) << step_percent;
  }
}

}  // namespace
}  // namespace proofledger
