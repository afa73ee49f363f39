#include <gtest/gtest.h>

#include "availability/messages.hpp"
#include "faults/forwarding_transport.hpp"
#include "simulation/degradation/reference_cluster.hpp"

namespace proofledger {
namespace {

void relay_all_batches(ClusterOptions& options) {
  options.settings.producer.relayed_batch_size_min = 1;
}

/// Sends everything but the batches that it should relay.
class SilentRelay : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    const auto sent = channel == Channel::bulk ? decode_alternative<BulkMessage, LaneBatch>(*message) : std::nullopt;
    if (sent && sent->relay_recipients && sent->relay_recipients->empty()) return true;
    return ForwardingTransport::send(peer, channel, std::move(message));
  }
};

struct RelayFigures {
  /// For each batch.
  double site_crossing_count = 0;
  /// From one second after the fault on.
  size_t late_fetch_count = 0;
  Duration p99{};
  Duration latency_max{};
};

RelayFigures measure_relays(ReferenceCluster& cluster, const Callback& inject_fault = [] {}) {
  struct Counts {
    std::set<Signature> batches;
    size_t crossing_count = 0;
    size_t late_fetch_count = 0;
  };
  const auto counts = std::make_shared<Counts>();
  const Simulator& simulator = cluster.get_simulator();
  const View view = cluster.get_view();
  cluster.get_network().add_observer(
      [counts, &simulator, late_time = simulator.get_time() + 3s](const SentMessage& message) {
        if (message.channel != Channel::bulk) return;
        if (has_alternative_tag<BulkMessage, BlockResponse>(*message.bytes) && simulator.get_time() > late_time)
          ++counts->late_fetch_count;
        const auto sent = decode_alternative<BulkMessage, LaneBatch>(*message.bytes);
        if (!sent) return;
        counts->batches.insert(sent->batch.signature);
        if (message.sender.settings.site != message.receiver.settings.site) ++counts->crossing_count;
      });
  cluster.run_load(inject_fault, 3s);
  EXPECT_EQ(cluster.get_view(), view);
  const RelayFigures figures{static_cast<double>(counts->crossing_count) / static_cast<double>(counts->batches.size()),
                             counts->late_fetch_count, cluster.get_load().get_latency(99),
                             cluster.get_load().get_latency(100)};
  fmt::print("{:.2f} crossings for each batch, {} late fetches; p50 {} ms, p99 {} ms, slowest {} ms\n",
             figures.site_crossing_count, figures.late_fetch_count, cluster.get_load().get_latency(50) / 1ms,
             figures.p99 / 1ms, figures.latency_max / 1ms);
  return figures;
}

SimulatedHost& select_follower(ReferenceCluster& cluster) {
  return cluster.get_member(make_producer_id((cluster.get_leader().get_id().index + 1) % 16)).host;
}

using BatchRelayTest = testing::TestWithParam<SiteProfile>;

TEST_P(BatchRelayTest, BatchCrossesToEachSiteOnceAndToTheLeader) {
  ReferenceCluster direct_cluster("", {}, {.site_profile = GetParam()});
  const RelayFigures direct = measure_relays(direct_cluster);
  ReferenceCluster cluster("", {}, {.modify_options = relay_all_batches, .site_profile = GetParam()});
  const RelayFigures relayed = measure_relays(cluster);
  EXPECT_GE(direct.site_crossing_count, 12);
  EXPECT_LE(relayed.site_crossing_count, 4);
  EXPECT_EQ(relayed.late_fetch_count, 0);
  EXPECT_LE(relayed.p99, direct.p99 + 50ms);
}

INSTANTIATE_TEST_SUITE_P(Sites, BatchRelayTest, testing::Values(SiteProfile::regional, SiteProfile::global));

TEST(BatchRelayFaultTest, RelayThatDropsEveryBatchCostsOnlyTheFirstFetches) {
  ReferenceCluster cluster("", {}, {.modify_options = relay_all_batches});
  SimulatedHost& host = select_follower(cluster);
  host.settings.decorate_transport = [](Runtime& runtime) { return std::make_unique<SilentRelay>(runtime.transport); };
  host.restart();
  cluster.wait_until_ready();
  const RelayFigures figures = measure_relays(cluster);
  EXPECT_GT(figures.site_crossing_count, 4);
  EXPECT_LE(figures.site_crossing_count, 5);
  EXPECT_EQ(figures.late_fetch_count, 0);
  EXPECT_LE(figures.latency_max, 1200ms);
}

TEST(BatchRelayFaultTest, HolderThatStallsRepeatedlyIsNoRelay) {
  ReferenceCluster cluster("", {}, {.modify_options = relay_all_batches});
  Simulator& simulator = cluster.get_simulator();
  SimulatedHost& host = select_follower(cluster);
  for (Duration delay = 0s; delay < 5s; delay += 430ms) {
    simulator.schedule(delay, [&host] { host.pause(); });
    simulator.schedule(delay + 90ms, [&host] { host.resume(); });
  }
  const auto late_copy_count = std::make_shared<size_t>();
  cluster.get_network().add_observer(
      [late_copy_count, &host, &simulator, late_time = simulator.get_time() + 4s](const SentMessage& message) {
        if (message.channel != Channel::bulk || &message.sender != &host || simulator.get_time() < late_time) return;
        const auto sent = decode_alternative<BulkMessage, LaneBatch>(*message.bytes);
        if (sent && sent->relay_recipients && sent->relay_recipients->empty()) ++*late_copy_count;
      });
  EXPECT_LE(measure_relays(cluster).site_crossing_count, 5);
  EXPECT_EQ(*late_copy_count, 0);
}

TEST(BatchRelayFaultTest, RelayThatLosesPowerIsReplaced) {
  ReferenceCluster cluster("", {}, {.modify_options = relay_all_batches});
  const RelayFigures figures = measure_relays(cluster, [&] { select_follower(cluster).lose_power(); });
  EXPECT_EQ(figures.late_fetch_count, 0);
  EXPECT_LE(figures.p99, 1200ms);
}

}  // namespace
}  // namespace proofledger
