// The certified_account_count and paused_ms of blocks. FinalityChecker checks every scenario too.

#include "availability/messages.hpp"
#include "ledger/transition.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

class FinalityBoundsTest : public LoadedClusterTest {
 protected:
  using LoadedClusterTest::LoadedClusterTest;

  uint32_t count_final_accounts() const { return cluster.get_checker().get_ledger().get_model().get_account_count(); }

  BlockDescriptor read_final_descriptor() {
    const BlockHeader& header = cluster.get_checker().get_ledger().get_header(cluster.get_finalized_height());
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role != NodeRole::producer) continue;
      if (const auto ordered = member.read_durable_block({header.height, header.ordering_id})) {
        return ordered->block->descriptor;
      }
    }
    throw std::logic_error("no holder has the final block");
  }

  void crash_members(NodeRole role) {
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == role) member.host.crash();
    }
  }

  void start_members() {
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  }

  /// Returns by how much the active time grows from before `interrupt` to the next receipt after it.
  uint64_t measure_active_time_ms(const std::function<void()>& interrupt) {
    const uint64_t start_ms = read_final_descriptor().get_active_time_ms();
    interrupt();
    wait_for_progress(60s);
    return read_final_descriptor().get_active_time_ms() - start_ms;
  }

  void shift_clocks(Duration offset) {
    for (ClusterMember& member : cluster.get_members()) member.host.settings.wall_clock_offset = offset;
    cluster.run_for(3s);
  }

  const uint64_t lag_max_ms = compute_lag_max_ms(cluster.get_chain().genesis.proof_profile);
};

TEST_F(FinalityBoundsTest, HealthyChainNeverPauses) {
  cluster.run_for(10s);
  cluster.stop_load();
  cluster.run_for(20s);
  EXPECT_EQ(read_final_descriptor().paused_ms, 0);
  EXPECT_EQ(read_final_descriptor().certified_account_count, count_final_accounts());
  EXPECT_EQ(cluster.get_view(), 1);
}

TEST_F(FinalityBoundsTest, PaymentToAPendingAccountAppliesWithoutARefusal) {
  cluster.finish();
  crash_members(NodeRole::prover);
  const uint64_t refusal_count = cluster.get_workload().count_refusals(RefusalReason::not_ready);
  const Submission& opening = cluster.get_workload().submit_opening(0);
  cluster.run_for(300ms);
  const Submission& payment = cluster.get_workload().submit_transfer(1, count_final_accounts(), 1);
  const Submission& unrelated = cluster.get_workload().submit_transfer(2, 3, 1);
  cluster.run_for(300ms);
  start_members();
  cluster.finish();
  EXPECT_EQ(payment.record.value().outcome, Outcome::applied);
  EXPECT_GT(unrelated.height, opening.height);
  EXPECT_GT(payment.height, unrelated.height);
  EXPECT_EQ(cluster.get_workload().count_refusals(RefusalReason::not_ready), refusal_count);
}

TEST_F(FinalityBoundsTest, TailWithoutProofsGainsAtMostTheLag) {
  const uint64_t active_ms = measure_active_time_ms([&] {
    crash_members(NodeRole::prover);
    cluster.start_load({.transactions_per_second = 5});
    cluster.run_for(60s);
    start_members();
  });
  EXPECT_LT(active_ms, 3 * lag_max_ms);
}

TEST_F(FinalityBoundsTest, HaltOfAllHoldersGainsAtMostTheLag) {
  cluster.finish();
  const uint64_t active_ms = measure_active_time_ms([&] {
    crash_members(NodeRole::producer);
    cluster.run_for(120s);
    start_members();
  });
  EXPECT_LT(active_ms, 2 * lag_max_ms);
}

TEST_F(FinalityBoundsTest, ActiveTimeFollowsNeitherAJumpOfAllClocksNorItsCorrection) {
  cluster.finish();
  EXPECT_LT(measure_active_time_ms([&] { shift_clocks(24h); }), 2 * lag_max_ms);
  EXPECT_GT(read_final_descriptor().paused_ms, 23h / 1ms);
  EXPECT_LT(measure_active_time_ms([&] { shift_clocks(0s); }), 2 * lag_max_ms);
}

TEST_F(FinalityBoundsTest, TailWithoutProofsDoesNotRegainAFallOfAllClocks) {
  cluster.finish();
  const uint64_t start_ms = read_final_descriptor().get_active_time_ms();
  crash_members(NodeRole::prover);
  cluster.start_load({.transactions_per_second = 5});
  shift_clocks(-1h);
  shift_clocks(0s);
  start_members();
  wait_for_progress(60s);
  // A request in the tail has the lower active time, so regaining the hour would complete its delay.
  EXPECT_LT(read_final_descriptor().get_active_time_ms() + (1h / 1ms), start_ms + (3 * lag_max_ms));
}

/// With this timeout, no other check replaces a leader within the test.
class WithholdingLeaderTest : public FinalityBoundsTest {
 protected:
  WithholdingLeaderTest() : FinalityBoundsTest({.settings = {.consensus = {.leader_timeout = 600s}}}) {}
};

TEST_F(WithholdingLeaderTest, LeaderThatIgnoresReleasesIsReplaced) {
  const ClusterMember& liar = install_faulty_leader("ignore-releases");
  cluster.wait_until("the leader is replaced", [&] { return &cluster.get_leader() != &liar; }, 15s);
}

/// The chain has paused for an hour, and every holder has a snapshot of the last final block.
class SnapshotBoundsTest : public FinalityBoundsTest {
 protected:
  SnapshotBoundsTest() : FinalityBoundsTest({.settings = {.producer = {.snapshot_interval_transactions = 1}}}) {}

  void SetUp() override {
    cluster.finish();
    shift_clocks(1h);
    wait_for_progress();
    crash_members(NodeRole::prover);
    cluster.run_for(500ms);
    last_descriptor = read_final_descriptor();
    for (uint32_t index = 0; index < holder_count; ++index) {
      ASSERT_EQ(cluster.get_member(make_producer_id(index)).get_number("snapshot_height"), last_descriptor.height);
    }
  }

  /// Restarts all holders, of which the first `count` have lost their blocks.
  void restart_without_blocks(uint32_t count) {
    crash_members(NodeRole::producer);
    for (uint32_t index = 0; index < count; ++index) {
      ClusterMember& holder = cluster.get_member(make_producer_id(index));
      DiskBackup backup = holder.back_up_disk();
      std::erase_if(backup.image.files, [](const auto& file) {
        return file.first.extension() == ".blocks" || file.first.extension() == ".offsets";
      });
      holder.restore_disk(backup);
    }
    start_members();
    wait_for_progress(60s);
  }

  static constexpr uint32_t holder_count = 4;
  BlockDescriptor last_descriptor;
};

TEST_F(SnapshotBoundsTest, PauseContinuesIfOneHolderHasTheBlock) {
  restart_without_blocks(holder_count - 1);
  const BlockDescriptor descriptor = read_final_descriptor();
  EXPECT_GE(descriptor.paused_ms, last_descriptor.paused_ms);
  EXPECT_GT(descriptor.get_active_time_ms(), last_descriptor.get_active_time_ms());
}

TEST_F(SnapshotBoundsTest, ActiveTimeRestartsIfNoHolderHasTheBlock) {
  restart_without_blocks(holder_count);
  EXPECT_LT(read_final_descriptor().get_active_time_ms(), 60'000);
}

struct ForgedBlock {
  const char* name;
  bool is_stored;
  void (*edit)(BlockDescriptor&);
};

class ForgedBoundsTest : public FinalityBoundsTest, public testing::WithParamInterface<ForgedBlock> {};

TEST_P(ForgedBoundsTest, HolderStoresOnlyWhatFinalityJustifies) {
  cluster.finish();
  shift_clocks(1h);
  // With a stopped leader, the holders follow the forged head until its view ends.
  cluster.wait_until("the tail is empty", [&] {
    return get_successor().get_number("finalized_height") == cluster.get_leader().get_number("executed_height");
  });
  const BlockDescriptor parent = read_final_descriptor();
  ClusterMember& leader = cluster.get_leader();
  ClusterMember& holder = get_successor(2);
  const View view = cluster.get_view();
  leader.host.pause();
  BlockDescriptor forged = parent;
  forged.timestamp_ms += 4000;
  GetParam().edit(forged);
  const OrderedBlockPtr block = create_block({parent.height, compute_ordering_id(parent)}, forged.timestamp_ms, {},
                                             forged.rules_version, forged.certified_account_count, forged.paused_ms);
  ASSERT_TRUE(holder.host.get_node<Node>().on_message(
      leader.get_id(), Channel::ordering, encode<OrderingMessage>(BlockOrder{view, block->get_manifest()})));
  cluster.run_for(200ms);
  EXPECT_EQ(holder.has_durable_block(block->block->get_key()), GetParam().is_stored);
}

INSTANTIATE_TEST_SUITE_P(
    Fields, ForgedBoundsTest,
    testing::Values(
        ForgedBlock{"valid", true, [](BlockDescriptor&) {}},
        ForgedBlock{"higher_count", false, [](BlockDescriptor& block) { ++block.certified_account_count; }},
        ForgedBlock{"lower_count", false, [](BlockDescriptor& block) { --block.certified_account_count; }},
        ForgedBlock{"shorter_pause", false, [](BlockDescriptor& block) { --block.paused_ms; }},
        ForgedBlock{"pause_above_the_elapsed_time", false, [](BlockDescriptor& block) { block.paused_ms += 4001; }},
        ForgedBlock{"lag_above_the_limit", false, [](BlockDescriptor& block) { block.timestamp_ms += 1010; }},
        ForgedBlock{"lag_with_a_pause", true,
                    [](BlockDescriptor& block) {
                      block.timestamp_ms += 1010;
                      block.paused_ms += 100;
                    }},
        ForgedBlock{"earlier_rules", false,
                    [](BlockDescriptor& block) { block.rules_version = RulesVersion::version_3; }}),
    [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace proofledger
