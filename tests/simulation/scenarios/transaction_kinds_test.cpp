#include "simulation/answer_checker.hpp"
#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {
namespace {

ClusterOptions make_options() {
  ClusterOptions options{.chain = {.governance_key_count = 3}, .links = {.latency = {8ms, 12ms}}};
  options.settings.producer.snapshot_interval_transactions = 500;
  options.settings.producer.snapshot_sync_transactions_min = 200;
  return options;
}

class TransactionKindsTest : public testing::Test {
 protected:
  TransactionKindsTest() {
    AnswerChecker::start(cluster);
    cluster.wait_until_ready();
    cluster.start_load({.currency_operation_percent = 50});
    cluster.run_for(15s);
  }

  SimulatedCluster cluster{make_options()};
};

TEST_F(TransactionKindsTest, ProducerCannotIssueInTheNameOfAnIssuer) {
  get_follower(cluster, 1).restart("forge-supply");
  cluster.wait_until("the leader drops blocks",
                     [&] { return cluster.get_leader().get_number("dropped_blocks_total") > 0; });
  cluster.finish();
  for (const std::string_view kind : {"atomic_transfer", "issue", "redeem", "set_frozen", "change_registry"}) {
    EXPECT_TRUE(cluster.get_checker().get_ledger().has_applied_kind(kind)) << kind;
  }
}

TEST_F(TransactionKindsTest, SnapshotSyncRejectsAnInventedSupply) {
  ClusterMember& target = get_follower(cluster, 2);
  get_follower(cluster, 1).restart("forge-registry");
  cluster.wait_until_ready();
  cluster.get_network().partition({&target.host}, {&cluster.get_leader().host, &get_follower(cluster, 3).host});
  target.restore_disk({});
  target.restart();
  cluster.wait_until("the source is banned", [&] { return target.get_number("banned_recovery_sources") == 1; });
  cluster.get_network().heal();
  expect_complete_history(cluster, target);
  cluster.finish();
}

TEST_F(TransactionKindsTest, SnapshotSyncRestoresTheRegistry) {
  ClusterMember& target = get_follower(cluster, 2);
  target.restore_disk({});
  target.restart();
  expect_complete_history(cluster, target);
  EXPECT_EQ(target.get_number("snapshot_syncs_total"), 1);
  cluster.run_for(5s);
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
