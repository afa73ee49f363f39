#include "proving/cost_model.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

CostModel make_cost_model(std::string_view profile_name, uint32_t segment_size = 0) {
  return {find_proof_profile(profile_name).value(), segment_size, 4};
}

TEST(CostModelTest, DerivesTheSegmentSizeFromTheProfileUnlessItIsConfigured) {
  EXPECT_EQ(make_cost_model("dev").get_segment_size(), 240U);
  EXPECT_EQ(make_cost_model("reference").get_segment_size(), 64U);
  EXPECT_EQ(make_cost_model("stark").get_segment_size(), 4096U);
  EXPECT_EQ(make_cost_model("reference", 7).get_segment_size(), 7U);
}

TEST(CostModelTest, SpreadsABlockOverAllThreadsWithinTheSegmentSizeLimits) {
  const CostModel costs = make_cost_model("reference");
  EXPECT_EQ(costs.select_segment_size(7500, 256), 30U);
  EXPECT_EQ(costs.select_segment_size(1, 256), 16U);
  EXPECT_EQ(costs.select_segment_size(65536, 256), 64U);
  EXPECT_EQ(costs.select_segment_size(100, 0), 64U);
  EXPECT_EQ(make_cost_model("stark").clamp_segment_size(0), 3076U);
  EXPECT_EQ(make_cost_model("reference", 1).clamp_segment_size(0), 1U);
}

TEST(CostModelTest, WindowCoversTheDurationOfALeaseAndOneMoreLease) {
  const CostModel costs = make_cost_model("reference");
  const uint64_t lease_size = uint64_t{16} * costs.get_segment_size();
  EXPECT_GE(costs.estimate_busy_time(costs.get_window_size(16) - lease_size, 16),
            costs.estimate_range(lease_size, 0, 16));
}

TEST(CostModelTest, EstimateCountsWavesOfSegmentsAndLevelsOfMerges) {
  const CostModel costs = make_cost_model("reference");
  EXPECT_EQ(costs.estimate_work({240, 8}, 8).duration, 30ms + 8ms + 4ms);
  EXPECT_EQ(costs.estimate_work({240, 8}, 4).duration, 60ms + 8ms + 4ms);
  EXPECT_EQ(costs.estimate_work({240, 8}, 4).busy_time, (240ms + 10 * 2ms) / 4);
  EXPECT_EQ(costs.estimate_work({0, 16}, 8).duration, 16ms);
}

TEST(CostModelTest, ThreadsOfASlotShareOnlySlowProofs) {
  CostModel fast_costs = make_cost_model("reference");
  fast_costs.set_prover_thread_count(16);
  EXPECT_EQ(fast_costs.count_slots(32), 32U);
  EXPECT_EQ(fast_costs.get_job_proof_count_max(), job_proof_count_max);

  CostModel costs = make_cost_model("whir");
  costs.set_prover_thread_count(16);
  EXPECT_EQ(costs.count_slots(32), 2U);
  EXPECT_EQ(costs.estimate_work({0, 2}, 32).duration, 770ms);
  EXPECT_EQ(costs.estimate_work({0, 2}, 8).duration, 1540ms);
  EXPECT_EQ(costs.estimate_work({3200, 2}, 16).duration, 4280ms + 770ms);
  EXPECT_EQ(costs.fit_segment_size(4280ms), 3200U);
  EXPECT_EQ(costs.get_job_proof_count_max(), 4U);

  costs.set_prover_thread_count(24);
  EXPECT_EQ(costs.count_slots(24), 2U);
  costs.set_prover_thread_count(4);
  EXPECT_EQ(costs.count_slots(16), 4U);
}

}  // namespace
}  // namespace proofledger
