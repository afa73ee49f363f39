// Work that must not starve, stall or be dropped while the cluster has the resources for it.

#include <ranges>

#include "simulation/scenarios/history_checks.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

class ProverPartitionTest : public LoadedClusterTest {
 protected:
  ProverPartitionTest() : LoadedClusterTest({.chain = {.prover_count = 1}}) {}
};

TEST_F(ProverPartitionTest, ProverThatOneFollowerReachesGetsWork) {
  ClusterMember& home_producer = cluster.get_member(make_producer_id(0));
  home_producer.restart();
  cluster.finish();
  ASSERT_EQ(cluster.get_leader().get_id().index, 1);
  cluster.get_network().partition({&cluster.get_member(make_prover_id(0)).host},
                                  {&home_producer.host, &cluster.get_leader().host, &get_successor().host});
  cluster.run_for(8s);
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.run_for(60s);
  EXPECT_TRUE(submission.record);
  cluster.get_network().heal();
  cluster.finish();
}

class MisleadingLeaderTest : public LoadedClusterTest {
 protected:
  MisleadingLeaderTest() : LoadedClusterTest({.chain = {.producer_count = 5}}) {}
};

TEST_F(MisleadingLeaderTest, MisledHolderIsReadyMostOfTheTime) {
  install_faulty_leader("mislead-one-holder");
  const ClusterMember& holder = get_successor();
  for (uint32_t first = 0; first < 5; ++first) {
    for (uint32_t second = 0; second < first; ++second) {
      cluster.get_network().set_link_settings(get_successor(first).host, get_successor(second).host,
                                              {.latency = {120ms, 120ms}});
    }
  }
  int ready_seconds = 0;
  for (int second = 0; second < 20; ++second) {
    cluster.run_for(1s);
    ready_seconds += holder.get_status().is_ready;
  }
  ASSERT_TRUE(get_successor(2).get_status().is_ready);
  EXPECT_GT(ready_seconds, 10);
}

/// One prover thread proves under 50 transfers a second.
ClusterOptions make_slow_proving_options() {
  ClusterOptions options{.chain = {.prover_count = 1, .governance_key_count = 1}};
  options.chain.proof_profile.transfer_cpu_us = 20'000;
  options.settings.prover.thread_count = 1;
  return options;
}

TEST(DeepTailTest, SurvivesARestartOfAllHolders) {
  ClusterOptions options = make_slow_proving_options();
  options.settings.producer.queue_delay_max = 10min;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 200});
  const ClusterMember& holder = cluster.get_member(make_producer_id(0));
  cluster.wait_until("400 blocks have custody",
                     [&] { return holder.get_number("available_height") > cluster.get_finalized_height() + 400; });
  cluster.stop_load();
  // The clients would submit the dropped transfers again.
  for (SimulatedHost* host : cluster.get_simulator().get_hosts()) {
    if (host->get_id().role == NodeRole::client) cluster.get_network().isolate({host});
  }
  cluster.run_for(1s);
  const uint64_t pending_count = holder.get_number("unfinalized_transfers");
  const Height height = cluster.get_finalized_height();
  for (uint32_t index = 0; index < 4; ++index) cluster.get_member(make_producer_id(index)).restart();
  cluster.wait_until_ready();
  cluster.wait_until("finality resumes", [&] { return cluster.get_finalized_height() > height + 5; });
  EXPECT_GT(holder.get_number("unfinalized_transfers"), pending_count / 2);
}

TEST(GovernanceUnderOverloadTest, ChangeFromTheHeaviestSenderIsFinalWithinTenSeconds) {
  bool is_final = true;
  for (uint64_t seed = 1; is_final && seed <= 10; ++seed) {
    ClusterOptions options = make_slow_proving_options();
    options.seed = seed;
    options.settings.producer.unproven_transfers_max = 100;
    SimulatedCluster cluster(options);
    cluster.wait_until_ready();
    cluster.start_load({.transactions_per_second = 350});
    cluster.run_for(5s);
    const Submission& change = cluster.change_membership({.validators = {{4, cluster.get_plan().create_validator(1)}}});
    is_final = cluster.get_simulator().run_until([&] { return change.record.has_value(); }, 10s);
  }
  EXPECT_TRUE(is_final);
}

TEST(GovernanceUnderOverloadTest, CancellationFromTheHeaviestSenderIsFinalWithinTenSeconds) {
  bool is_final = true;
  for (uint64_t seed = 1; is_final && seed <= 10; ++seed) {
    ClusterOptions options = make_slow_proving_options();
    options.seed = seed;
    options.settings.producer.unproven_transfers_max = 100;
    // Pruning needs all four archives, so the producers refuse a removal as not_ready.
    options.chain.archive_count = 4;
    options.settings.producer.retention_block_count = 10'000;
    SimulatedCluster cluster(options);
    cluster.wait_until_ready();
    cluster.start_load({.transactions_per_second = 700});
    cluster.run_for(5s);
    cluster.change_membership({.producers = {{.index = 4}}});
    const Submission& cancellation = cluster.get_workload().cancel_membership_change();
    const auto has_receipt = [&] { return cancellation.record.has_value(); };
    is_final = cluster.get_simulator().run_until(has_receipt, 10s);
    cluster.stop_load();
    cluster.wait_until("the cancellation is final without load", has_receipt, 2min);
    ASSERT_EQ(cancellation.record.value().transaction_hash, hash_transaction(cancellation.transaction));
  }
  EXPECT_TRUE(is_final);
}

/// Random scenarios with similar settings can miss the timeout of SimulatedCluster::finish().
bool drains_backlog_within_a_minute(uint64_t seed) {
  ClusterOptions options{.seed = seed,
                         .chain = {.producer_count = 7, .validator_count = 10, .relay_indexes = {0, 2}},
                         .links = {.latency = {90ms, 90ms}},
                         .account_count = 3};
  options.chain.proof_profile = find_proof_profile("reference").value();
  options.settings.producer.segment_size = 4;
  options.settings.producer.unproven_transfers_max = 100;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  for (uint32_t index = 0; index < 10; ++index) cluster.get_member(make_validator_id(index)).host.pause();
  cluster.start_load({.transactions_per_second = 150, .currency_operation_percent = 60});
  cluster.run_for(19s);
  cluster.stop_load();
  for (uint32_t index = 0; index < 10; ++index) cluster.get_member(make_validator_id(index)).host.resume();
  // The rate is the tail's size divided by the time to finality, so a full tail is all that admission can provide.
  uint64_t tail_size_sum = 0;
  uint64_t sample_count = 0;
  for (Duration elapsed{}; elapsed < 1min; elapsed += 100ms) {
    cluster.run_for(100ms);
    if (cluster.get_workload().count_unresolved() < 500) continue;
    tail_size_sum += cluster.get_leader().get_number("unfinalized_transfers");
    ++sample_count;
  }
  EXPECT_GT(tail_size_sum, sample_count * 90) << "seed " << seed;
  const bool has_drained = cluster.get_workload().count_unresolved() == 0;
  cluster.finish(2min);
  return has_drained;
}

TEST(SmallTailLimitTest, BacklogOfAHaltDrainsWithinAMinute) {
  const bool has_drained = std::ranges::all_of(std::views::iota(1U, 11U), drains_backlog_within_a_minute);
  expect_known_failure("a backlog drains slowly under a small tail limit", [&] { EXPECT_TRUE(has_drained); });
}

}  // namespace
}  // namespace proofledger
