// Work that costs more than the transactions that cause it: imported ids, and the expiries of reservations.

#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

/// An idle cluster, and a client for transactions that the workload does not generate.
class TransactionWeightTest : public LoadedClusterTest {
 protected:
  static constexpr AccountId keyed_account = 64;

  explicit TransactionWeightTest(ClusterOptions options) : LoadedClusterTest(add_accounts(std::move(options))) {
    cluster.finish();
    host.start([this](Runtime& runtime) {
      return std::make_unique<SimulatedClient>(runtime, cluster.get_plan(), [] { return 0; });
    });
  }

  static ClusterOptions add_accounts(ClusterOptions options) {
    options.account_count = keyed_account;
    options.keyed_account_count = 1;
    return options;
  }

  const Submission& submit_attempt(AccountId sender, const PaymentAttempt& payment, const Operation& operation) {
    return host.get_node<SimulatedClient>().submit(sign_test_format_2(
        chain_id, {.sender = sender, .expiry_height = UINT64_MAX, .operation = operation, .payment = payment}));
  }

  void wait_until_applied(const Submission& submission) {
    cluster.wait_until("the transaction has a receipt", [&] { return submission.record.has_value(); });
    EXPECT_EQ(submission.record->outcome, Outcome::applied);
  }

  const Hash chain_id = cluster.get_chain().chain_id;
  SimulatedHost& host = cluster.get_simulator().add_host({NodeRole::client, 2000});
};

class ImportedIdsTest : public TransactionWeightTest {
 protected:
  static constexpr uint64_t snapshot_interval = 5000;
  /// A legacy wallet.
  static constexpr AccountId importer = 63;

  ImportedIdsTest()
      : TransactionWeightTest(
            {.settings = {.producer = {.snapshot_interval_transactions = snapshot_interval, .id_buffer_mib = 0}}}) {}
};

TEST_F(ImportedIdsTest, ImportedIdsCountTowardsTheNextSnapshot) {
  wait_until_applied(submit_attempt(importer, {begin_import_id}, BeginImport()));
  for (uint32_t id_count = 0; id_count < 2 * snapshot_interval;) {
    ImportIds operation;
    while (operation.ids.size() < imported_id_count_max)
      operation.ids.push_back({make_test_payment(chain_id, importer, fmt::format("{}/import", id_count++)).id});
    wait_until_applied(submit_attempt(importer, {replace_payment_number({}, id_count)}, operation));
  }
  cluster.run_for(5s);
  EXPECT_GT(cluster.get_leader().get_number("id_page_bytes"), 0);
}

class ExpiryBurstTest : public TransactionWeightTest {
 protected:
  ExpiryBurstTest() : TransactionWeightTest(make_options()) {}

  /// The provers prove 400 transactions a second.
  static ClusterOptions make_options() {
    ClusterOptions options{.settings = {.prover = {.thread_count = 1}}};
    options.chain.proof_profile.transfer_cpu_us = 10'000;
    return options;
  }
};

TEST_F(ExpiryBurstTest, SimultaneousExpiriesDoNotDelayOtherTransfers) {
  const TimePoint expiry_time = cluster.get_simulator().get_time() + 25s;
  const auto get_remaining_time = [&] { return expiry_time - cluster.get_simulator().get_time(); };
  constexpr uint64_t reservation_count = 3000;
  for (uint64_t index = 0; index < reservation_count; ++index) {
    const Reserve reserve{.recipient = 1,
                          .resolver = 2,
                          .amount = 1,
                          .valid_for_ms = static_cast<uint64_t>(get_remaining_time() / 1ms),
                          .currency = test_currency};
    submit_attempt(keyed_account, make_test_payment(chain_id, keyed_account, fmt::format("{}/reserve", index)),
                   reserve);
    cluster.run_for(6ms);
  }
  cluster.run_for(get_remaining_time());
  const ClusterMember& leader = cluster.get_leader();
  ASSERT_EQ(leader.get_number("ingress_open_reservations"), reservation_count);

  EXPECT_LE(measure_latency_max(5s) / 1ms, 2000);
  // The expiries take 7.5 s of the provers.
  cluster.wait_until("all have expired", [&] { return leader.get_number("ingress_open_reservations") == 0; }, 10s);
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
