#include "net/transport_fixture.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

using testing::HasSubstr;
using TransportRefusalTest = TransportFixture;

TEST_F(TransportRefusalTest, DiallerRefusesAnotherMemberAtTheAddress) {
  TestHost producer(chain, producer_1);
  HostOptions options = make_host_options(chain, client_id);
  options.producer_addresses = {chain.get_address(producer_1)};
  TestHost client(chain, options);
  client.connect(producer_0);
  EXPECT_TRUE(client.wait_for_log("closed by this node: peer_key_mismatch"));
  EXPECT_TRUE(producer.wait_for_log("closed by the peer: peer_key_mismatch"));
  EXPECT_EQ(client.get_link_event_count(producer_0), 0);
}

TEST_F(TransportRefusalTest, AcceptorRefusesKeyOutsideTheMembership) {
  TestHost producer(chain, producer_0);
  HostOptions options = make_host_options(chain, validator_1);
  options.key_seed = make_test_key_seed(make_validator_id(999));
  TestHost validator(chain, options);
  validator.connect(producer_0);
  EXPECT_TRUE(producer.wait_for_log("closed by this node: peer_unknown"));
  EXPECT_TRUE(validator.wait_for_log("closed by the peer: peer_unknown"));
  EXPECT_EQ(validator.get_link_event_count(producer_0), 0);
}

TEST_F(TransportRefusalTest, RefusesAnotherChainByNameAtBothEnds) {
  const auto other_chain = loopback.create_other_chain();
  for (const auto& [dialler_id, acceptor_id] : {std::pair(producer_0, producer_1), std::pair(producer_1, producer_0)}) {
    TestHost dialler(*other_chain, dialler_id);
    TestHost acceptor(chain, acceptor_id);
    dialler.connect(acceptor_id);
    EXPECT_TRUE(dialler.wait_for_log("chain_mismatch"));
    EXPECT_TRUE(acceptor.wait_for_log("chain_mismatch"));
    EXPECT_EQ(dialler.get_link_event_count(acceptor_id) + acceptor.get_link_event_count(dialler_id), 0);
  }
}

TEST_F(TransportRefusalTest, RefusesRolesThatHaveNoLink) {
  const TestHost relay_host(chain, relay);
  const TestHost prover(chain, prover_0);
  EXPECT_EQ(dial_raw(client_id, relay)->read_error_code(), "role_forbidden");
  EXPECT_EQ(dial_raw(client_id, prover_0)->read_error_code(), "role_forbidden");
  EXPECT_EQ(dial_raw(prover_0, relay)->read_error_code(), "role_forbidden");
  EXPECT_EQ(dial_raw(validator_1, prover_0)->read_error_code(), "role_forbidden");
  EXPECT_EQ(dial_raw(relay, relay)->read_error_code(), "role_forbidden");
}

TEST_F(TransportRefusalTest, RefusesBadFirstFrame) {
  const TestHost producer(chain, producer_0);
  const auto send_first_frame = [&](FrameType type, const Bytes& payload) {
    const auto peer = dial_raw(client_id, producer_0);
    peer->send_frame(type, payload);
    return peer->read_error_code();
  };
  EXPECT_EQ(send_first_frame(FrameType::hello, encode(protocol_version + 1)), "version_mismatch");
  EXPECT_EQ(send_first_frame(FrameType::hello, encode(protocol_version)), "malformed");
  EXPECT_EQ(send_first_frame(FrameType::hello, Bytes(control_frame_size_max + 1)), "frame_too_large");
  EXPECT_EQ(send_first_frame(FrameType::hello, encode(Hello{.chain_id = chain.chain_id, .kind = ConnectionKind::bulk})),
            "channel_forbidden");
  EXPECT_EQ(send_first_frame(get_frame_type(Channel::client), {1}), "frame_malformed");
}

TEST_F(TransportRefusalTest, RefusesOtherVersionOfAnotherNodeByName) {
  TestHost producer(chain, producer_0);
  for (const NodeId node : {producer_1, prover_0, validator_1}) {
    for (const uint32_t version : {node_protocol_version - 1, node_protocol_version + 1}) {
      const auto peer = dial_raw(node, producer_0);
      peer->send_frame(FrameType::hello, encode(Hello{.version = version, .chain_id = chain.chain_id}));
      EXPECT_EQ(peer->read_error_code(), "version_mismatch");
    }
    EXPECT_EQ(producer.get_link_event_count(node), 0);
  }
}

TEST_F(TransportRefusalTest, RefusesBadFrameHeaderAndKeepsOtherLinks) {
  TestHost producer(chain, producer_0);
  TestHost prover(chain, prover_0);
  establish_link(prover, prover_0, producer, producer_0);
  const auto send_header = [&](NodeId self, FrameType type, size_t size) {
    const auto peer = open_raw(self, producer_0);
    peer->send_bytes(make_frame_header(type, size));
    return peer->read_error_code();
  };
  EXPECT_EQ(send_header(client_id, get_frame_type(Channel::client), (1 << 20) + 1), "frame_too_large");
  EXPECT_EQ(send_header(validator_1, get_frame_type(Channel::consensus), 4 << 20), "frame_too_large");
  EXPECT_EQ(send_header(producer_1, get_frame_type(Channel::proving), UINT32_MAX), "frame_too_large");
  EXPECT_EQ(send_header(client_id, get_frame_type(Channel::consensus), 1), "channel_forbidden");
  EXPECT_EQ(send_header(make_validator_id(2), get_frame_type(Channel::bulk), 1), "channel_forbidden");
  EXPECT_EQ(send_header(client_id, static_cast<FrameType>(0x7f), 1), "channel_forbidden");
  EXPECT_EQ(send_header(client_id, static_cast<FrameType>(0xff), 1), "frame_malformed");
  EXPECT_EQ(send_header(client_id, FrameType::hello, 1), "frame_malformed");
  EXPECT_TRUE(producer.wait_for_log("message has 1048577 bytes, the limit is 1048576"));
  EXPECT_EQ(producer.get_link_event_count(prover_0), 1);
}

TEST_F(TransportRefusalTest, RefusesChannelOnTheWrongConnection) {
  const TestHost producer(chain, producer_0);
  const auto control = open_raw(producer_1, producer_0);
  const auto bulk = open_raw(producer_1, producer_0, ConnectionKind::bulk);
  control->send_frame(get_frame_type(Channel::bulk), as_byte_span("data"));
  EXPECT_EQ(control->read_error_code(), "channel_forbidden");
  EXPECT_EQ(bulk->read_error_code(), "link_closed");
}

TEST_F(TransportRefusalTest, HandlerErrorIsLoggedAtBothEndsAndDropsLaterMessages) {
  TestHost producer(chain, producer_0);
  TestHost validator(chain, validator_1);
  establish_link(validator, validator_1, producer, producer_0);
  validator.call([](Host& host) {
    for (const std::string_view text :
         {std::string_view("before"), TestHost::refused_message, std::string_view("after")}) {
      host.get_runtime().transport.send(producer_0, Channel::consensus,
                                        std::make_shared<Bytes>(text.begin(), text.end()));
    }
  });
  EXPECT_TRUE(producer.wait_for_log("closed by this node: test_refused: the test refuses this message"));
  EXPECT_TRUE(validator.wait_for_log("closed by the peer: test_refused: the test refuses this message"));
  EXPECT_TRUE(producer.wait_for_link_events(validator_1, 3));
  EXPECT_EQ(producer.wait_for_messages(1).size(), 1);
}

TEST_F(TransportRefusalTest, ClosesConnectionThatIsNotTlsAndLimitsItsLog) {
  TestHost producer(chain, producer_0);
  for (int attempt = 0; attempt < 200; ++attempt) {
    const auto socket = LoopbackSocket::connect_to(loopback.get_port(producer_0));
    socket.write_bytes(as_byte_span("GET / HTTP/1.1\r\n\r\n"));
    socket.read_to_end();
  }
  EXPECT_TRUE(producer.wait_for_log("tls_failed: TLS failed: http request"));
  EXPECT_LT(std::ranges::count(producer.get_log(), '\n'), 200);
}

TEST_F(TransportRefusalTest, ClientsAndIdleSocketsCannotCrowdOutMembers) {
  HostOptions options = make_host_options(chain, producer_0);
  options.client_count_max = 1;
  options.handshake_count_max = 4;
  TestHost producer(chain, options);
  const auto client = open_raw(client_id, producer_0);

  const auto validator = dial_raw(validator_1, producer_0);
  std::deque<LoopbackSocket> idle_sockets;
  while (idle_sockets.size() < 20)
    idle_sockets.push_back(LoopbackSocket::connect_to(loopback.get_port(producer_0), "127.0.0.2"));
  EXPECT_EQ(idle_sockets[16].read_to_end(), "");
  EXPECT_TRUE(validator->exchange_hello({.version = node_protocol_version, .chain_id = chain.chain_id}));
}

TEST_F(TransportRefusalTest, NewClientEvictsTheLeastRecentlyActiveClient) {
  HostOptions options = make_host_options(chain, producer_0);
  options.client_count_max = 2;
  const TestHost producer(chain, options);
  const auto active_client = open_raw(client_id, producer_0);
  const auto idle_client = open_raw(client_id, producer_0);
  active_client->send_frame(get_frame_type(Channel::client), as_byte_span("first"));
  producer.wait_for_messages(1);
  idle_client->send_frame(FrameType::keepalive, {});

  const auto new_client = open_raw(client_id, producer_0);
  EXPECT_EQ(idle_client->read_error_code(), "too_many_clients");
  active_client->send_frame(get_frame_type(Channel::client), as_byte_span("second"));
  new_client->send_frame(get_frame_type(Channel::client), as_byte_span("third"));
  EXPECT_EQ(producer.wait_for_messages(3).size(), 3);
}

TEST_F(TransportRefusalTest, FloodFromItsOwnAddressDoesNotEvictAnAuthenticatedClient) {
  HostOptions options = make_host_options(chain, producer_0);
  options.client_count_max = 4;
  options.is_client_authenticated = [](NodeId client) { return client == client_id; };
  const TestHost producer(chain, options);
  const auto client = open_raw(client_id, producer_0);
  client->send_frame(get_frame_type(Channel::client), as_byte_span("token"));
  producer.wait_for_messages(1);
  for (std::vector<std::unique_ptr<RawPeer>> flood; flood.size() < 10;) {
    flood.push_back(open_raw(client_id, producer_0));
    flood.back()->send_frame(get_frame_type(Channel::client), as_byte_span("no token"));
    producer.wait_for_messages(1 + flood.size());
  }
  ASSERT_EQ(producer.get_link_event_count(client_id), 1);
}

TEST_F(TransportRefusalTest, FloodFromItsOwnAddressDoesNotEvictAClientBeforeItsToken) {
  HostOptions options = make_host_options(chain, producer_0);
  options.client_count_max = 4;
  TestHost producer(chain, options);
  std::vector<std::unique_ptr<RawPeer>> clients;
  while (clients.size() < 10) clients.push_back(open_raw(client_id, producer_0));
  const size_t event_count = producer.call([&](Host&) { return producer.get_link_event_count(client_id); });
  expect_known_failure("a client is evicted before its token", [&] { EXPECT_EQ(event_count, 1); });
}

TEST_F(TransportRefusalTest, ClientsThatDoNotReadShareOneQueueLimit) {
  HostOptions options = make_host_options(chain, producer_0);
  options.client_queued_size_max = size_t{4} << 20;
  TestHost producer(chain, options);
  const auto slow_client = open_raw(client_id, producer_0);
  const auto other_client = open_raw(client_id, producer_0);
  const NodeId other_client_id{NodeRole::client, 1};
  ASSERT_TRUE(producer.wait_for_link_events(other_client_id, 1));

  // 30 MiB fit the limit of one connection.
  const SharedBytes message = make_test_message(size_t{1} << 20);
  for (size_t count = 0; count < 30; ++count) producer.send(client_id, Channel::client, message);
  EXPECT_TRUE(producer.wait_for_link_events(client_id, 2));
  EXPECT_TRUE(producer.wait_for_log("client_too_slow"));
  EXPECT_TRUE(producer.send(other_client_id, Channel::client, message));
}

TEST_F(TransportRefusalTest, SmallUnreadMessagesCountWithTheirOverhead) {
  HostOptions options = make_host_options(chain, producer_0);
  options.client_queued_size_max = size_t{1} << 20;
  // Nothing is then written during one call on the protocol thread.
  options.network_thread_count = 0;
  TestHost producer(chain, options);
  const auto client = open_raw(client_id, producer_0);
  ASSERT_TRUE(producer.wait_for_link_events(client_id, 1));
  const size_t sent_count = producer.call([](Host& host) {
    size_t count = 0;
    while (host.get_runtime().transport.send(client_id, Channel::client, make_test_message(1))) ++count;
    return count;
  });
  EXPECT_LT(sent_count, options.client_queued_size_max / 64);
}

TEST_F(TransportRefusalTest, KeepaliveFloodClosesTheLink) {
  const TestHost producer(chain, producer_0);
  const auto client = open_raw(client_id, producer_0);
  for (int count = 0; count < 2000; ++count) client->send_frame(FrameType::keepalive, {});
  client->send_frame(get_frame_type(Channel::client), as_byte_span(TestHost::refused_message));
  EXPECT_EQ(client->read_error_code(), "frame_malformed");
}

/// The network thread closes the connection after it has posted all messages to the protocol thread. Without `payload`,
/// the messages differ.
void send_and_close(RawPeer& peer, size_t message_count, ByteSpan payload = {}) {
  for (size_t seed = 0; seed < message_count; ++seed) {
    peer.send_frame(get_frame_type(Channel::membership),
                    payload.empty() ? ByteSpan(*make_test_message(8, seed)) : payload);
  }
  peer.send_frame(FrameType::error, encode_error({"link_closed", "the peer has finished"}));
  EXPECT_EQ(peer.read_error_code(), "closed");
}

TEST_F(TransportRefusalTest, MembersAndOtherClientsOvertakeTheBacklogOfAClient) {
  TestHost producer(chain, producer_0);
  const NodeId other_client_id{NodeRole::client, 1};
  const auto client = open_raw(client_id, producer_0);
  const auto other_client = open_raw(client_id, producer_0);
  const auto validator = open_raw(validator_1, producer_0);
  {
    const auto blocker = producer.block_protocol_thread();
    send_and_close(*client, 1000);
    send_and_close(*other_client, 1);
    send_and_close(*validator, 1);
  }
  std::vector<TestHost::Message> expected_messages{{validator_1, Channel::membership, *make_test_message(8)}};
  for (size_t seed = 0; seed < 1000; ++seed) {
    expected_messages.push_back({client_id, Channel::membership, *make_test_message(8, seed)});
    if (seed == 0) expected_messages.push_back({other_client_id, Channel::membership, *make_test_message(8)});
  }
  EXPECT_EQ(producer.wait_for_messages(expected_messages.size()), expected_messages);
  EXPECT_TRUE(producer.wait_for_link_events(client_id, 2));
}

TEST_F(TransportRefusalTest, OtherMembersOvertakeTheBacklogOfAMember) {
  constexpr size_t flood_count = 200;
  TestHost producer(chain, producer_0);
  const auto flooder = open_raw(validator_1, producer_0);
  const auto other_member = open_raw(relay, producer_0);
  {
    const auto blocker = producer.block_protocol_thread();
    send_and_close(*flooder, flood_count, as_byte_span(TestHost::slow_message));
    send_and_close(*other_member, 1, as_byte_span("other"));
  }
  const std::vector<TestHost::Message> messages = producer.wait_for_messages(flood_count + 1);
  ASSERT_EQ(messages.size(), flood_count + 1);
  EXPECT_LT(std::ranges::find(messages, relay, &TestHost::Message::peer) - messages.begin(), 10);
  EXPECT_TRUE(producer.wait_for_link_events(validator_1, 2));
}

TEST_F(TransportRefusalTest, PortInUseNamesTheAddress) {
  const TestHost producer(chain, producer_0);
  const auto host = Host::create(chain, make_host_options(chain, producer_0));
  ASSERT_EQ(get_error_code(host), "listen_failed");
  EXPECT_THAT(host.error().message, HasSubstr(chain.get_address(producer_0) + ": Address already in use"));
}

}  // namespace
}  // namespace proofledger
