#include <gtest/gtest.h>

#include "membership/messages.hpp"
#include "validator/consensus_cluster.hpp"

namespace proofledger {
namespace {

/// A bootstrap endpoint that answers each status with `handover`.
class HandoverEndpoint final : public TransportHandler {
 public:
  HandoverEndpoint(const Runtime& runtime, const Handover& handover)
      : runtime_(runtime), batch_(encode_shared(MembershipMessage(HandoverBatch{{handover}}))) {}

  void on_connected(NodeId) override {}
  void on_disconnected(NodeId) override {}

  Status on_message(NodeId peer, Channel channel, ByteSpan) override {
    runtime_.transport.send(peer, channel, batch_);
    return {};
  }

 private:
  Runtime runtime_;
  SharedBytes batch_;
};

class ReleaseSwitchTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.run_load(200ms);
    ASSERT_TRUE(cluster.wait_until_final(1s));
  }

  Validator& get_validator() { return host.get_node<Validator>(); }
  uint64_t get_number(const std::string& name) { return cluster.get_number(host.get_id(), name); }

  /// Stops all other nodes, so that no certificate covers a later challenge.
  void isolate_validator() {
    for (SimulatedHost* other : cluster.simulator.get_hosts()) {
      if (other != &host) other->crash();
    }
  }

  void deliver_activation() {
    Handover handover =
        cluster.chain.make_handover(cluster.ledger.get_headers().back(), {.release = ReleaseNumber{9, 0}});
    Vote vote = handover.finality.certificate.vote;
    vote.rank.view = vote.justify_rank.view = 2;
    handover.finality.certificate = cluster.chain.make_quorum_certificate(vote);
    ASSERT_TRUE(get_validator().on_message(make_producer_id(0), Channel::membership,
                                           encode(MembershipMessage(HandoverBatch{{handover}}))));
    cluster.simulator.run_for(400ms);
  }

  /// Starts a holder of a later epoch. No hash links its activation to the validator's headers.
  void start_endpoint_with_activation() {
    Handover handover = cluster.chain.make_handover({.height = 100'000}, {.release = ReleaseNumber{9, 0}});
    Vote vote = handover.finality.certificate.vote;
    vote.rank.view = vote.justify_rank.view = 1000;
    handover.finality.certificate = cluster.chain.make_quorum_certificate(vote);
    SimulatedHost& endpoint = cluster.simulator.add_host(make_producer_id(9));
    endpoint.settings.identity_key = make_test_producer(9).identity_key;
    endpoint.start([handover](Runtime& runtime) { return std::make_unique<HandoverEndpoint>(runtime, handover); });
  }

  Epoch get_stored_epoch() { return get_validator().get_epochs().get_chain()->membership.epoch; }

  void start_successor(std::optional<Epoch> first_process_epoch) {
    host.crash();
    host.start([this, first_process_epoch](Runtime& runtime) {
      const ValidatorOptions options{.key_seed = cluster.chain.get_key_seed(host.get_id()),
                                     .data_directory = "/data",
                                     .first_process_epoch = first_process_epoch};
      return Validator::create(runtime, cluster.chain.get_context(), options).value();
    });
    cluster.simulator.run_for(400ms);
    ASSERT_EQ(get_number("epoch"), 1);
  }

  ConsensusCluster cluster{{.governance_key_count = 1}};
  SimulatedHost& host = cluster.get_validator_host(0);
};

TEST_F(ReleaseSwitchTest, OldReleaseNeverRunsTheNewEpoch) {
  isolate_validator();
  EXPECT_EQ(get_validator().find_first_process_epoch(), std::nullopt);
  deliver_activation();
  EXPECT_EQ(get_validator().get_epochs().get_chain()->membership.epoch, 1);
  EXPECT_EQ(get_number("epoch"), 0);
  EXPECT_TRUE(get_validator().is_slot_outdated());
  EXPECT_EQ(get_validator().find_first_process_epoch(), 1);
}

TEST_F(ReleaseSwitchTest, ValidatorTakesAnActivationFromTheOnlyPeerThatAnswers) {
  isolate_validator();
  start_endpoint_with_activation();
  cluster.simulator.run_for(15s);
  EXPECT_EQ(get_stored_epoch(), 0);
  cluster.simulator.run_for(10s);
  EXPECT_EQ(get_stored_epoch(), 1);
  host.crash();
}

TEST_F(ReleaseSwitchTest, ValidatorWithALinkToAMemberTakesNoActivationFromOnePeer) {
  isolate_validator();
  for (uint32_t index = 0; index < cluster.chain.get_context().membership.producers.size(); ++index) {
    cluster.get_producer_host(index).restart();
  }
  start_endpoint_with_activation();
  cluster.simulator.run_for(180s);
  EXPECT_GT(get_number("upstream_count"), 0);
  EXPECT_EQ(get_stored_epoch(), 0);
}

TEST_F(ReleaseSwitchTest, ProcessWithAnUncoveredChallengePassesOnNothing) {
  isolate_validator();
  host.restart();
  deliver_activation();
  EXPECT_TRUE(get_validator().is_slot_outdated());
  EXPECT_EQ(get_validator().find_first_process_epoch(), std::nullopt);
}

TEST_F(ReleaseSwitchTest, SuccessorVotesAtOnceOnlyFromTheEpochOfItsTakeover) {
  isolate_validator();
  deliver_activation();
  start_successor(std::nullopt);
  EXPECT_EQ(get_number("abstaining"), 1);
  // The predecessor has run epoch 1, and the hand-over that ended it is lost.
  start_successor(2);
  EXPECT_EQ(get_number("abstaining"), 1);
  start_successor(1);
  EXPECT_EQ(get_number("abstaining"), 0);
  host.crash();
}

}  // namespace
}  // namespace proofledger
