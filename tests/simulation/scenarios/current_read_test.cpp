#include "availability/messages.hpp"
#include "chain/vote_tips.hpp"
#include "simulation/scenarios/client_read.hpp"
#include "simulation/scenarios/early_handover.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

using testing::Ge;
using testing::Optional;

/// A client that looks up an unused nonce at the producers of the genesis.
class LookupClient final : public TransportHandler {
 public:
  static constexpr NodeId id{NodeRole::client, 1000};

  static LookupClient& start(SimulatedCluster& cluster) {
    SimulatedHost& host = cluster.get_simulator().add_host(id);
    host.start([&cluster](Runtime& runtime) { return std::make_unique<LookupClient>(runtime, cluster); });
    cluster.run_for(500ms);
    return host.get_node<LookupClient>();
  }

  LookupClient(const Runtime& runtime, SimulatedCluster& cluster) : transport_(runtime.transport), cluster_(cluster) {
    for (const uint32_t index : cluster.get_chain().leader_candidates) transport_.connect(make_producer_id(index));
  }

  /// Returns the height that `producer` serves as current, or nothing if it refuses.
  std::optional<Height> read_height(const ClusterMember& producer) {
    answer_.reset();
    transport_.send(producer.get_id(), Channel::client,
                    encode_shared(ClientRequest(QueryRequest{0, LookupQuery{{0, Nonce{1} << 20}}})));
    cluster_.wait_until("the look-up has an answer", [this] { return answer_.has_value(); });
    if (const auto* lookup = std::get_if<LookupAnswer>(&answer_.value())) return lookup->finalized_height;
    EXPECT_EQ(std::get<QueryError>(answer_.value()).code, ErrorCode("not_ready"));
    return std::nullopt;
  }

  void on_connected(NodeId) override {}
  void on_disconnected(NodeId) override {}
  Status on_message(NodeId, Channel, ByteSpan message) override {
    answer_ = std::get<QueryResponse>(decode<ClientResponse>(message).value()).answer;
    return {};
  }

 private:
  Transport& transport_;
  SimulatedCluster& cluster_;
  std::optional<Answer> answer_;
};

class CurrentReadTest : public LoadedClusterTest {
 protected:
  explicit CurrentReadTest(uint32_t producer_count = 4)
      : LoadedClusterTest({.chain = {.producer_count = producer_count, .governance_key_count = 1},
                           .links = {.latency = {10ms, 10ms}}}) {}

  /// Cuts `side` off from all other members except `reachable_hosts`, but not from clients.
  void partition_members(const HostList& side, const HostList& reachable_hosts = {}) {
    HostList others;
    for (ClusterMember& member : cluster.get_members()) {
      if (std::ranges::count(side, &member.host) + std::ranges::count(reachable_hosts, &member.host) == 0)
        others.push_back(&member.host);
    }
    cluster.get_network().partition(side, others);
  }

  /// Runs `callback` when the leader sends a certificate that finalizes a new block. Returns that block's height.
  Height run_at_finality(Callback callback) {
    const ClusterMember& leader = cluster.get_leader();
    Height height = UINT64_MAX;
    const auto finalizes_block = [&](const SentMessage& message) {
      if (&message.sender != &leader.host || message.channel != Channel::consensus) return false;
      const auto certificate = decode_alternative<ConsensusMessage, QuorumCertificate>(*message.bytes);
      if (!certificate || get_commit_tip(certificate->vote).height <= cluster.get_finalized_height()) return false;
      height = get_commit_tip(certificate->vote).height;
      return true;
    };
    cluster.schedule_after_message(finalizes_block, std::move(callback));
    cluster.wait_until("the block is final",
                       [&] { return leader.get_header_store()->get_last_header().height >= height; });
    return height;
  }

  Height partition_at_finality(const HostList& side) {
    return run_at_finality([&] { partition_members(side); });
  }

  /// Finalizes a block at the leader and the validators. No other holder verifies its certificate for a minute, but all
  /// have released every earlier block, and answer probes. Returns the block's height.
  Height finalize_without_followers() {
    const HostList followers{&get_successor(1).host, &get_successor(2).host, &get_successor(3).host};
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::validator) cluster.get_network().partition({&member.host}, followers);
    }
    cluster.finish();
    cluster.run_for(300ms);
    cluster.get_workload().submit_transfer(1, 2, 1);
    const Height height = run_at_finality([&] {
      for (SimulatedHost* host : followers) host->settings.job_duration = {60s, 60s};
    });
    cluster.wait_until(
        "a validator has the block's certificate",
        [&] { return get_validator(0).get_number("last_header_height") >= height; }, 1s);
    return height;
  }

  /// Cuts `side` off once the leader has released a block whose certificate `lagging_producer` has not verified.
  /// Returns the released height.
  Height partition_after_release(const HostList& side, const ClusterMember& lagging_producer) {
    const ClusterMember& leader = cluster.get_leader();
    const DurationRange job_duration = std::exchange(lagging_producer.host.settings.job_duration, {500ms, 500ms});
    cluster.wait_until("the leader is ahead", [&] {
      return leader.get_number("finalized_height") > lagging_producer.get_header_store()->get_last_header().height;
    });
    partition_members(side);
    lagging_producer.host.settings.job_duration = job_duration;
    return leader.get_number("finalized_height");
  }

  void expect_no_read_below(const ClusterMember& producer, Height height) {
    ASSERT_LT(producer.get_number("finalized_height"), height);
    EXPECT_GE(client.read_height(producer).value_or(height), height);
  }

  void expect_current_read(const ClusterMember& producer) {
    const Height height = cluster.get_leader().get_number("finalized_height");
    EXPECT_THAT(client.read_height(producer), Optional(Ge(height)));
  }

  LookupClient& client = LookupClient::start(cluster);
};

TEST_F(CurrentReadTest, HalfOfTheHoldersServeNoStaleState) {
  const ClusterMember& producer = get_successor(2);
  expect_no_read_below(producer, partition_after_release({&producer.host, &get_successor(3).host}, producer));
  cluster.get_network().heal();
  cluster.finish();
  expect_current_read(producer);
}

TEST_F(CurrentReadTest, MajorityServesNoStateBelowTheReceiptsOfAnIsolatedLeader) {
  const ClusterMember& producer = get_successor(2);
  const Height height = partition_after_release({&cluster.get_leader().host}, producer);
  ASSERT_LT(producer.get_number("finalized_height"), height);
  EXPECT_THAT(client.read_height(producer), Optional(Ge(height)));
}

TEST_F(CurrentReadTest, ReadsAwaitSlowSyncsOfFinalityCertificates) {
  for (const View offset : {0, 1, 2, 3}) get_successor(offset).host.settings.sync_duration = {3s, 3s};
  cluster.run_for(20s);
  for (View offset = 0; offset < 12; ++offset) {
    const ClusterMember& producer = get_successor(offset);
    const Height height = producer.get_header_store()->get_last_header().height;
    EXPECT_THAT(client.read_height(producer), Optional(Ge(height)));
    cluster.run_for(700ms);
  }
}

TEST_F(CurrentReadTest, ReadMeetsTheQueryTimeoutDespiteVerySlowSyncs) {
  for (const View offset : {0, 1, 2, 3}) get_successor(offset).host.settings.sync_duration = {12s, 12s};
  const ClusterMember& producer = cluster.get_leader();
  cluster.wait_until("a final block awaits its sync", [&] {
    return producer.get_header_store()->get_last_header().height > producer.get_number("finalized_height");
  });
  cluster.run_for(100ms);
  const Height height = producer.get_header_store()->get_last_header().height;
  const TimePoint start_time = cluster.get_simulator().get_time();
  EXPECT_THAT(client.read_height(producer), Optional(Ge(height)));
  expect_known_failure("a read waits for syncs that outlast a client's query timeout",
                       [&] { EXPECT_LT(cluster.get_simulator().get_time() - start_time, 10s); });
}

TEST_F(CurrentReadTest, ReadCoversABlockThatOnlyValidatorsAndALyingLeaderKnowToBeFinal) {
  const ClusterMember& liar = install_faulty_leader("understate-heights");
  const Height height = finalize_without_followers();
  ASSERT_EQ(&cluster.get_leader(), &liar);
  const Height read_height = client.read_height(get_successor(2)).value_or(height);
  for (const View offset : {1, 2, 3}) {
    ASSERT_LT(get_successor(offset).get_header_store()->get_last_header().height, height);
  }
  EXPECT_GE(read_height, get_validator(0).get_number("finalized_height"));
  // The leader sends further confirmations, but only its own covers the block.
  cluster.run_for(3s);
  EXPECT_EQ(get_validator(0).get_number("finalized_height"), height - 1);
}

TEST_F(CurrentReadTest, ValidatorKeepsItsFinalizedHeightAcrossARestartWithoutHolders) {
  cluster.finish();
  ClusterMember& validator = get_validator(0);
  partition_members({&validator.host});
  cluster.run_for(1s);
  const Height height = validator.get_number("finalized_height");
  ASSERT_GT(height, 0);
  validator.host.restart();
  cluster.run_for(1s);
  EXPECT_EQ(validator.get_number("finalized_height"), height);
}

TEST_F(CurrentReadTest, ClientReadsNoStateBelowTheHeightOfAValidatorDespiteALyingLeader) {
  const ClusterMember& liar = install_faulty_leader("understate-heights");
  const Height height = finalize_without_followers();
  ASSERT_EQ(&cluster.get_leader(), &liar);
  const Status status =
      read_with_client(cluster.get_simulator(), cluster.get_chain(), get_successor(2).get_id(), height);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr(fmt::format("but height {} is final", height)));
}

TEST_F(CurrentReadTest, ReadWithoutAHeightCoversACertificateThatALyingLeaderHandsOut) {
  const ClusterMember& liar = install_faulty_leader("understate-heights");
  const Height height = finalize_without_followers();
  ASSERT_EQ(&cluster.get_leader(), &liar);
  const Height read_height = client.read_height(get_successor(2)).value_or(height);
  expect_known_failure("honest holders cannot tell a withheld certificate from a halt",
                       [&] { EXPECT_GE(read_height, height); });
}

TEST_F(CurrentReadTest, ReadCoversABlockThatOnlyValidatorsAndAnHonestLeaderKnowToBeFinal) {
  const Height height = finalize_without_followers();
  expect_no_read_below(get_successor(2), height);
}

TEST_F(CurrentReadTest, HalfOfTheHoldersReleaseNoBlockThatOnlyTheyKnowToBeFinal) {
  const ClusterMember& leader = cluster.get_leader();
  const Height height = partition_at_finality({&get_successor(2).host, &get_successor(3).host});
  cluster.run_for(5s);
  EXPECT_LT(leader.get_number("finalized_height"), height);
  cluster.get_network().heal();
  cluster.finish();
}

TEST_F(CurrentReadTest, IsolatedLeaderReleasesNoBlockThatOnlyItKnowsToBeFinal) {
  const ClusterMember& leader = cluster.get_leader();
  const Height height = partition_at_finality({&leader.host});
  cluster.run_for(5s);
  EXPECT_LT(leader.get_number("finalized_height"), height);
}

TEST_F(CurrentReadTest, ProducerReleasesNoBlockWithoutAQuorumOfGrants) {
  const ClusterMember& producer = get_successor(1);
  cluster.get_network().partition_one_way({&get_successor(2).host, &get_successor(3).host}, {&producer.host});
  cluster.run_for(500ms);
  const Height height = producer.get_number("finalized_height");
  cluster.wait_until("the producer stores later final headers",
                     [&] { return producer.get_header_store()->get_last_header().height > height + 10; });
  EXPECT_EQ(producer.get_number("finalized_height"), height);
  cluster.get_network().heal();
  cluster.finish();
}

TEST_F(CurrentReadTest, LiarDoesNotConfirmALaggingProducer) {
  get_successor(3).restart("understate-heights");
  cluster.wait_until_ready();
  const ClusterMember& producer = get_successor(2);
  // Delays the jobs that verify and store final headers. Probes are still sent and answered.
  producer.host.settings.job_duration = {5s, 5s};
  cluster.run_for(300ms);
  expect_no_read_below(producer, cluster.get_leader().get_number("finalized_height"));
  expect_current_read(cluster.get_leader());
}

TEST_F(CurrentReadTest, LaggingHoldersOfAnEndedEpochDoNotConfirmEachOther) {
  const ClusterMember& liar = install_faulty_leader("understate-heights");
  cluster.wait_until_ready();
  const std::array slow_producers{&get_successor(2), &get_successor(3)};
  // They grant nothing to the third honest holder, so only their attestations tell them of the change.
  cluster.get_network().partition({&slow_producers[0]->host, &slow_producers[1]->host}, {&get_successor(1).host});
  cluster.run_for(1s);
  MembershipDelta delta;
  for (const uint32_t index : {4U, 5U}) delta.producers.push_back({index, cluster.get_plan().create_producer(index)});
  cluster.change_membership(delta);
  // The new holders must get the hand-over from the liar, and not wait for it at a slow producer.
  for (ClusterMember* producer : slow_producers) {
    for (const ProducerUpdate& update : delta.producers) {
      cluster.get_network().partition({&producer->host}, {&cluster.get_member(make_producer_id(update.index)).host});
    }
  }
  ASSERT_TRUE(run_until_early_handover(cluster, liar));
  for (ClusterMember* producer : slow_producers) producer->host.settings.job_duration = {60s, 60s};
  const ClusterMember& new_holder = cluster.get_member(make_producer_id(4));
  const Height height = cluster.get_finalized_height();
  cluster.wait_until("a new holder finalizes a block",
                     [&] { return new_holder.get_number("finalized_height") > height; });
  for (const ClusterMember* producer : slow_producers) {
    ASSERT_EQ(producer->get_number("epoch"), 0);
    expect_no_read_below(*producer, new_holder.get_number("finalized_height"));
  }
}

TEST_F(CurrentReadTest, ReadsContinueInAHaltWithOneProducerDown) {
  get_successor(3).host.crash();
  cluster.run_for(2s);
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::validator) member.host.pause();
  }
  expect_finality_halt(3s);
  for (const ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role != NodeRole::producer || !member.host.is_running()) continue;
    EXPECT_THAT(client.read_height(member), Optional(cluster.get_finalized_height()));
  }
}

class SixteenHolderReadTest : public CurrentReadTest {
 protected:
  SixteenHolderReadTest() : CurrentReadTest(16) {}
};

TEST_F(SixteenHolderReadTest, ReadsAndReceiptsContinueWithoutFiveHolders) {
  for (View offset = 1; offset <= 5; ++offset) get_successor(offset).host.crash();
  wait_for_progress();
  expect_current_read(get_successor(6));
}

TEST_F(CurrentReadTest, FiveHoldersWithThreeSignersTolerateOneLiar) {
  ClusterMember& liar = get_successor(1);
  const ClusterMember& producer = get_successor(2);
  apply_change({.producers = {{4, cluster.get_plan().create_producer(4)}}});
  liar.restart("understate-heights");
  cluster.wait_until_ready();
  while (&cluster.get_leader() == &liar || &cluster.get_leader() == &producer ||
         cluster.get_leader().get_id().index == 4) {
    const View view = cluster.get_view();
    cluster.get_leader().host.restart();
    cluster.wait_until("another producer leads", [&] { return cluster.get_view() > view; });
    cluster.wait_until_ready();
  }
  cluster.finish();
  cluster.run_for(500ms);
  partition_members({&producer.host, &cluster.get_member(make_producer_id(4)).host}, {&liar.host});
  const Height height = cluster.get_finalized_height() + 1;
  cluster.start_load();
  cluster.wait_until("the leader releases a block",
                     [&] { return cluster.get_leader().get_number("finalized_height") >= height; });
  const Height read_height = client.read_height(producer).value_or(height);
  EXPECT_GE(read_height, height);
}

class EightHolderReadTest : public CurrentReadTest {
 protected:
  EightHolderReadTest() : CurrentReadTest(8) {}
};

TEST_F(EightHolderReadTest, TwoLiarsDoNotConfirmAProducerThatMissedAHandover) {
  cluster.finish();
  const auto get_holder = [&](uint32_t index) -> auto& { return cluster.get_member(make_producer_id(index)); };
  ASSERT_LT(cluster.get_leader().get_id().index, 3);
  // Each liar has one process on each side of the partition.
  const HostList liars{&get_holder(3).host, &get_holder(4).host};
  const HostList minority{&get_holder(5).host, &get_holder(6).host, &get_holder(7).host};
  cluster.get_network().partition({&cluster.add_twin(get_holder(3)).host, &cluster.add_twin(get_holder(4)).host},
                                  minority);
  partition_members(liars, minority);
  cluster.run_for(8s);

  bool is_partitioned = false;
  cluster.schedule_after_message(
      [](const SentMessage& message) {
        return message.channel == Channel::bulk && has_alternative_tag<BulkMessage, LaneBatch>(*message.bytes);
      },
      [&] {
        partition_members(minority, liars);
        is_partitioned = true;
      });
  // The change must enter the lane of a producer in the majority.
  for (SimulatedHost* host : cluster.get_simulator().get_hosts()) {
    if (host->get_id().role != NodeRole::client || host->get_id() == LookupClient::id) continue;
    for (const HostList& side : {minority, liars}) cluster.get_network().partition({host}, side);
  }
  const Submission& change = cluster.change_membership({.producers = {{.index = 7}}});
  cluster.run_for(20s);
  ASSERT_TRUE(is_partitioned);
  ASSERT_EQ(get_holder(5).get_number("epoch"), 0);
  const Height height = get_holder(0).get_number("finalized_height");
  EXPECT_GE(client.read_height(get_holder(5)).value_or(height), height);
  // The five holders on the other side satisfy the custody policy, but are too few to end the epoch.
  EXPECT_GT(get_holder(0).get_number("available_height"), height);
  EXPECT_FALSE(change.record);
}

}  // namespace
}  // namespace proofledger
