#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

struct SlowDisks {
  NodeRole role;
  /// The members of `role` with a lower index are slow.
  uint32_t member_count;
  std::chrono::seconds sync_duration;
};

class SlowDiskTest : public LoadedClusterTest, public testing::WithParamInterface<SlowDisks> {
 protected:
  void set_sync_duration(const DurationRange& duration) {
    for (uint32_t index = 0; index < GetParam().member_count; ++index) {
      cluster.get_member({GetParam().role, index}).host.settings.sync_duration = duration;
    }
  }
};

TEST_P(SlowDiskTest, FinalityContinues) {
  const Duration sync_duration = GetParam().sync_duration;
  cluster.start_load({.transactions_per_second = 2});
  set_sync_duration({sync_duration, sync_duration});
  for (int count = 0; count < 5; ++count) {
    wait_for_progress(20 * sync_duration);
  }
  set_sync_duration(HostSettings().sync_duration);
  cluster.finish(60s + 4 * sync_duration);
}

INSTANTIATE_TEST_SUITE_P(Syncs, SlowDiskTest,
                         testing::Values(SlowDisks{NodeRole::producer, 2, 1s}, SlowDisks{NodeRole::producer, 4, 1s},
                                         SlowDisks{NodeRole::producer, 2, 20s}, SlowDisks{NodeRole::producer, 4, 20s},
                                         SlowDisks{NodeRole::validator, 4, 1s}, SlowDisks{NodeRole::validator, 4, 20s}),
                         [](const auto& test) {
                           return fmt::format("{}_{}s_{}_seconds", test.param.member_count,
                                              get_role_name(test.param.role), test.param.sync_duration.count());
                         });

class SlowSignerTest : public LoadedClusterTest {
 protected:
  SlowSignerTest() : LoadedClusterTest({.chain = {.producer_count = 5}}) {}

  /// Returns the number of refusals in 30 s in which custody needs a disk with that `sync_duration`.
  uint64_t count_refusals_with_slow_disk(const DurationRange& sync_duration) {
    get_successor(2).host.crash();
    cluster.run_for(5s);
    const Workload& workload = cluster.get_workload();
    EXPECT_EQ(workload.count_refusals(RefusalReason::overloaded), 0);
    get_successor(3).host.settings.sync_duration = sync_duration;
    cluster.run_for(30s);
    cluster.finish();
    return workload.count_refusals(RefusalReason::overloaded);
  }
};

TEST_F(SlowSignerTest, SlowDiskThatCustodyNeedsCausesNoRefusal) {
  EXPECT_EQ(count_refusals_with_slow_disk({400ms, 400ms}), 0);
}

TEST_F(SlowSignerTest, VerySlowDiskCausesNoRefusalAtAHigherRate) {
  cluster.stop_load();
  cluster.start_load({.transactions_per_second = 500});
  const uint64_t refusal_count = count_refusals_with_slow_disk({900ms, 1100ms});
  expect_known_failure("admission paces a lane until it has seen three slow syncs",
                       [&] { EXPECT_EQ(refusal_count, 0); });
}

}  // namespace
}  // namespace proofledger
