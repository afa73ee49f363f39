#include "simulation/reactive_adversary.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

// --gtest_random_seed=N selects the Nth further range of seeds.
TEST(ReactiveAdversaryTest, LeakedProvingKeyAndAllProducersCauseNoFork) {
  constexpr uint64_t seed_count = 100;
  const uint64_t first_seed = seed_count * GTEST_FLAG_GET(random_seed);
  size_t conflicting_proposal_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ReactiveAdversary adversary(seed);
    EXPECT_NO_THROW(adversary.run_ballots(100)) << "seed " << seed;
    conflicting_proposal_count += adversary.get_conflicting_proposal_count();
  }
  EXPECT_GT(conflicting_proposal_count, 2 * seed_count);
}

}  // namespace
}  // namespace proofledger
