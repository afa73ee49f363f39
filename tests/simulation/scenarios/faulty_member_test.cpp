// One member tries to fill a table or a queue of the others, or replays a signed message in another epoch.

#include "availability/messages.hpp"
#include "ledger/nonce_growth.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

class FaultyMemberTest : public LoadedClusterTest {
 protected:
  explicit FaultyMemberTest(const TestChainOptions& chain = {.governance_key_count = 1})
      : LoadedClusterTest({.chain = chain}) {}

  /// The faulty leader crashes after its view, so only what it has left in the other nodes can stop the chain.
  void run_view_of_faulty_leader(std::string_view fault_name) {
    const ClusterMember& leader = install_faulty_leader(fault_name);
    const View view = cluster.get_view();
    cluster.wait_until("the faulty leader is replaced", [&] { return cluster.get_view() > view; });
    leader.host.crash();
  }
};

TEST_F(FaultyMemberTest, ProposalOfAnEarlierEpochIsNoEquivocation) {
  get_validator(3).restart("replay-earlier-epoch");
  cluster.run_for(5s);
  apply_change({.validators = {{4, cluster.get_plan().create_validator()}}});
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_view(), 1);
  for (const uint32_t index : cluster.get_chain().leader_candidates) {
    EXPECT_EQ(cluster.get_member(make_producer_id(index)).get_number("equivocations_total"), 0);
  }
  cluster.finish();
}

TEST_F(FaultyMemberTest, HeartbeatSignatureBindsItsEpoch) {
  apply_change({.validators = {{4, cluster.get_plan().create_validator()}}});
  const Heartbeat heartbeat{.view = 1, .sequence = 1};
  EXPECT_NE(hash_heartbeat(cluster.get_chain(), heartbeat),
            hash_heartbeat(cluster.get_plan().get_last_chain(), heartbeat));
}

TEST_F(FaultyMemberTest, NextLeaderDropsABlockWithAnOversizedInvalidBatch) {
  run_view_of_faulty_leader("order-oversized-batch");
  const View view = cluster.get_view();
  wait_for_progress(3s);
  EXPECT_GT(cluster.get_leader().get_number("dropped_blocks_total"), 0);
  EXPECT_EQ(cluster.get_view(), view);
  cluster.finish();
}

// The epoch starts while the fault sends nothing, so the first send of the producer's EpochStatus fails.
TEST_F(FaultyMemberTest, ProducerThatIsSilentDuringAHandoverRejoins) {
  const ClusterMember& leader = install_faulty_leader("order-oversized-batch");
  const View view = cluster.get_view();
  cluster.wait_until("the faulty leader is replaced", [&] { return cluster.get_view() > view; });
  apply_change({.validators = {{4, cluster.get_plan().create_validator()}}});
  cluster.finish();
  EXPECT_GT(leader.get_number("finalized_height"), cluster.get_plan().get_last_chain().base_header.height);
}

TEST_F(FaultyMemberTest, LeasesOfAFormerLeaderDoNotBlockTheNext) {
  run_view_of_faulty_leader("flood-leases");
  wait_for_progress(3s);
  cluster.finish();
}

class SilentLeaderTest : public FaultyMemberTest, public testing::WithParamInterface<const char*> {};

// These faults end their silence after 5 s, which progress must not depend on.
TEST_P(SilentLeaderTest, ChainContinuesIfItNeverReturns) {
  ClusterMember& leader = cluster.get_member(install_faulty_leader(GetParam()).get_id());
  const View view = cluster.get_view();
  cluster.wait_until("the faulty leader is replaced", [&] { return cluster.get_view() > view; });
  cluster.get_network().isolate({&leader.host});
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.wait_until("a later transfer has a receipt", [&] { return submission.record.has_value(); });
}

INSTANTIATE_TEST_SUITE_P(Faults, SilentLeaderTest, testing::Values("order-oversized-batch", "order-private-forks"));

class UnservingHolderTest : public FaultyMemberTest, public testing::WithParamInterface<const char*> {};

// The holder must fetch the results of old blocks, because a pruned one could not recompute them.
TEST_P(UnservingHolderTest, RestoresItsIndexFromOtherHolders) {
  ClusterMember& holder = cluster.get_member(make_producer_id(3));
  holder.restart(GetParam());
  cluster.wait_until_ready();
  holder.discard_outcome_index();
  cluster.wait_until("the holder backfills", [&] { return holder.get_number("backfilled_blocks_total") > 0; });
  cluster.finish();
  EXPECT_EQ(holder.get_number("recomputed_blocks_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, UnservingHolderTest, testing::Values("withhold-data", "refuse-to-serve"));

TEST(LyingLaneTest, NonceBudgetBindsAProducerThatSkipsAdmission) {
  constexpr uint64_t leaf_budget = 100;
  SimulatedCluster cluster({.settings = {.ingress = {.nonce_leaf_budget = leaf_budget}}});
  cluster.wait_until_ready();
  const Hash& chain_id = cluster.get_chain().chain_id;
  std::vector<Transaction> transactions(1000);
  const NodeId liar_id = make_producer_id((cluster.get_leader().get_id().index + 1) % 4);
  cluster.get_member(liar_id).is_byzantine = true;
  Nonce page_count = 0;
  for (uint64_t incarnation = 0; incarnation < 3; ++incarnation) {
    for (Transaction& transaction : transactions) {
      transaction = sign_test_transaction(chain_id, {.sender = 1,
                                                     .nonce = ++page_count << 20,
                                                     .expiry_height = UINT32_MAX,
                                                     .operation = Transfer{.recipient = 2, .amount = 1}});
    }
    const BatchPtr batch = seal_batch(chain_id, SigningKey(make_test_key_seed(liar_id)),
                                      {.producer_index = liar_id.index, .incarnation = incarnation}, transactions);
    ASSERT_TRUE(cluster.get_leader().host.get_node<Node>().on_message(
        liar_id, Channel::bulk, encode<BulkMessage>(LaneBatch{.batch = batch->batch})));
    cluster.run_for(3s);
  }
  const uint64_t leaf_count = cluster.get_leader().get_number("ingress_nonce_leaves");
  // Admission lets a tree grow to large_tree_leaf_count at most, once the budget is reached.
  expect_known_failure("only admission applies the budget",
                       [&] { EXPECT_LE(leaf_count, leaf_budget + large_tree_leaf_count); });
}

class PrivateForkTest : public FaultyMemberTest {
 protected:
  PrivateForkTest() : FaultyMemberTest({.producer_count = 7}) {}
};

TEST_F(PrivateForkTest, AttestationsOfAbandonedForksDoNotBlockCustody) {
  cluster.stop_load();
  run_view_of_faulty_leader("order-private-forks");
  wait_for_progress();
  cluster.finish();
}

class ProverFloodTest : public FaultyMemberTest, public testing::WithParamInterface<const char*> {
 protected:
  ProverFloodTest() : FaultyMemberTest({.prover_count = 2, .proof_profile = find_proof_profile("reference").value()}) {}
};

TEST_P(ProverFloodTest, TransfersStayFinalWithinASecond) {
  cluster.get_member(make_producer_id(3)).restart(GetParam());
  cluster.run_for(3s);
  for (int count = 0; count < 10; ++count) wait_for_progress(1s);
  EXPECT_EQ(cluster.get_view(), 1);
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(Faults, ProverFloodTest, testing::Values("send-oversized-jobs", "flood-jobs"));

// The flood's segments take 60 times as long as the honest ones, so equal numbers of steps would starve those.
TEST(SingleThreadProverTest, FloodLeavesHalfOfTheTimeToShortJobs) {
  SimulatedCluster cluster({.chain = {.prover_count = 1, .proof_profile = find_proof_profile("reference").value()},
                            .settings = {.producer = {.segment_size = 1}, .prover = {.thread_count = 1}}});
  cluster.get_member(make_producer_id(3)).restart("flood-jobs");
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 50});
  cluster.run_for(10s);
  cluster.finish(3s);
}

}  // namespace
}  // namespace proofledger
