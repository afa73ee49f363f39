#include <gmock/gmock.h>

#include "simulation/simulated_cluster.hpp"

namespace proofledger {
namespace {

void run_load(SimulatedCluster& cluster, uint32_t transactions_per_second, Duration duration) {
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = transactions_per_second});
  cluster.run_for(duration);
}

TEST(LoadTest, SingleTransferGetsReceipt) {
  SimulatedCluster cluster;
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 100);
  cluster.finish();
  EXPECT_EQ(submission.record->outcome, Outcome::applied);
  EXPECT_EQ(submission.record->transaction_hash, submission.transaction_hash);
}

TEST(LoadTest, SteadyLoadFinalizesWithinOneSecondInOneView) {
  SimulatedCluster cluster;
  cluster.wait_until_ready();
  const View view = cluster.get_view();
  run_load(cluster, 500, 5s);
  cluster.finish();
  EXPECT_EQ(cluster.get_view(), view);

  std::set<Outcome> outcomes;
  size_t superseded_count = 0;
  for (const Submission* submission : cluster.get_workload().get_submissions()) {
    ASSERT_LE(submission->latency, 1s);
    outcomes.insert(submission->record->outcome);
    superseded_count += submission->record->transaction_hash != submission->transaction_hash ? 1 : 0;
  }
  EXPECT_THAT(outcomes,
              testing::IsSupersetOf({Outcome::applied, Outcome::insufficient_funds, Outcome::unknown_recipient}));
  EXPECT_GT(superseded_count, 0);
}

TEST(LoadTest, RelaysCarryVotesOverHomeLinks) {
  SimulatedCluster cluster(
      {.chain = {.validator_count = 40, .relay_indexes = {0, 1, 2, 3}}, .links = {.latency = {20ms, 40ms}}});
  run_load(cluster, 100, 3s);
  cluster.finish();
  EXPECT_GT(cluster.get_checker().get_ledger().get_outcome_count(), 200);
}

TEST(LoadTest, IdleLedgerFinalizesOnlyOccasionalEmptyBlocks) {
  SimulatedCluster cluster;
  cluster.wait_until_ready();
  const View view = cluster.get_view();
  const Height height = cluster.get_finalized_height();
  cluster.run_for(15 * ProducerSettings().idle_block_interval);
  EXPECT_THAT(cluster.get_finalized_height() - height, testing::AllOf(testing::Ge(12), testing::Le(17)));
  EXPECT_EQ(cluster.get_view(), view);
}

TEST(LoadTest, SlowProvingFillsTailWithoutViewChange) {
  constexpr uint64_t tail_size_max = 1500;
  // Four prover threads at 20 ms a transfer prove 200 transfers a second.
  ClusterOptions options{.settings = {.producer = {.unproven_transfers_max = tail_size_max, .queue_delay_max = 10min},
                                      .prover = {.thread_count = 1}}};
  options.chain.proof_profile.transfer_cpu_us = 20'000;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  const View view = cluster.get_view();
  cluster.start_load({.transactions_per_second = 400});
  uint64_t peak_tail_size = 0;
  for (int count = 0; count < 150; ++count) {
    cluster.run_for(100ms);
    peak_tail_size = std::max(peak_tail_size, cluster.get_leader().get_number("unproven_transfers"));
  }
  EXPECT_GT(cluster.get_workload().count_refusals(RefusalReason::overloaded), 0);
  EXPECT_GT(peak_tail_size, tail_size_max / 2);
  EXPECT_LE(peak_tail_size, tail_size_max + batch_transaction_count_max);
  cluster.finish(120s);
  EXPECT_EQ(cluster.get_view(), view);
}

TEST(LoadTest, OverloadKeepsTheTailShortAndTheProversBusy) {
  // Four prover threads at 5 ms a transfer prove 800 transfers a second.
  ClusterOptions options{.settings = {.prover = {.thread_count = 1}}};
  options.chain.proof_profile.transfer_cpu_us = 5000;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 1600});
  cluster.run_for(1s);
  for (int count = 0; count < 30; ++count) {
    cluster.run_for(100ms);
    EXPECT_THAT(cluster.get_leader().get_number("unproven_transfers"),
                testing::AllOf(testing::Ge(100), testing::Le(800)));
  }
  EXPECT_GT(cluster.get_workload().count_refusals(RefusalReason::overloaded), 0);
  cluster.finish(120s);
}

class ProofProfileTest : public testing::TestWithParam<std::string> {};

TEST_P(ProofProfileTest, FinalizesWithoutViewChange) {
  SimulatedCluster cluster({.chain = {.proof_profile = find_proof_profile(GetParam()).value()}});
  cluster.wait_until_ready();
  const View view = cluster.get_view();
  run_load(cluster, 100, 5s);
  cluster.finish(300s);
  EXPECT_EQ(cluster.get_view(), view);
}

INSTANTIATE_TEST_SUITE_P(Profiles, ProofProfileTest, testing::Values("dev", "reference", "stark", "whir"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace proofledger
