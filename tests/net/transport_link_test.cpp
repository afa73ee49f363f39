#include "net/home_round_trip.hpp"
#include "net/transport_fixture.hpp"

namespace proofledger {
namespace {

using Message = TestHost::Message;
using TransportLinkTest = TransportFixture;

TEST_F(TransportLinkTest, DeliversMessagesOfAllSizesInOrderOnBothConnections) {
  TestHost sender(chain, producer_1);
  TestHost receiver(chain, producer_0);
  EXPECT_FALSE(sender.send(producer_0, Channel::consensus, make_test_message(1)));
  establish_link(sender, producer_1, receiver, producer_0);

  std::map<Channel, std::vector<Bytes>> expected;
  const std::vector<size_t> sizes{0, 1, 16378, 16379, 16380, 300'000, message_size_max, 7};
  for (const size_t size : sizes) {
    for (const Channel channel : {Channel::proving, Channel::snapshot}) {
      const SharedBytes message = make_test_message(size, size);
      ASSERT_TRUE(sender.send(producer_0, channel, message));
      expected[channel].push_back(*message);
    }
  }
  std::map<Channel, std::vector<Bytes>> received;
  for (const Message& message : receiver.wait_for_messages(2 * sizes.size())) {
    EXPECT_EQ(message.peer, producer_1);
    received[message.channel].push_back(message.bytes);
  }
  EXPECT_TRUE(received == expected);
}

TEST(TransportBootstrapTest, ValidatorReachesTheOnlyRespondingHolderInItsThirdAttempt) {
  constexpr uint32_t producer_count = 16;
  const LoopbackChain loopback({.producer_count = producer_count});
  for (uint32_t index = 1; index < producer_count; ++index) loopback.get_port(make_producer_id(index)).listen();
  TestHost validator(loopback.get_context(), validator_1);
  for (int attempt = 0; attempt < 2; ++attempt) {
    validator.connect(bootstrap_peer);
    validator.disconnect(bootstrap_peer);
  }
  const TestHost holder(loopback.get_context(), producer_0);
  validator.connect(bootstrap_peer);
  EXPECT_TRUE(validator.wait_for_link_events(bootstrap_peer, 1));
}

TEST(TransportBootstrapTest, ClientReachesTheOnlyRespondingEndpoint) {
  const LoopbackChain loopback;
  const ChainContext& chain = loopback.get_context();
  for (uint32_t index = 0; index < chain.get_member_count(NodeRole::producer); ++index) {
    loopback.get_port(make_producer_id(index)).listen();
  }
  HostOptions client_options = make_host_options(chain, client_id);
  std::vector<LoopbackSocket> ports;
  for (int index = 0; index < 16; ++index) {
    client_options.bootstrap_addresses.push_back(ports.emplace_back(LoopbackSocket::reserve_port()).get_address());
    if (index != 0) ports.back().listen();
  }
  HostOptions holder_options = make_host_options(chain, producer_0);
  holder_options.listen_address = ports.front().get_address();
  const TestHost holder(chain, holder_options);
  TestHost client(chain, client_options);
  client.connect(bootstrap_peer);
  EXPECT_TRUE(client.wait_for_link_events(bootstrap_peer, 1));
}

TEST_F(TransportLinkTest, LinksEveryAllowedPairOfRolesInBothDirections) {
  struct Pair {
    NodeId dialler;
    NodeId acceptor;
    Channel channel;
  };
  for (const auto& [dialler_id, acceptor_id, channel] : {Pair{producer_0, prover_0, Channel::proving},
                                                         {prover_0, producer_0, Channel::proving},
                                                         {validator_1, producer_0, Channel::consensus},
                                                         {producer_0, relay, Channel::consensus},
                                                         {validator_1, relay, Channel::consensus},
                                                         {client_id, producer_0, Channel::client}}) {
    TestHost dialler(chain, dialler_id);
    TestHost acceptor(chain, acceptor_id);
    establish_link(dialler, dialler_id, acceptor, acceptor_id);
    const SharedBytes message = make_test_message(100);
    EXPECT_TRUE(dialler.send(acceptor_id, channel, message));
    EXPECT_TRUE(acceptor.send(dialler_id, channel, message));
    EXPECT_FALSE(dialler.send(acceptor_id, Channel::ordering, message));
    EXPECT_THAT(acceptor.wait_for_messages(1), testing::ElementsAre(Message{dialler_id, channel, *message}));
    EXPECT_THAT(dialler.wait_for_messages(1), testing::ElementsAre(Message{acceptor_id, channel, *message}));
  }
}

TEST_F(TransportLinkTest, ResolvesHostNameAndNeverReusesClientIndex) {
  TestHost producer(chain, producer_0);
  HostOptions options = make_host_options(chain, client_id);
  const std::string& address = chain.get_address(producer_0);
  options.producer_addresses = {"localhost" + address.substr(address.find(':'))};
  for (uint32_t index = 0; index < 3; ++index) {
    TestHost client(chain, options);
    establish_link(client, {NodeRole::client, index}, producer, producer_0);
    client.disconnect(producer_0);
    EXPECT_TRUE(producer.wait_for_link_events({NodeRole::client, index}, 2));
  }
}

TEST_F(TransportLinkTest, RedialsUntilPeerStartsAndAfterEachRestart) {
  TestHost dialler(chain, producer_0);
  dialler.connect(producer_1);
  ASSERT_TRUE(dialler.wait_for_log("connect_failed"));
  for (size_t start_index = 0; start_index < 3; ++start_index) {
    {
      TestHost acceptor(chain, producer_1);
      ASSERT_TRUE(dialler.wait_for_link_events(producer_1, 2 * start_index + 1));
      EXPECT_TRUE(dialler.send(producer_1, Channel::bulk, make_test_message(10)));
      EXPECT_EQ(acceptor.wait_for_messages(1).size(), 1);
    }
    ASSERT_TRUE(dialler.wait_for_link_events(producer_1, 2 * start_index + 2));
  }
}

TEST_F(TransportLinkTest, SimultaneousDialsMakeOneLinkThatStaysUp) {
  for (int repetition = 0; repetition < 25; ++repetition) {
    TestHost first(chain, producer_0);
    TestHost second(chain, producer_1);
    std::jthread second_dial([&] { second.connect(producer_0); });
    establish_link(first, producer_0, second, producer_1);
    for (size_t round = 1; round <= 10; ++round) {
      const Channel channel = round % 2 == 0 ? Channel::bulk : Channel::consensus;
      ASSERT_TRUE(first.send(producer_1, channel, make_test_message(10)));
      ASSERT_TRUE(second.send(producer_0, channel, make_test_message(10)));
      ASSERT_EQ(first.wait_for_messages(round).size(), round);
      ASSERT_EQ(second.wait_for_messages(round).size(), round);
    }
    EXPECT_EQ(first.get_link_event_count(producer_1), 1);
    EXPECT_EQ(second.get_link_event_count(producer_0), 1);
  }
}

TEST_F(TransportLinkTest, RestartedPeerReplacesItsHalfOpenLinkOnce) {
  for (const auto& [survivor_id, restarted_id] :
       {std::pair(producer_0, producer_1), std::pair(producer_1, producer_0)}) {
    TestHost survivor(chain, survivor_id);
    const auto old_control = open_raw(restarted_id, survivor_id);
    const auto old_bulk = open_raw(restarted_id, survivor_id, ConnectionKind::bulk);
    ASSERT_TRUE(survivor.wait_for_link_events(restarted_id, 1));
    survivor.connect(restarted_id);

    TestHost restarted(chain, restarted_id);
    restarted.connect(survivor_id);
    ASSERT_TRUE(restarted.wait_for_link_events(survivor_id, 1));
    EXPECT_TRUE(restarted.send(survivor_id, Channel::bulk, make_test_message(10)));
    EXPECT_EQ(survivor.wait_for_messages(1).size(), 1);
    EXPECT_EQ(old_control->read_error_code(), "link_replaced");
    EXPECT_EQ(old_bulk->read_error_code(), "link_replaced");
    EXPECT_EQ(survivor.get_link_event_count(restarted_id), 3);
    EXPECT_EQ(restarted.get_link_event_count(survivor_id), 1);
  }
}

TEST_F(TransportLinkTest, HoldsMessagesUntilBothConnectionsAreUp) {
  TestHost producer(chain, producer_0);
  const auto control = open_raw(producer_1, producer_0);
  control->send_frame(get_frame_type(Channel::consensus), as_byte_span("early"));
  // A second control connection of the same session is refused, and shows that the link is not up yet.
  const auto duplicate = dial_raw(producer_1, producer_0);
  duplicate->send_hello({.version = node_protocol_version, .chain_id = chain.chain_id, .session_id = 1});
  EXPECT_EQ(duplicate->read_error_code(), "connection_duplicate");
  EXPECT_EQ(producer.get_link_event_count(producer_1), 0);

  const auto bulk = open_raw(producer_1, producer_0, ConnectionKind::bulk);
  EXPECT_EQ(as_string_view(producer.wait_for_messages(1).at(0).bytes), "early");
}

TEST_F(TransportLinkTest, DisconnectDeliversQueuedMessagesAndThePeerMayDialAgain) {
  TestHost producer(chain, producer_0);
  TestHost validator(chain, relay);
  establish_link(validator, relay, producer, producer_0);
  validator.call([](Host& host) {
    EXPECT_TRUE(host.get_runtime().transport.send(producer_0, Channel::consensus, make_test_message(1'000'000)));
    host.get_runtime().transport.disconnect(producer_0);
    EXPECT_FALSE(host.get_runtime().transport.send(producer_0, Channel::consensus, make_test_message(1)));
  });
  EXPECT_EQ(producer.wait_for_messages(1).size(), 1);
  ASSERT_TRUE(producer.wait_for_link_events(relay, 2));
  producer.connect(relay);
  EXPECT_TRUE(validator.wait_for_link_events(producer_0, 3));
}

TEST_F(TransportLinkTest, SendsKeepalivesAndClosesOnlyTheSilentLink) {
  const auto make_options = [&](NodeId self) {
    HostOptions options = make_host_options(chain, self);
    options.keepalive_interval = 400ms;
    return options;
  };
  TestHost producer(chain, make_options(producer_0));
  TestHost idle_prover(chain, make_options(prover_0));
  establish_link(idle_prover, prover_0, producer, producer_0);
  const auto silent_socket = LoopbackSocket::connect_to(loopback.get_port(producer_0));
  const auto silent_validator = open_raw(validator_1, producer_0);

  EXPECT_EQ(silent_validator->read_frame().value().type, FrameType::keepalive);
  EXPECT_EQ(silent_validator->read_error_code(), "closed");
  EXPECT_TRUE(producer.wait_for_log("timeout: the peer sends nothing"));
  EXPECT_EQ(silent_socket.read_to_end(), "");
  EXPECT_EQ(producer.get_link_event_count(prover_0), 1);
}

TEST_F(TransportLinkTest, SlowReaderFillsOnlyItsBulkQueueAndLosesNoAcceptedMessage) {
  TestHost sender(chain, producer_0);
  TestHost receiver(chain, producer_1);
  establish_link(sender, producer_0, receiver, producer_1);
  const SharedBytes message = make_test_message(size_t{1} << 20);
  size_t accepted_count = 0;
  {
    const auto blocker = receiver.block_protocol_thread();
    // A receiver that kept reading would accept all of these.
    while (accepted_count < 200 && sender.send(producer_1, Channel::bulk, message)) {
      ++accepted_count;
      std::this_thread::sleep_for(2ms);
    }
    EXPECT_LT(accepted_count, 200);
    sender.call([](Host& host) {
      EXPECT_GT(host.get_runtime().transport.get_queued_size(producer_1, Channel::snapshot), 0);
      EXPECT_EQ(host.get_runtime().transport.get_queued_size(producer_1, Channel::consensus), 0);
    });
    EXPECT_TRUE(sender.send(producer_1, Channel::consensus, make_test_message(100)));
  }
  EXPECT_EQ(receiver.wait_for_messages(accepted_count + 1).size(), accepted_count + 1);
  EXPECT_EQ(sender.get_link_event_count(producer_1), 1);
}

// Load can only lengthen the measured times, so these lower bounds hold on any machine.
TEST_F(TransportLinkTest, HomeLinkIsNeverFasterThanItsRoundTripAndUplink) {
  const auto make_options = [&](NodeId self) {
    HostOptions options = make_host_options(chain, self);
    options.emulates_home_link = true;
    return options;
  };
  TestHost validator(chain, make_options(validator_1));
  TestHost relay_host(chain, make_options(relay));
  TestHost producer(chain, producer_0);
  establish_link(validator, validator_1, producer, producer_0);
  establish_link(validator, validator_1, relay_host, relay);

  const auto measure_round_trip = [&](TestHost& peer, NodeId peer_id, size_t expected_count) {
    const auto start_time = std::chrono::steady_clock::now();
    validator.send(peer_id, Channel::consensus, make_test_message(1));
    peer.wait_for_messages(1);
    peer.send(validator_1, Channel::consensus, make_test_message(1));
    validator.wait_for_messages(expected_count);
    return std::chrono::steady_clock::now() - start_time + 10us;
  };
  const Duration round_trip = get_home_round_trip(chain.chain_id, validator_1.index);
  EXPECT_GE(measure_round_trip(producer, producer_0, 1), round_trip);
  EXPECT_GE(measure_round_trip(relay_host, relay, 2),
            (round_trip + get_home_round_trip(chain.chain_id, relay.index)) / 2);

  const SharedBytes message = make_test_message(250'000);
  const auto start_time = std::chrono::steady_clock::now();
  validator.send(producer_0, Channel::consensus, message);
  validator.send(relay, Channel::consensus, message);
  EXPECT_EQ(producer.wait_for_messages(2).back().bytes, *message);
  EXPECT_EQ(relay_host.wait_for_messages(2).back().bytes, *message);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 400ms);
}

TEST_F(TransportLinkTest, DiallerAddsTheDelayBetweenSitesToBothDirections) {
  HostOptions options = make_host_options(chain, validator_1);
  options.emulates_home_link = true;
  options.site_profile = SiteProfile::global;
  TestHost validator(chain, options);
  TestHost producer(chain, producer_0);
  establish_link(validator, validator_1, producer, producer_0);
  const Duration delay = (get_home_round_trip(chain.chain_id, validator_1.index) + 70ms) / 2;
  for (const auto& [sender, receiver, receiver_id] :
       {std::tuple(&validator, &producer, producer_0), std::tuple(&producer, &validator, validator_1)}) {
    const auto start_time = std::chrono::steady_clock::now();
    sender->send(receiver_id, Channel::consensus, make_test_message(1));
    receiver->wait_for_messages(1);
    EXPECT_GE(std::chrono::steady_clock::now() - start_time, delay);
  }
}

TEST_F(TransportLinkTest, HomeLinkHasTheWholeRoundTripWhenTheProducerDials) {
  HostOptions options = make_host_options(chain, relay);
  options.emulates_home_link = true;
  TestHost relay_host(chain, options);
  TestHost producer(chain, producer_0);
  establish_link(producer, producer_0, relay_host, relay);
  const auto start_time = std::chrono::steady_clock::now();
  producer.send(relay, Channel::consensus, make_test_message(1));
  relay_host.wait_for_messages(1);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, get_home_round_trip(chain.chain_id, relay.index) / 2);
}

}  // namespace
}  // namespace proofledger
