#include <gtest/gtest.h>

#include <ranges>

#include "client/client_core.hpp"
#include "membership/messages.hpp"
#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

struct Script {
  std::vector<Handover> handovers;
  Duration handover_delay{};
  FinalityProof finality;
};

/// Answers every query with the script's finality proof, and each status with the one hand-over that follows it.
class ScriptedProducer final : public TransportHandler {
 public:
  ScriptedProducer(const Runtime& runtime, const Script& script) : runtime_(runtime), script_(script) {}

  void on_connected(NodeId) override {}
  void on_disconnected(NodeId) override {}

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (channel == Channel::client) {
      const auto request = std::get<QueryRequest>(decode<ClientRequest>(message).value());
      runtime_.transport.send(peer, channel,
                              encode_shared<ClientResponse>(QueryResponse{request.request_id, script_.finality}));
      return {};
    }
    const Epoch epoch = std::get<EpochStatus>(decode<MembershipMessage>(message).value()).epoch;
    if (epoch >= script_.handovers.size()) return {};
    runtime_.scheduler.schedule(script_.handover_delay, [=, this] {
      runtime_.transport.send(peer, channel,
                              encode_shared<MembershipMessage>(HandoverBatch{{script_.handovers[epoch]}}));
    });
    return {};
  }

 private:
  Runtime runtime_;
  const Script& script_;
};

/// A bootstrap endpoint without a hand-over, which answers each status with an equal one.
class OutdatedEndpoint final : public TransportHandler {
 public:
  explicit OutdatedEndpoint(const Runtime& runtime) : runtime_(runtime) {}

  void on_connected(NodeId) override { ++connection_count; }
  void on_disconnected(NodeId) override {}

  Status on_message(NodeId peer, Channel channel, ByteSpan) override {
    runtime_.transport.send(peer, channel, encode_shared<MembershipMessage>(EpochStatus{0}));
    return {};
  }

  size_t connection_count = 0;

 private:
  Runtime runtime_;
};

/// Epoch 1 adds producer 4, and epoch 2 removes validator 0.
class EpochFollowerTest : public testing::Test {
 protected:
  EpochFollowerTest() {
    for (const MembershipDelta& delta :
         {MembershipDelta{.producers = {{4, make_test_producer(4)}}}, {.epoch = 1, .validators = {{0, {}}}}}) {
      script.handovers.push_back(latest.make_handover(latest.get_context().base_header, delta));
      latest = latest.make_next_chain(script.handovers.back());
    }
    script.finality = latest.make_finality_proof(make_test_headers(latest.get_context().base_header, 1));
    for (uint32_t index = 0; index <= 4; ++index) {
      simulator.add_host(make_producer_id(index)).start([this](Runtime& runtime) {
        return std::make_unique<ScriptedProducer>(runtime, script);
      });
    }
  }

  ClientCore& start_client(const ClientSettings& settings = {}) {
    SimulatedHost& host = simulator.add_host({NodeRole::client, 0});
    host.start([this, settings](Runtime& runtime) {
      return std::make_unique<ClientCore>(runtime, genesis.get_context(), settings);
    });
    return host.get_node<ClientCore>();
  }

  std::string fetch_headers(ClientCore& client, uint32_t producer_index) {
    std::string code;
    client.start_query(HeadersQuery{script.finality.headers.front().height}, producer_index,
                       [&](const Result<Answer>& answer) { code = get_error_code(answer); });
    EXPECT_TRUE(simulator.run_until([&] { return !code.empty(); }, 100s));
    return code;
  }

  const TestChain genesis;
  TestChain latest = genesis;
  Script script;
  Simulator simulator{1};
};

TEST_F(EpochFollowerTest, AnswerWaitsForTheHandoversAndNewProducerIsUsed) {
  script.handover_delay = 300ms;
  ClientCore& client = start_client();
  EXPECT_EQ(fetch_headers(client, 0), "ok");
  EXPECT_EQ(client.get_epochs().get_chain()->membership.epoch, 2);
  EXPECT_EQ(fetch_headers(client, 4), "ok");
  script.finality = script.handovers.front().finality;
  EXPECT_EQ(fetch_headers(client, 0), "ok");
  EXPECT_EQ(client.get_statistics().invalid_response_count, 0);
}

/// Producer 0 has the script of a lost chain, which has one hand-over more than the current one.
class LostHandoverTest : public EpochFollowerTest {
 protected:
  LostHandoverTest() {
    lost_script.handovers.push_back(latest.make_handover(latest.get_context().base_header, {.epoch = 2}));
    script.handover_delay = 50ms;
    start_producer(0, lost_script);
  }

  void start_producer(uint32_t index, const Script& producer_script) {
    SimulatedHost& host = *simulator.get_hosts().at(index);
    host.crash();
    host.start([&](Runtime& runtime) { return std::make_unique<ScriptedProducer>(runtime, producer_script); });
  }

  void expect_current_chain(ClientCore& client) {
    simulator.run_for(30s);
    EXPECT_EQ(client.get_epochs().get_chain()->membership.epoch, 2);
    EXPECT_EQ(fetch_headers(client, 1), "ok");
  }

  Script lost_script = script;
};

TEST_F(LostHandoverTest, NewClientDoesNotTakeItFromOneHolder) {
  expect_current_chain(start_client());
}

TEST_F(LostHandoverTest, RunningClientDoesNotTakeItFromAHolderThatReturns) {
  simulator.get_hosts().front()->crash();
  ClientCore& client = start_client();
  simulator.run_for(5s);
  start_producer(0, lost_script);
  expect_current_chain(client);
}

TEST_F(LostHandoverTest, ClientDoesNotTakeItBeforeItsOtherLinksAreUp) {
  for (SimulatedHost* host : simulator.get_hosts() | std::views::drop(1)) host->pause();
  ClientCore& client = start_client();
  simulator.run_for(500ms);
  for (SimulatedHost* host : simulator.get_hosts() | std::views::drop(1)) host->resume();
  expect_current_chain(client);
}

TEST_F(EpochFollowerTest, OnlyReachableHolderSuppliesTheHandovers) {
  for (SimulatedHost* host : simulator.get_hosts() | std::views::drop(1)) host->crash();
  ClientCore& client = start_client();
  EXPECT_EQ(fetch_headers(client, 0), "ok");
  EXPECT_EQ(client.get_statistics().invalid_response_count, 0);
}

TEST_F(EpochFollowerTest, AnswerWithoutItsHandoversIsInvalid) {
  script.handovers.pop_back();
  EXPECT_EQ(fetch_headers(start_client(), 0), "answer_invalid");
}

TEST_F(EpochFollowerTest, ClientLeavesEachOutdatedEndpointAfterThreeSeconds) {
  for (SimulatedHost* host : simulator.get_hosts()) host->crash();
  SimulatedHost& endpoint = simulator.add_host(make_producer_id(5));
  endpoint.start([](Runtime& runtime) { return std::make_unique<OutdatedEndpoint>(runtime); });
  start_client();
  simulator.run_for(32s);
  EXPECT_GE(endpoint.get_node<OutdatedEndpoint>().connection_count, 10);
}

TEST_F(EpochFollowerTest, ForgedHandoverIsRejected) {
  script.handovers.front().delta.producers.front().member = make_test_producer(5);
  ClientCore& client = start_client();
  EXPECT_NE(fetch_headers(client, 0), "ok");
  EXPECT_EQ(client.get_epochs().get_chain()->membership.epoch, 0);
}

TEST_F(EpochFollowerTest, PinnedClientRejectsEarlierCertificateWithoutPenalty) {
  ClientCore& client = start_client({.checkpoint = make_pinned_checkpoint(latest.get_context())});
  EXPECT_EQ(fetch_headers(client, 0), "ok");
  script.finality = script.handovers.front().finality;
  EXPECT_EQ(fetch_headers(client, 0), "before_checkpoint");
  EXPECT_EQ(client.get_statistics().invalid_response_count, 0);
}

}  // namespace
}  // namespace proofledger
