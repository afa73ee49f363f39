#include "prover/segment_planner.hpp"

#include <gmock/gmock.h>

namespace proofledger {
namespace {

using testing::ElementsAre;

constexpr SegmentLimits limits{.size_min = 4, .size_max = 64};

TEST(SegmentPlannerTest, WaitingStepsTakeTheFirstFreeSlotAndMergesTheLast) {
  const ProverLoad load{.running_steps = {10ms, 30ms}, .waiting_steps = {15ms, 8ms}, .future_merges = {4ms}};
  EXPECT_THAT(estimate_slot_delays(load, 3), ElementsAre(15ms, 18ms, 34ms));
}

TEST(SegmentPlannerTest, SegmentsOfBusySlotsAreShorter) {
  EXPECT_THAT(plan_segment_sizes({0ms, 0ms, 0ms}, 90, 1ms, limits), ElementsAre(30, 30, 30));
  EXPECT_THAT(plan_segment_sizes({0ms, 10ms, 20ms}, 90, 1ms, limits), ElementsAre(40, 30, 20));
}

TEST(SegmentPlannerTest, OmitsASlotWhoseSegmentIsNotWorthItsMerge) {
  EXPECT_THAT(plan_segment_sizes({0ms, 0ms, 42ms}, 90, 1ms, limits), ElementsAre(45, 45));
  EXPECT_THAT(plan_segment_sizes({0ms, 0ms}, 1, 1ms, limits), ElementsAre(1));
}

TEST(SegmentPlannerTest, NoSegmentExceedsTheMaximumSize) {
  EXPECT_THAT(plan_segment_sizes({0ms, 0ms, 1s}, 129, 1ms, limits), ElementsAre(64, 64, 1));
}

}  // namespace
}  // namespace proofledger
