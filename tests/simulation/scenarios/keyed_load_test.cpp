#include <gtest/gtest.h>

#include "simulation/answer_checker.hpp"

namespace proofledger {
namespace {

TEST(KeyedLoadTest, ConflictingAttemptsPayOnceWhileLeadersCrash) {
  SimulatedCluster cluster({.chain = {.governance_key_count = 3}, .keyed_account_count = 3, .has_importer = true});
  AnswerChecker::start(cluster);
  cluster.start_load({.business_failure_percent = 20, .cancellation_percent = 10, .conflict_percent = 20});
  for (int crash_index = 0; crash_index < 2; ++crash_index) {
    cluster.run_for(4s);
    ClusterMember& leader = cluster.get_leader();
    leader.host.crash();
    cluster.run_for(2s);
    leader.restart();
  }
  cluster.finish();

  std::set<Outcome> outcomes;
  size_t paid_retry_count = 0;
  size_t foreign_receipt_count = 0;
  for (const Submission* submission : cluster.get_workload().get_submissions()) {
    if (!submission->transaction.payment) continue;
    const OutcomeRecord& record = submission->record.value();
    outcomes.insert(record.outcome);
    paid_retry_count += submission->transaction.payment->attempt > 0 && record.outcome == Outcome::applied ? 1 : 0;
    foreign_receipt_count += record.sender != submission->transaction.sender ? 1 : 0;
  }
  using enum Outcome;
  EXPECT_EQ(outcomes, (std::set{applied, insufficient_funds, aborted, cancelled, cosigner_id_used}));
  EXPECT_GT(paid_retry_count, 10);
  EXPECT_GT(foreign_receipt_count, 0);
  for (const char* kind : {"atomic_transfer", "import_ids", "enable_ids"}) {
    EXPECT_TRUE(cluster.get_checker().get_ledger().has_applied_kind(kind)) << kind;
  }
}

}  // namespace
}  // namespace proofledger
