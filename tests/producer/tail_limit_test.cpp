#include "producer/tail_limit.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

uint64_t compute_limit(std::string_view profile_name, uint32_t threads_per_producer,
                       const ProducerSettings& settings = {}) {
  return compute_tail_size_max(settings, find_proof_profile(profile_name).value(),
                               std::vector<uint32_t>(16, threads_per_producer));
}

TEST(TailLimitTest, FastProofsAndFewProversGetTheMinimum) {
  EXPECT_EQ(compute_tail_size_max({}), 5'000'000);
  EXPECT_EQ(compute_limit("dev", 1024), 5'000'000);
  EXPECT_EQ(compute_limit("reference", 1024), 5'000'000);
  EXPECT_EQ(compute_limit("stark", 0), 5'000'000);
  EXPECT_EQ(compute_limit("stark", 8), 5'000'000);
}

TEST(TailLimitTest, SlowProofsGetTheProvingRateTimesTheTimeToFinality) {
  // 1,040 threads prove 80,000 transfers a second, and 64 merged children take 320 s.
  EXPECT_NEAR(static_cast<double>(compute_limit("stark", 65, {.tail_memory_max_mib = 22'000})), 80'000 * 320, 1040);
}

TEST(TailLimitTest, MemoryBudgetCapsTheDerivedLimit) {
  EXPECT_EQ(compute_limit("stark", 160), (uint64_t{16} << 30) / 896);
  EXPECT_EQ(compute_limit("dev", 8, {.tail_memory_max_mib = 896}), 1U << 20);
}

TEST(TailLimitTest, ExplicitLimitOverridesTheDerivedLimit) {
  EXPECT_EQ(compute_limit("stark", 160, {.unproven_transfers_max = 100}), 100);
  EXPECT_EQ(compute_limit("dev", 1, {.unproven_transfers_max = 60'000'000}), 60'000'000);
}

TEST(TailLimitTest, ResourceWeightLetsSlowProversWorkOnRandomKeysWithinTheMemoryBudget) {
  const ProofProfile stark = find_proof_profile("stark").value();
  EXPECT_EQ(compute_tail_weight_max({}), 5'000'000);
  EXPECT_EQ(compute_tail_weight_max({.tail_memory_max_mib = 99'000}, stark, std::vector<uint32_t>(16, 20)),
            4 * compute_limit("stark", 20));
  EXPECT_EQ(compute_tail_weight_max({}, stark, std::vector<uint32_t>(16, 20)), (uint64_t{16} << 30) / 896);
  EXPECT_EQ(compute_tail_weight_max({.unproven_transfers_max = 100}), (uint64_t{16} << 30) / 896);
  EXPECT_EQ(compute_tail_weight_max({.unproven_transfers_max = 60'000'000}), 60'000'000);
}

TEST(TailLimitTest, FaultyProducersCannotRaiseTheLimit) {
  std::vector<uint32_t> thread_counts(16, 20);
  std::fill_n(thread_counts.begin() + 3, 5, UINT32_MAX);
  EXPECT_EQ(compute_tail_size_max({}, find_proof_profile("stark").value(), thread_counts), compute_limit("stark", 20));
}

}  // namespace
}  // namespace proofledger
