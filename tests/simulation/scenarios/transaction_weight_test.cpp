// Work that costs more than the transactions that cause it: imported ids, and the expiries of reservations.

#include <spdlog/sinks/ringbuffer_sink.h>

#include "ordering/resource_weight.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"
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

  explicit ImportedIdsTest(const ProducerSettings& settings = {.snapshot_interval_transactions = snapshot_interval,
                                                               .id_buffer_mib = 0})
      : TransactionWeightTest({.settings = {.producer = settings}}) {
    wait_until_applied(submit_attempt(importer, {begin_import_id}, BeginImport()));
  }

  /// Its resource weight is 1,027.
  const Submission& submit_import() {
    ImportIds operation;
    while (operation.ids.size() < imported_id_count_max)
      operation.ids.push_back({make_test_payment(chain_id, importer, fmt::format("{}/import", id_count++)).id});
    return submit_attempt(importer, {replace_payment_number({}, id_count)}, operation);
  }

  uint32_t id_count = 0;
};

TEST_F(ImportedIdsTest, ImportedIdsCountTowardsTheNextSnapshot) {
  while (id_count < 2 * snapshot_interval) wait_until_applied(submit_import());
  cluster.run_for(5s);
  EXPECT_GT(cluster.get_leader().get_number("id_page_bytes"), 0);
}

TEST_F(ImportedIdsTest, IdsBehindAStalledSnapshotAreBounded) {
  ClusterMember& holder = get_successor(2);
  holder.host.settings.adjust_job_duration = [](std::string_view queue_name, Duration duration) {
    return queue_name == "snapshot" ? Duration(60s) : duration;
  };
  const auto log_sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
  holder.host.get_logger().sinks() = {log_sink};
  holder.host.get_logger().set_level(spdlog::level::warn);
  const uint64_t initial_count = holder.get_number("finalized_transfers_total");
  while (id_count < 120 * imported_id_count_max) wait_until_applied(submit_import());
  // An interval, and twice the lowest overdue cost.
  EXPECT_LE(holder.get_number("finalized_transfers_total") - initial_count, 5 + 100);
  EXPECT_THAT(log_sink->last_formatted(),
              testing::Contains(testing::HasSubstr("finalizing no blocks until the snapshot of height")).Times(1));

  holder.host.settings.adjust_job_duration = {};
  const Height height = cluster.get_finalized_height();
  cluster.wait_until("the holder has caught up", [&] { return holder.get_number("finalized_height") >= height; }, 90s);
  EXPECT_GT(holder.get_number("id_page_bytes"), 0);
}

class TailOfIdsTest : public ImportedIdsTest {
 protected:
  static constexpr uint32_t memory_max_mib = 8;

  TailOfIdsTest() : ImportedIdsTest({.tail_memory_max_mib = memory_max_mib}) {}
};

TEST_F(TailOfIdsTest, LeaderStopsAtTheResourceWeightOfTheMemoryLimit) {
  for (const uint32_t index : {0U, 1U}) get_validator(index).host.pause();
  std::vector<const Submission*> submissions;
  while (submissions.size() < 30) {
    submissions.push_back(&submit_import());
    cluster.run_for(100ms);
  }
  const uint64_t id_count_max = (memory_max_mib << 20) / memory_size_per_weight / (1 + id_slot_weight);
  for (uint32_t index = 0; index < 4; ++index) {
    EXPECT_THAT(cluster.get_member(make_producer_id(index)).get_number("unfinalized_transfers"),
                testing::AllOf(testing::Ge(id_count_max - imported_id_count_max),
                               testing::Le(id_count_max + imported_id_count_max)));
  }
  for (const uint32_t index : {0U, 1U}) get_validator(index).host.resume();
  for (const Submission* submission : submissions) wait_until_applied(*submission);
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

TEST_F(ExpiryBurstTest, FollowersSubmitTheExpiriesThatTheLeaderWithholds) {
  const ClusterMember& leader = install_faulty_leader("withhold-expiries");
  const Reserve reserve{.recipient = 1, .resolver = 2, .amount = 1, .valid_for_ms = 5000, .currency = test_currency};
  wait_until_applied(submit_attempt(keyed_account, make_test_payment(chain_id, keyed_account, "a/reserve"), reserve));
  const ClusterMember& follower = get_successor();
  cluster.run_for(6s);
  ASSERT_EQ(follower.get_number("ingress_open_reservations"), 1);
  cluster.wait_until("it has expired", [&] { return follower.get_number("ingress_open_reservations") == 0; }, 15s);
  EXPECT_EQ(&cluster.get_leader(), &leader);
}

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
