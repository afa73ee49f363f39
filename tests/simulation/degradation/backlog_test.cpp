#include <gtest/gtest.h>

#include "simulation/degradation/commit_cost.hpp"
#include "simulation/degradation/reference_cluster.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

constexpr uint32_t producer_count = 8;
/// In transfers a second.
constexpr uint32_t peak_rate = 2000;

/// A reference cluster of 8 producers, in which a transfer stands for 75.
class BacklogTest : public testing::Test {
 protected:
  static void modify_options(ClusterOptions& options) {
    options.chain.producer_count = options.chain.prover_count = producer_count;
    options.chain.proof_profile.merged_child_cpu_us = 200;
    options.account_count = 4096;
    options.settings.producer.batch_interval = 20ms;
    scale_transaction_limits(options.settings.producer, 150'000 / peak_rate);
  }

  ClusterMember& get_producer(uint32_t index) { return cluster.get_member(make_producer_id(index)); }

  int64_t count_receipts(TimePoint start_time, Duration duration) const {
    return std::ranges::count_if(load.get_transfers(), [&](const TimedTransfer& transfer) {
      return transfer.receipt_time >= start_time && transfer.receipt_time < start_time + duration;
    });
  }

  ReferenceCluster cluster{
      "", {}, {.transfer_cpu_us = 100, .modify_options = modify_options, .added_submission_timeout = 60s}};
  ClientLoad& load = cluster.get_load();
  CommitCost commit_cost{cluster};
};

TEST_F(BacklogTest, BacklogOfAPowerLossDrainsSteadilyBehindAShortQueue) {
  constexpr uint32_t commit_rate = peak_rate * 7 / 4;
  for (uint32_t index = 0; index < producer_count; ++index) commit_cost.limit_rate(get_producer(index), commit_rate);
  load.schedule_transfers(peak_rate, 20s);
  cluster.run_for(2s);
  for (ClusterMember& member : cluster.get_members()) member.host.lose_power();
  cluster.run_for(8s);
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.wait_until_ready();
  const View view = cluster.get_view();
  const TimePoint ready_time = cluster.get_simulator().get_time();
  uint64_t tail_size_max = 0;
  cluster.wait_until("every transfer has a receipt", [&] {
    tail_size_max = std::max(tail_size_max, get_producer(0).get_number("unfinalized_transfers"));
    return load.is_complete();
  });

  EXPECT_EQ(cluster.get_view(), view);
  EXPECT_LE(tail_size_max, 4 * commit_rate);
  for (Duration offset = 0s; offset < 8s; offset += 2s)
    EXPECT_GE(count_receipts(ready_time + offset, 2s) / 2, peak_rate * 3 / 2) << "after " << offset / 1s << " s";
}

TEST_F(BacklogTest, LeaderIsNotReplacedForLongCommitsThatAllProducersHave) {
  // Each burst gives one block, whose commit takes 450 to 750 ms on the followers, and half as long again on the
  // leader.
  const View view = cluster.get_view();
  for (uint32_t index = 0; index < producer_count; ++index)
    commit_cost.limit_rate(get_producer(index), &get_producer(index) == &cluster.get_leader() ? 67 : 100);
  for (int count = 0; count < 6; ++count) {
    load.schedule_transfers(60'000, 1ms);
    cluster.run_for(2s);
  }
  cluster.wait_until("every transfer has a receipt", [&] { return load.is_complete(); });
  EXPECT_EQ(cluster.get_view(), view);
}

TEST_F(BacklogTest, LeaderWhoseCommitsLimitAllLanesIsReplaced) {
  const View view = cluster.get_view();
  for (uint32_t index = 0; index < producer_count; ++index) {
    const bool is_leader = &get_producer(index) == &cluster.get_leader();
    commit_cost.limit_rate(get_producer(index), is_leader ? peak_rate / 2 : peak_rate * 3);
  }
  const TimePoint start_time = cluster.get_simulator().get_time();
  load.schedule_transfers(peak_rate, 12s);
  cluster.run_for(12s);
  EXPECT_EQ(cluster.get_view(), view + 1);
  EXPECT_GE(count_receipts(start_time + 8s, 4s) / 4, peak_rate * 9 / 10);
}

TEST(RestartUnderOverloadTest, ReplayDoesNotRaiseTheAdmittedRate) {
  constexpr uint64_t proving_rate = 666;
  const auto modify_options = [](ClusterOptions& options) {
    options.chain.producer_count = options.chain.prover_count = 4;
    options.chain.proof_profile.merged_child_cpu_us = 200;
    options.account_count = 4096;
  };
  ReferenceCluster cluster("", {},
                           {.transfer_cpu_us = 12'000, .prover_thread_count = 2, .modify_options = modify_options});
  cluster.get_load().schedule_transfers(1500, 25s);
  cluster.run_for(5s);
  uint64_t tail_size = 0;
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    ClusterMember& leader = cluster.get_leader();
    leader.host.crash();
    cluster.run_for(3s);
    tail_size = cluster.get_leader().get_number("unfinalized_transfers");
    EXPECT_LE(tail_size, 5 * proving_rate) << "after " << restart_count << " restarts";
    leader.restart();
    cluster.run_for(2s);
  }
  expect_known_failure("a producer that starts during an overload takes the queue for its base delay",
                       [&] { EXPECT_LE(tail_size, 2 * proving_rate); });
}

}  // namespace
}  // namespace proofledger
