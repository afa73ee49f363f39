#include "proving/worker_tracker.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"

namespace proofledger {
namespace {

constexpr WorkEstimate estimate{.busy_time = 30ms, .duration = 40ms};

class WorkerTrackerTest : public testing::Test {
 protected:
  void run_for(Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      simulator.run_for(10ms);
      tracker.handle_tick(all_indexes);
    }
  }

  void complete_work(const std::vector<uint32_t>& indexes, Duration duration) {
    std::vector<WorkerTracker::AssignmentId> ids;
    ids.reserve(indexes.size());
    for (const uint32_t index : indexes) ids.push_back(tracker.add_assignment(index, estimate));
    run_for(duration);
    for (const auto id : ids) tracker.finish_assignment(id);
  }

  /// Records a result that took `duration`, `interval` after the previous one. A sample's weight grows with `interval`.
  void record_sample(uint32_t index, Duration duration, Duration interval) {
    run_for(interval);
    tracker.finish_assignment(tracker.add_assignment(index, estimate, /*grace_period=*/-duration));
  }

  /// Returns how long worker 0 waited for its probe.
  Duration complete_probe(Duration duration) {
    Duration wait_duration{};
    for (; !tracker.is_probe_due(0, /*has_backlog=*/false) && wait_duration < 1min; wait_duration += 10ms)
      run_for(10ms);
    tracker.start_probe(0, 7, estimate);
    run_for(duration);
    tracker.finish_probe(0, 7);
    return wait_duration;
  }

  const std::vector<uint32_t> all_indexes{0, 1, 2, 3};
  Simulator simulator{1};
  WorkerTracker tracker{simulator.add_host(make_producer_id(0)).start_runtime().scheduler, 4};
};

TEST_F(WorkerTrackerTest, TimeoutFollowsUniformSlownessButNotOneWorker) {
  const Duration initial_timeout = tracker.get_timeout(estimate.duration);
  for (int count = 0; count < 10; ++count) complete_work({0}, 2s);
  EXPECT_EQ(tracker.get_timeout(estimate.duration), initial_timeout);
  for (int count = 0; count < 10; ++count) complete_work(all_indexes, 2s);
  EXPECT_GT(tracker.get_timeout(estimate.duration), 2s);
  for (const uint32_t index : all_indexes) EXPECT_FALSE(tracker.is_straggler(index));
}

TEST_F(WorkerTrackerTest, UniformlySlowWorkersAreRankedByOutstandingWork) {
  for (int count = 0; count < 10; ++count) complete_work(all_indexes, 240ms);
  complete_work({0}, 450ms);
  tracker.add_assignment(1, estimate);
  run_for(100ms);
  EXPECT_EQ(tracker.estimate_queue_time(1), 0s);
  EXPECT_LT(tracker.estimate_start_delay(0, estimate.duration), tracker.estimate_start_delay(1, estimate.duration));
}

TEST_F(WorkerTrackerTest, OneTimeoutMovesAllAssignmentsOfItsWorker) {
  const auto first = tracker.add_assignment(0, estimate);
  run_for(150ms);
  const auto second = tracker.add_assignment(0, estimate);
  EXPECT_FALSE(tracker.should_repeat(first, 1));
  run_for(10ms);
  EXPECT_TRUE(tracker.should_repeat(second, 1));
  tracker.mark_late(1);
  EXPECT_TRUE(tracker.should_repeat(first, 1));
  EXPECT_FALSE(tracker.should_repeat(second, 1));
}

TEST_F(WorkerTrackerTest, StallOfAllWorkersOrOfTheCallerMakesNobodyLate) {
  const auto id = tracker.add_assignment(0, estimate);
  simulator.run_for(5s);
  tracker.handle_tick(all_indexes);
  tracker.finish_assignment(id);
  complete_work(all_indexes, 500ms);
  for (const uint32_t index : all_indexes) EXPECT_FALSE(tracker.is_late(index));
}

TEST_F(WorkerTrackerTest, OnlyATimelyResultOfAnotherWorkerShortensTheTimeoutOfASilentOne) {
  const auto is_late_after_130_ms = [&](uint32_t silent_index, Duration result_duration) {
    run_for(10ms);
    const auto silent_id = tracker.add_assignment(silent_index, estimate);
    const auto finished_id = tracker.add_assignment(3, estimate);
    run_for(result_duration);
    tracker.mark_overtaken_assignments(finished_id);
    tracker.finish_assignment(finished_id);
    run_for(140ms - result_duration);
    tracker.cancel_assignment(silent_id);
    return tracker.is_late(silent_index);
  };
  EXPECT_TRUE(is_late_after_130_ms(0, 50ms));
  EXPECT_FALSE(is_late_after_130_ms(1, 120ms));
}

TEST_F(WorkerTrackerTest, LateWorkerRecoversOnlyByATimelyProbe) {
  complete_work({0}, 10s);
  run_for(1min);
  EXPECT_TRUE(tracker.is_late(0));
  complete_probe(1s);
  EXPECT_TRUE(tracker.is_late(0));
  complete_probe(50ms);
  EXPECT_FALSE(tracker.is_straggler(0));
  EXPECT_EQ(tracker.estimate_excess_delay(0, estimate.duration), 0s);
}

TEST_F(WorkerTrackerTest, WorkerThatAnswersOnlyProbesIsProbedEverMoreRarely) {
  const auto fail_and_recover = [&] {
    complete_work({0}, 300ms);
    return complete_probe(50ms);
  };
  for (int count = 0; count < 7; ++count) fail_and_recover();
  EXPECT_GT(fail_and_recover(), 25s);
  run_for(10min);
  EXPECT_EQ(fail_and_recover(), 0s);
}

TEST_F(WorkerTrackerTest, ErraticWorkerCountsAsSlowerThanASteadyOneWithTheSameMean) {
  for (int count = 0; count < 50; ++count) record_sample(0, 100ms, 50ms);
  for (int count = 0; count < 50; ++count) record_sample(1, count % 2 == 0 ? 140ms : 60ms, 50ms);
  const Duration margin = tracker.estimate_delay(1, estimate.duration) - tracker.estimate_delay(0, estimate.duration);
  EXPECT_GT(margin, 20ms);
}

TEST_F(WorkerTrackerTest, DelayDecaysWithinThreeRareSamples) {
  for (int count = 0; count < 20; ++count) record_sample(0, estimate.duration + 500ms, 50ms);
  EXPECT_GT(tracker.estimate_delay(0, estimate.duration), 400ms);
  for (int count = 0; count < 3; ++count) record_sample(0, estimate.duration + 60ms, 400ms);
  EXPECT_LT(tracker.estimate_delay(0, estimate.duration), 75ms);
}

}  // namespace
}  // namespace proofledger
