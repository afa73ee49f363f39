#include "simulation/scenarios/history_checks.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

TEST(ReplacedDiskTest, ReceiptsKeepTheirSize) {
  SimulatedCluster cluster;
  cluster.wait_until_ready();
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.start_load({.transactions_per_second = 40});
  cluster.wait_until("300 blocks are final", [&] { return cluster.get_finalized_height() > 300; });
  cluster.finish();
  ClusterMember& producer = get_follower(cluster, 1);
  const auto count_receipt_headers = [&] {
    const Answer answer = look_up(cluster, producer, submission.get_key());
    return std::get<LookupAnswer>(answer).receipt.value().proof.finality.headers.size();
  };
  constexpr size_t header_count_max = 16;
  ASSERT_LE(count_receipt_headers(), header_count_max);
  producer.restore_disk({});
  producer.restart();
  expect_complete_history(cluster, producer);
  const size_t header_count = count_receipt_headers();
  expect_known_failure("receipts have hundreds of headers after a disk replacement",
                       [&] { EXPECT_LE(header_count, header_count_max); });
}

TEST(ReplacedDiskTest, ProducerOnASlowLinkCatchesUp) {
  ClusterOptions options{.chain = {.producer_count = 5}, .account_count = 40'000};
  options.settings.producer.snapshot_interval_transactions = 3000;
  options.settings.producer.snapshot_sync_transactions_min = 1000;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 2000});
  cluster.run_for(10s);
  cluster.finish();
  ClusterMember& producer = get_follower(cluster, 1);
  // All bulk connections share the downlink.
  constexpr int64_t bytes_per_second = 100'000;
  cluster.get_network().set_delay_rule([&, idle_time = TimePoint()](const SentMessage& message) mutable {
    const bool is_bulk = message.channel == Channel::bulk || message.channel == Channel::snapshot;
    if (&message.receiver != &producer.host || !is_bulk) return Duration();
    const TimePoint now = cluster.get_simulator().get_time();
    idle_time = std::max(idle_time, now) + std::ssize(*message.bytes) * Duration(1s) / bytes_per_second;
    return idle_time - now;
  });
  producer.restore_disk({});
  producer.restart();
  // The whole disk had about 10 MB, which the link carries in 100 s.
  cluster.run_for(200s);
  EXPECT_TRUE(producer.get_status().is_serving())
      << producer.get_number("snapshot_sync_failures_total") << " snapshot downloads were abandoned";
}

}  // namespace
}  // namespace proofledger
