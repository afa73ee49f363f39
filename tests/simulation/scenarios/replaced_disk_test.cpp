#include "faults/forwarding_transport.hpp"
#include "recovery/messages.hpp"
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
  EXPECT_LE(count_receipt_headers(), header_count_max);
}

/// Sends certificates with a wrong signature.
class CertificateForger final : public ForwardingTransport {
 public:
  explicit CertificateForger(Transport& transport) : ForwardingTransport(transport) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel != Channel::snapshot) return ForwardingTransport::send(peer, channel, std::move(message));
    if (auto response = decode_alternative<RecoveryMessage, CertificateResponse>(*message)) {
      for (QuorumCertificate& certificate : response->certificates) ++certificate.vote.rank.round;
      message = encode_shared<RecoveryMessage>(std::move(*response));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }
};

TEST(ReplacedDiskTest, ForgedCertificatesAreNotStoredAndTheScrubFindsTheMissingOnes) {
  ClusterOptions options{.chain = {.governance_key_count = 1}};
  options.settings.consensus.header_segment_height_count = 128;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 40});
  cluster.wait_until("150 blocks are final", [&] { return cluster.get_finalized_height() > 150; });
  cluster.change_membership({.validators = {{0, cluster.get_plan().create_validator()}}});
  cluster.wait_for_last_epoch();
  cluster.wait_until("700 blocks are final", [&] { return cluster.get_finalized_height() > 700; }, 120s);
  cluster.finish();
  ClusterMember& producer = cluster.get_member(make_producer_id(3));
  const auto restart_sources = [&](bool forges_certificates) {
    for (uint32_t index = 0; index < 3; ++index) {
      SimulatedHost& host = cluster.get_member(make_producer_id(index)).host;
      host.settings.decorate_transport = [=](Runtime& runtime) -> std::unique_ptr<Transport> {
        if (!forges_certificates) return std::make_unique<ForwardingTransport>(runtime.transport);
        return std::make_unique<CertificateForger>(runtime.transport);
      };
      host.restart();
      cluster.wait_until_ready();
    }
  };
  const auto find_longest_proof_size = [&] {
    size_t size = 0;
    for (Height height = 1; height <= 700; ++height) {
      const FinalityProof proof = producer.get_header_store()->read_finality_proof(height, 1).value();
      EXPECT_TRUE(verify_finality_proof(cluster.get_plan().get_chain(proof.certificate.vote.epoch), proof));
      size = std::max(size, proof.headers.size());
    }
    return size;
  };
  restart_sources(true);
  producer.restore_disk({});
  producer.restart();
  expect_complete_history(cluster, producer);
  cluster.run_for(5s);
  EXPECT_GT(find_longest_proof_size(), 100);
  restart_sources(false);
  producer.restart();
  cluster.wait_until_ready();
  cluster.run_for(5s);
  EXPECT_LE(find_longest_proof_size(), 64);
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

TEST(ReplacedDiskTest, ProducerOnASlowLinkServesWhileItRestoresItsHistory) {
  ClusterOptions options{.chain = {.producer_count = 5}, .account_count = 10'000};
  options.settings.producer.snapshot_interval_transactions = 3000;
  options.settings.producer.snapshot_sync_transactions_min = 1000;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 8000});
  cluster.run_for(10s);
  cluster.finish();
  const Height height = cluster.get_finalized_height();
  ClusterMember& producer = get_follower(cluster, 1);
  // All connections share the downlink.
  constexpr int64_t bytes_per_second = 300'000;
  cluster.get_network().set_delay_rule([&, idle_time = TimePoint()](const SentMessage& message) mutable {
    if (&message.receiver != &producer.host) return Duration();
    const TimePoint now = cluster.get_simulator().get_time();
    idle_time = std::max(idle_time, now) + std::ssize(*message.bytes) * Duration(1s) / bytes_per_second;
    return idle_time - now;
  });
  producer.restore_disk({});
  producer.restart();
  cluster.wait_until("the state is current", [&] { return producer.get_number("finalized_height") >= height; }, 200s);
  cluster.run_for(5s);
  ASSERT_EQ(producer.get_number("degraded"), producer.get_status().is_serving() ? 0 : 1);
  ASSERT_LT(count_stored_blocks(cluster, producer, height), height);
  expect_known_failure("the restoration of its history fills the link, so the producer stays degraded",
                       [&] { EXPECT_TRUE(producer.get_status().is_serving()); });
}

}  // namespace
}  // namespace proofledger
