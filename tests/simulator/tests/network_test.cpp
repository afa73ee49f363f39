#include <gmock/gmock.h>

#include "simulator/simulator.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecordingNode final : public TransportHandler {
 public:
  void on_connected(NodeId peer) override { events.push_back("+" + format_node_id(peer)); }
  void on_disconnected(NodeId peer) override { events.push_back("-" + format_node_id(peer)); }
  Status on_message(NodeId, Channel, ByteSpan message) override {
    if (as_string_view(message) == "malformed") return make_error("malformed", "the message is malformed");
    events.emplace_back(as_string_view(message));
    return {};
  }

  std::vector<std::string> events;
};

class NetworkTest : public testing::Test {
 protected:
  NetworkTest() {
    get_transport(dialer).connect(acceptor.get_id());
    simulator.run_for(1s);
    EXPECT_THAT(take_events(dialer), ElementsAre("+producer-0"));
    EXPECT_THAT(take_events(acceptor), ElementsAre("+validator-0"));
  }

  SimulatedHost& start_host(NodeId id) {
    SimulatedHost& host = simulator.add_host(id);
    host.start([](Runtime&) { return std::make_unique<RecordingNode>(); });
    return host;
  }
  static Transport& get_transport(SimulatedHost& host) { return host.get_runtime().transport; }
  static std::vector<std::string> take_events(SimulatedHost& host) {
    return std::exchange(host.get_node<RecordingNode>().events, {});
  }
  bool send_text(std::string_view text, Channel channel = Channel::consensus) {
    return get_transport(dialer).send(acceptor.get_id(), channel, std::make_shared<Bytes>(text.begin(), text.end()));
  }

  Simulator simulator{1};
  SimulatedNetwork& network = simulator.get_network();
  SimulatedHost& dialer = start_host(make_validator_id(0));
  SimulatedHost& acceptor = start_host(make_producer_id(0));
};

TEST_F(NetworkTest, JitterPreservesOrder) {
  std::vector<std::string> expected;
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(send_text(expected.emplace_back(std::to_string(index))));
  simulator.run_for(1s);
  EXPECT_EQ(take_events(acceptor), expected);
}

TEST_F(NetworkTest, BulkQueueIsBoundedAndDoesNotDelayOtherChannels) {
  network.default_link_settings = {.bytes_per_second = 1000, .queued_size_max = 1500};
  const std::string payload(1000, 'x');
  EXPECT_TRUE(send_text(payload, Channel::bulk));
  EXPECT_EQ(get_transport(dialer).get_queued_size(acceptor.get_id(), Channel::snapshot), payload.size());
  EXPECT_FALSE(send_text(payload, Channel::bulk));
  EXPECT_TRUE(send_text("vote"));
  simulator.run_for(2s);
  EXPECT_THAT(take_events(acceptor), ElementsAre("vote", payload));
}

TEST_F(NetworkTest, ShortPartitionOnlyDelaysMessages) {
  network.partition_one_way({&dialer}, {&acceptor});
  EXPECT_TRUE(send_text("delayed"));
  simulator.run_for(2s);
  EXPECT_THAT(take_events(acceptor), IsEmpty());
  network.heal();
  simulator.run_for(5s);
  EXPECT_THAT(take_events(acceptor), ElementsAre("delayed"));
}

TEST_F(NetworkTest, LongPartitionClosesLinkUntilHealed) {
  network.isolate({&dialer});
  EXPECT_TRUE(send_text("lost"));
  simulator.run_for(10s);
  EXPECT_FALSE(send_text("refused"));
  network.heal();
  simulator.run_for(2s);
  EXPECT_THAT(take_events(acceptor), ElementsAre("-validator-0", "+validator-0"));
}

TEST_F(NetworkTest, HandlerErrorClosesLinkAndIsRecorded) {
  send_text("malformed");
  send_text("lost");
  simulator.run_for(1s);
  EXPECT_THAT(take_events(acceptor), ElementsAre("-validator-0", "+validator-0"));
  ASSERT_EQ(network.get_rejected_messages().size(), 1);
  EXPECT_EQ(network.get_rejected_messages()[0].sender, &dialer);
}

TEST_F(NetworkTest, CrashIsVisibleAtOnceAndPowerLossAfterKeepaliveTimeout) {
  acceptor.restart();
  simulator.run_for(1s);
  EXPECT_THAT(take_events(dialer), ElementsAre("-producer-0", "+producer-0"));
  acceptor.lose_power();
  simulator.run_for(2s);
  EXPECT_THAT(take_events(dialer), IsEmpty());
  simulator.run_for(2s);
  EXPECT_THAT(take_events(dialer), ElementsAre("-producer-0"));
}

TEST_F(NetworkTest, DisconnectStopsRedialling) {
  get_transport(dialer).disconnect(acceptor.get_id());
  simulator.run_for(5s);
  EXPECT_THAT(take_events(dialer), ElementsAre("-producer-0"));
  EXPECT_THAT(take_events(acceptor), ElementsAre("-validator-0"));
}

TEST_F(NetworkTest, SimultaneousDialsCreateOneLink) {
  get_transport(acceptor).connect(dialer.get_id());
  network.break_link(dialer, acceptor);
  simulator.run_for(5s);
  EXPECT_THAT(take_events(acceptor), ElementsAre("-validator-0", "+validator-0"));
}

TEST_F(NetworkTest, EachClientConnectionHasNewIndex) {
  SimulatedHost& client = start_host({NodeRole::client, 7});
  get_transport(client).connect(acceptor.get_id());
  simulator.run_for(1s);
  network.break_link(client, acceptor);
  simulator.run_for(1s);
  EXPECT_THAT(take_events(acceptor), ElementsAre("+client-0", "-client-0", "+client-1"));
}

TEST_F(NetworkTest, DialerReachesTwinAcrossPartition) {
  SimulatedHost& twin = start_host(acceptor.get_id());
  network.isolate({&acceptor});
  simulator.run_for(5s);
  EXPECT_THAT(take_events(twin), ElementsAre("+validator-0"));
}

TEST_F(NetworkTest, PauseDefersMessages) {
  acceptor.pause();
  send_text("deferred");
  simulator.run_for(10s);
  EXPECT_THAT(take_events(acceptor), IsEmpty());
  acceptor.resume();
  simulator.run_for(1ms);
  EXPECT_THAT(take_events(acceptor), ElementsAre("deferred"));
}

class WideAreaTest : public NetworkTest {
 protected:
  WideAreaTest() {
    network.default_link_settings.latency = {};
    dialer.settings.site = 3;
    network.wide_area.settings.site_profile = SiteProfile::global;
  }

  /// Returns the time until the acceptor has `message_count` more messages.
  Duration wait_for_messages(size_t message_count) {
    const TimePoint start_time = simulator.get_time();
    for (size_t count = 0; count < message_count; count += take_events(acceptor).size()) simulator.run_for(1ms);
    return simulator.get_time() - start_time;
  }
};

TEST_F(WideAreaTest, HomeLinkAddsToTheDelayBetweenSites) {
  dialer.settings.home_round_trip = 80ms;
  ASSERT_TRUE(send_text("first"));
  EXPECT_EQ(wait_for_messages(1), 110ms);
  network.wide_area.settings.has_home_links = true;
  // With their packet headers, these bytes occupy the uplink for 12 ms.
  ASSERT_TRUE(send_text(std::string(14480, 'x')));
  EXPECT_EQ(wait_for_messages(1), 110ms + 40ms + 12ms);
  acceptor.settings.home_round_trip = 40ms;
  EXPECT_EQ(network.wide_area.get_round_trip(dialer, acceptor), 220ms + 60ms);
}

TEST_F(WideAreaTest, HostsOfOneSiteShareItsRate) {
  SimulatedHost& neighbor = start_host(make_validator_id(1));
  neighbor.settings.site = dialer.settings.site;
  get_transport(neighbor).connect(acceptor.get_id());
  EXPECT_GE(wait_for_messages(1), 2 * 220ms);
  network.wide_area.settings.site_bits_per_second = 120'000;
  ASSERT_TRUE(send_text(std::string(1448, 'x')));
  ASSERT_TRUE(get_transport(neighbor).send(acceptor.get_id(), Channel::bulk, std::make_shared<Bytes>(1448)));
  EXPECT_EQ(wait_for_messages(2), 110ms + 2 * 100ms);
}

TEST_F(WideAreaTest, PacketLossDelaysMessagesAndKeepsTheirOrder) {
  network.wide_area.settings.site_loss_probability = 0.01;
  std::vector<std::string> expected;
  for (int index = 0; index < 1000; ++index) ASSERT_TRUE(send_text(expected.emplace_back(std::to_string(index))));
  simulator.run_for(110ms + 220ms);
  EXPECT_LT(acceptor.get_node<RecordingNode>().events.size(), expected.size());
  simulator.run_for(10s);
  EXPECT_EQ(take_events(acceptor), expected);
}

}  // namespace
}  // namespace proofledger
