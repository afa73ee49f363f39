#pragma once

#include "replication/messages.hpp"
#include "replication/tunnel.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "simulation/simulated_replica.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

/// A client of replica 0 that never resends.
class ReplicaClient final : public TransportHandler {
 public:
  static ReplicaClient& start(SimulatedCluster& cluster) {
    SimulatedHost& host = cluster.get_simulator().add_host({NodeRole::client, 2000}, {.dials_replicas = true});
    host.start([&cluster](Runtime& runtime) { return std::make_unique<ReplicaClient>(runtime, cluster); });
    return host.get_node<ReplicaClient>();
  }

  ReplicaClient(const Runtime& runtime, SimulatedCluster& cluster) : transport_(runtime.transport), cluster_(cluster) {
    transport_.connect(make_producer_id(0));
  }

  void send_request(const ClientRequest& request) {
    cluster_.wait_until("the client is connected", [this] { return is_connected_; });
    transport_.send(make_producer_id(0), Channel::client, encode_shared(request));
  }

  /// Submits a transfer with a nonce that the workload never reaches, and returns its key.
  TransactionKey submit_transfer() {
    const Transaction transaction =
        sign_test_transaction(cluster_.get_chain().chain_id, {5, next_nonce_++, UINT64_MAX, Transfer{6, 1}});
    send_request(SubmitRequest{{transaction}});
    return get_transaction_key(transaction);
  }

  Answer run_query(const Query& query) {
    const size_t count = answers.size();
    send_request(QueryRequest{0, query});
    cluster_.wait_until("the query has an answer", [&] { return answers.size() > count; });
    return answers.back();
  }

  /// Returns the height at which the replica looks up `key`, or nothing if it refuses.
  std::optional<Height> look_up_key(const TransactionKey& key = {0, Nonce{1} << 30}) {
    const Answer answer = run_query(LookupQuery{key});
    if (const auto* lookup = std::get_if<LookupAnswer>(&answer)) return lookup->finalized_height;
    EXPECT_EQ(std::get<QueryError>(answer).code, ErrorCode("not_ready"));
    return std::nullopt;
  }

  void on_connected(NodeId) override { is_connected_ = true; }
  void on_disconnected(NodeId) override { is_connected_ = false; }
  Status on_message(NodeId, Channel, ByteSpan message) override {
    const ClientResponse response = decode<ClientResponse>(message).value();
    if (const auto* answer = std::get_if<QueryResponse>(&response)) answers.push_back(answer->answer);
    if (const auto* receipt = std::get_if<ReceiptNotice>(&response)) receipt_count += receipt->proof.records.size();
    if (const auto* notice = std::get_if<RefusalNotice>(&response)) {
      for (const Refusal& refusal : notice->refusals) refusal_reasons.push_back(refusal.reason);
    }
    return {};
  }

  std::vector<Answer> answers;
  size_t receipt_count = 0;
  std::vector<RefusalReason> refusal_reasons;

 private:
  Transport& transport_;
  SimulatedCluster& cluster_;
  Nonce next_nonce_ = Nonce{1} << 21;
  bool is_connected_ = false;
};

/// What the holders do on their links to a replica, apart from their shipped behavior.
struct LinkFaults {
  /// Returns false for a message that the holder ignores.
  std::function<bool(uint32_t holder_index, Channel, ByteSpan)> accept_request = [](auto...) { return true; };
  /// If set, it can change what the replica sends in its tunnels.
  std::function<void(Channel, Bytes&)> edit_request;
  /// Can change what a holder sends in its tunnel. It returns false to withhold the message.
  std::function<bool(uint32_t holder_index, Channel, Bytes&)> edit_response = [](auto&&...) { return true; };
  /// Set by the running replica. Delivers a message as if the holder had sent it.
  std::function<void(uint32_t holder_index, Channel, Bytes)> inject_response;
};

class FaultyHolderLinks final : public ForwardingTransport {
 public:
  FaultyHolderLinks(Transport& inner, LinkFaults& faults) : ForwardingTransport(inner), faults_(faults) {
    faults.inject_response = [this](uint32_t holder_index, Channel channel, Bytes message) {
      EXPECT_TRUE(deliver_message(make_producer_id(holder_index), channel, std::move(message)));
    };
  }

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    const Tunnel::Frame frame =
        channel == Channel::replication ? Tunnel::decode_frame(*message).value() : Tunnel::Frame{channel, *message};
    if (peer.role == NodeRole::producer && !faults_.accept_request(peer.index, frame.channel, frame.message))
      return true;
    if (channel == Channel::replication && faults_.edit_request) {
      Bytes bytes(frame.message.begin(), frame.message.end());
      faults_.edit_request(frame.channel, bytes);
      bytes.push_back(static_cast<uint8_t>(frame.channel));
      message = std::make_shared<const Bytes>(std::move(bytes));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (channel != Channel::replication) return ForwardingTransport::on_message(peer, channel, message);
    const Tunnel::Frame frame = Tunnel::decode_frame(message).value();
    Bytes bytes(frame.message.begin(), frame.message.end());
    if (!faults_.edit_response(peer.index, frame.channel, bytes)) return {};
    return deliver_message(peer, frame.channel, std::move(bytes));
  }

 private:
  Status deliver_message(NodeId peer, Channel channel, Bytes message) {
    if (channel == Channel::client) return ForwardingTransport::on_message(peer, channel, message);
    message.push_back(static_cast<uint8_t>(channel));
    return ForwardingTransport::on_message(peer, Channel::replication, message);
  }

  LinkFaults& faults_;
};

/// A loaded cluster with one current replica.
class ReplicaTest : public LoadedClusterTest {
 protected:
  explicit ReplicaTest(const ClusterOptions& options = {.chain = {.governance_key_count = 1}})
      : LoadedClusterTest(options) {
    replica.host.settings.decorate_transport = [this](Runtime& runtime) {
      return std::make_unique<FaultyHolderLinks>(runtime.transport, faults);
    };
    replica.host.restart();
    replica.wait_until_current();
  }

  ClusterMember& get_holder(uint32_t index) { return cluster.get_member(make_producer_id(index)); }
  HostList list_holder_hosts() {
    HostList hosts;
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::producer) hosts.push_back(&member.host);
    }
    return hosts;
  }

  Height find_highest_released_height() {
    Height height = 0;
    for (const SimulatedHost* host : list_holder_hosts()) {
      if (host->is_running())
        height = std::max(height, host->get_node<Node>().get_status().numbers["finalized_height"]);
    }
    return height;
  }

  void expect_current_read() {
    const Height height = find_highest_released_height();
    EXPECT_THAT(client.look_up_key(), testing::Optional(testing::Ge(height)));
  }

  void expect_no_stale_read() {
    const Height height = find_highest_released_height();
    ASSERT_LT(replica.get_number("finalized_height"), height);
    EXPECT_GE(client.look_up_key().value_or(height), height);
  }

  void wait_for_receipts(size_t count, Duration timeout = 10s) {
    cluster.wait_until("the client has its receipts", [&] { return client.receipt_count == count; }, timeout);
  }

  LinkFaults faults;
  SimulatedReplica replica{cluster, 0};
  ReplicaClient& client = ReplicaClient::start(cluster);
};

}  // namespace proofledger
