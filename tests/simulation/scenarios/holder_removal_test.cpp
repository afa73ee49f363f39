// Removals of holders that would leave final blocks with too few copies.

#include "availability/messages.hpp"
#include "faults/forwarding_transport.hpp"
#include "simulation/copy_checks.hpp"
#include "simulation/scenarios/retention_fixture.hpp"

namespace proofledger {
namespace {

class ArchiveRemovalTest : public RetentionTest {
 protected:
  explicit ArchiveRemovalTest(const ClusterOptions& options = make_retention_options()) : RetentionTest(options) {
    for (uint32_t index = 0; index < first_archive_index; ++index) wait_until_pruned(get_holder(index), 1);
  }

  ClusterMember& get_holder(uint32_t index) { return cluster.get_member(make_producer_id(index)); }

  MembershipDelta make_replacement(uint32_t index, uint32_t failure_domain) {
    return {.producers = {{index, cluster.get_plan().create_producer(failure_domain, true)}}};
  }

  /// Replaces the first archive with one that is stopped, and so restores nothing.
  ClusterMember& install_stopped_archive() {
    cluster.change_membership(make_replacement(first_archive_index, 0));
    get_holder(first_archive_index).host.crash();
    cluster.wait_for_last_epoch();
    return get_holder(first_archive_index);
  }

  void expect_refusal(MembershipDelta delta) {
    const Epoch epoch = cluster.get_final_epoch();
    cluster.change_membership(std::move(delta));
    cluster.run_for(5s);
    wait_for_progress();
    EXPECT_EQ(cluster.get_final_epoch(), epoch);
  }

  const MembershipDelta removal{.producers = {{.index = first_archive_index}}};
};

/// A producer can prune for the first time after the holders have attested the removal.
TEST(HolderRemovalTest, ArchiveThatPruningNeedsIsNotRemovedBeforeTheFirstPruning) {
  for (const uint32_t archive_count : {3, 4, 5}) {
    SCOPED_TRACE(fmt::format("archive_count {}", archive_count));
    ClusterOptions options = make_retention_options();
    options.chain.archive_count = archive_count;
    options.settings.producer.retention_block_count = 10'000;
    SimulatedCluster cluster(options);
    cluster.wait_until_ready();
    cluster.start_load({.transactions_per_second = 10});
    cluster.run_for(2s);
    cluster.change_membership({.producers = {{.index = first_archive_index}}});
    const Height height = cluster.get_finalized_height();
    cluster.run_for(5s);
    // Three archives allow no pruning, and five have a spare one.
    EXPECT_EQ(cluster.get_final_epoch(), archive_count == 4 ? 0 : 1);
    EXPECT_GT(cluster.get_finalized_height(), height);
  }
}

TEST(HolderRemovalTest, StoppedArchiveIsReplacedBeforeTheFirstPruning) {
  ClusterOptions options = make_retention_options();
  options.chain.archive_count = options.settings.producer.retention_archive_count = 3;
  options.settings.producer.retention_block_count = 10'000;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 10});
  cluster.get_member(make_producer_id(first_archive_index)).host.crash();
  cluster.run_for(2s);
  cluster.change_membership({.producers = {{first_archive_index, cluster.get_plan().create_producer(0, true)}}});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_final_epoch(), 1);
}

TEST(HolderRemovalTest, HolderWithAStalledDiskIsNoCopyOfLaterBlocks) {
  SimulatedCluster cluster({.chain = {.governance_key_count = 1}});
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 10});
  cluster.run_for(2s);
  cluster.get_member(make_producer_id(2)).host.settings.sync_duration = {10min, 10min};
  cluster.run_for(3s);
  cluster.change_membership({.producers = {{3, cluster.get_plan().create_producer(3)}}});
  const Height height = cluster.get_finalized_height();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_final_epoch(), 0);
  EXPECT_GT(cluster.get_finalized_height(), height);
}

TEST(HolderRemovalTest, HolderWhoseDiskHasJustStalledIsNoCopy) {
  SimulatedCluster cluster({.chain = {.governance_key_count = 1}});
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 10});
  cluster.run_for(2s);
  cluster.get_member(make_producer_id(2)).host.settings.sync_duration = {10min, 10min};
  cluster.run_for(200ms);
  cluster.change_membership({.producers = {{3, cluster.get_plan().create_producer(3)}}});
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_final_epoch(), 0);
}

TEST(HolderRemovalTest, DiskStallDuringARemovalKeepsThreeCopiesAndFinality) {
  std::set<Epoch> final_epochs;
  for (const uint32_t removed_index : {0, 3}) {
    for (const Duration stall_delay : {-500ms, -200ms, 0ms, 20ms, 60ms, 400ms}) {
      SCOPED_TRACE(fmt::format("removed_index {}, stall_delay {} ms", removed_index, stall_delay / 1ms));
      SimulatedCluster cluster({.chain = {.governance_key_count = 1}});
      cluster.wait_until_ready();
      cluster.start_load({.transactions_per_second = 10});
      cluster.run_for(2s);
      const auto stall_disk = [&] {
        cluster.get_member(make_producer_id(2)).host.settings.sync_duration = {10min, 10min};
      };
      if (stall_delay < 0ms) {
        stall_disk();
        cluster.run_for(-stall_delay);
      }
      cluster.change_membership({.producers = {{removed_index, cluster.get_plan().create_producer(removed_index)}}});
      // The replacement is stopped, so it adds no copy.
      cluster.get_member(make_producer_id(removed_index)).host.crash();
      cluster.run_for(std::max<Duration>(stall_delay, 0ms));
      stall_disk();
      cluster.run_for(1s);
      const Height height = cluster.get_finalized_height();
      cluster.run_for(14s);
      final_epochs.insert(cluster.get_final_epoch());
      if (cluster.get_final_epoch() == 0) {
        EXPECT_GT(cluster.get_finalized_height(), height);
      } else {
        check_member_copies(cluster, cluster.get_finalized_height());
      }
    }
  }
  EXPECT_EQ(final_epochs, (std::set<Epoch>{0, 1}));
}

TEST_F(ArchiveRemovalTest, PrunedBlocksKeepFourCopies) {
  expect_refusal(removal);
  cancel_refused_removal(cluster);
  cluster.finish();
  EXPECT_EQ(cluster.get_final_epoch(), 0);
}

TEST_F(ArchiveRemovalTest, StoppedArchiveIsNotRemoved) {
  archive.host.crash();
  cluster.run_for(1s);
  expect_refusal(removal);
}

TEST_F(ArchiveRemovalTest, StoppedArchiveAndProducerCanBeReplaced) {
  archive.host.crash();
  producer.host.crash();
  cluster.run_for(1s);
  apply_change(make_replacement(first_archive_index, 0));
  apply_change({.producers = {{2, cluster.get_plan().create_producer(2)}}});
  expect_complete_history(cluster, get_holder(first_archive_index));
}

TEST_F(ArchiveRemovalTest, ReplacementKeepsFourFailureDomains) {
  expect_refusal(make_replacement(first_archive_index, 1));
}

TEST_F(ArchiveRemovalTest, ReplacementIsNotRemovedBeforeItHasRestored) {
  install_stopped_archive();
  expect_refusal(removal);
}

TEST_F(ArchiveRemovalTest, NextReplacementWaitsForTheRestoration) {
  ClusterMember& replacement = install_stopped_archive();
  expect_refusal(make_replacement(first_archive_index + 1, 1));
  replacement.restart();
  cluster.finish();
  EXPECT_EQ(cluster.get_final_epoch(), 2);
}

TEST_F(ArchiveRemovalTest, LeaderDropsARemovalFromAFaultyLane) {
  get_successor().restart("inject-change");
  cluster.wait_until_ready();
  const View view = cluster.get_view();
  expect_refusal(removal);
  EXPECT_EQ(cluster.get_view(), view);
}

TEST_F(ArchiveRemovalTest, RemovalThatAFaultyLeaderOrdersGetsNoCustody) {
  const ClusterMember& leader = install_faulty_leader("inject-change");
  cluster.wait_until_ready();
  expect_refusal(removal);
  EXPECT_NE(&cluster.get_leader(), &leader);
}

TEST_F(ArchiveRemovalTest, RemovalStaysRefusedThroughViewsWithoutAReleaseQuorum) {
  get_successor().allows_copy_loss = true;
  ClusterMember& leader = install_faulty_leader("");
  cluster.finish();
  cluster.run_for(2s);
  cluster.change_membership(removal);
  int refusal_count = 0;
  cluster.wait_until("a certificate orders the refused change", [&] {
    const bool lacks_custody = archive.get_number("certified_height") > archive.get_number("available_height");
    refusal_count = lacks_custody ? refusal_count + 1 : 0;
    return refusal_count == 10;
  });
  const std::array absent_holders{&leader, &get_holder(first_archive_index + 2), &get_holder(first_archive_index + 3)};
  for (const ClusterMember* holder : absent_holders) holder->host.crash();
  for (ClusterMember* holder : {&get_successor(), &archive, &get_holder(first_archive_index + 1)}) holder->restart();
  cluster.run_for(20s);
  for (ClusterMember* holder : absent_holders) holder->restart();
  wait_for_progress(120s);
  EXPECT_EQ(cluster.get_final_epoch(), 0);
}

TEST_F(ArchiveRemovalTest, RemovalStaysRefusedThroughManyViewsWithoutFinality) {
  ClusterMember& injector = get_successor();
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::prover) member.host.crash();
  }
  cluster.stop_load();
  cluster.run_for(1s);
  const Submission& submission = cluster.change_membership(removal);
  // The fault orders the change once in each process.
  for (int injection_index = 0; injection_index < 4; ++injection_index) {
    injector.restart("inject-change");
    cluster.run_for(10s);
    while (&cluster.get_leader() != &injector) {
      const View view = cluster.get_view();
      const ClusterMember& leader = cluster.get_leader();
      leader.host.pause();
      cluster.wait_until("the next view starts", [&] { return cluster.get_view() > view; });
      leader.host.resume();
    }
    cluster.run_for(3s);
  }
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  wait_for_progress(60s);
  EXPECT_EQ(cluster.get_final_epoch(), 0);
  EXPECT_FALSE(submission.record);
}

/// Reports the state of a holder whose first scrub has not ended.
class RestoringStateTransport final : public ForwardingTransport {
 public:
  explicit RestoringStateTransport(Transport& transport) : ForwardingTransport(transport) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel != Channel::ordering) return ForwardingTransport::send(peer, channel, std::move(message));
    if (auto status = decode_alternative<OrderingMessage, HolderStatus>(*message)) {
      status->history.state = std::min(status->history.state, HistoryState::restoring);
      message = encode_shared<OrderingMessage>(std::move(*status));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }
};

TEST_F(ArchiveRemovalTest, UnverifiedCopiesDoNotCount) {
  SimulatedHost& host = get_holder(first_archive_index + 1).host;
  host.settings.decorate_transport = [](Runtime& runtime) {
    return std::make_unique<RestoringStateTransport>(runtime.transport);
  };
  host.restart();
  cluster.wait_until_ready();
  expect_refusal(make_replacement(first_archive_index, 0));
}

/// Claims its old blocks only to the leaders of the current and the next view.
class CopyConcealer final : public ForwardingTransport {
 public:
  CopyConcealer(Transport& transport, const ChainContext& chain) : ForwardingTransport(transport), chain_(chain) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel != Channel::ordering) return ForwardingTransport::send(peer, channel, std::move(message));
    auto status = decode_alternative<OrderingMessage, HolderStatus>(*message);
    if (status && peer.index != chain_.get_leader(status->view) && peer.index != chain_.get_leader(status->view + 1)) {
      status->history.stored_ranges.clear();
      message = encode_shared<OrderingMessage>(std::move(*status));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

 private:
  const ChainContext& chain_;
};

TEST_F(ArchiveRemovalTest, DisagreementAboutCopiesDoesNotHaltTheChain) {
  SimulatedHost& host = get_holder(first_archive_index + 1).host;
  host.settings.decorate_transport = [this](Runtime& runtime) {
    return std::make_unique<CopyConcealer>(runtime.transport, cluster.get_chain());
  };
  host.restart();
  cluster.wait_until_ready();
  apply_change(make_replacement(first_archive_index, 0));
}

TEST_F(ArchiveRemovalTest, ChangeThatArchivesRefuseIsSuspended) {
  // The four leaders and the concealer are then too few signers.
  CustodyPolicy policy = cluster.get_chain().membership.custody_policy;
  policy.signer_count_min = 6;
  apply_change({.custody_policy = policy});
  SimulatedHost& host = get_holder(first_archive_index + 1).host;
  host.settings.decorate_transport = [this](Runtime& runtime) {
    return std::make_unique<CopyConcealer>(runtime.transport, cluster.get_plan().get_chain(1));
  };
  host.restart();
  cluster.wait_until_ready();
  const View view = cluster.get_view();
  cluster.change_membership(make_replacement(first_archive_index, 0));
  cluster.wait_until("the change stalls a view", [&] { return cluster.get_view() > view; });
  wait_for_progress(20s);
  EXPECT_EQ(cluster.get_final_epoch(), 1);
}

/// Claims no block.
class CopyDenier final : public ForwardingTransport {
 public:
  explicit CopyDenier(Transport& transport) : ForwardingTransport(transport) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel != Channel::ordering) return ForwardingTransport::send(peer, channel, std::move(message));
    if (auto status = decode_alternative<OrderingMessage, HolderStatus>(*message)) {
      status->history.stored_ranges.clear();
      message = encode_shared<OrderingMessage>(std::move(*status));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }
};

class HiddenCopiesTest : public ArchiveRemovalTest {
 protected:
  HiddenCopiesTest() {
    SimulatedHost& host = get_holder(first_archive_index + 1).host;
    host.settings.decorate_transport = [](Runtime& runtime) { return std::make_unique<CopyDenier>(runtime.transport); };
    host.restart();
    cluster.wait_until_ready();
  }
};

TEST_F(HiddenCopiesTest, DoNotCountForAnotherRemoval) {
  expect_refusal(make_replacement(first_archive_index, 0));
}

TEST_F(HiddenCopiesTest, BlockNoRemovalOnceTheirHolderIsReplaced) {
  apply_change(make_replacement(first_archive_index + 1, 1));
  expect_complete_history(cluster, get_holder(first_archive_index + 1));
  apply_change(make_replacement(first_archive_index, 0));
}

ClusterOptions make_options(uint32_t archive_count, bool allows_copy_loss) {
  ClusterOptions options = make_retention_options();
  options.chain.archive_count = options.settings.producer.retention_archive_count = archive_count;
  options.settings.producer.allows_copy_loss = allows_copy_loss;
  return options;
}

class ThreeArchiveRemovalTest : public ArchiveRemovalTest {
 protected:
  ThreeArchiveRemovalTest() : ArchiveRemovalTest(make_options(3, false)) {}
};

TEST_F(ThreeArchiveRemovalTest, NewArchiveIsNotOneOfTheLastThreeCopies) {
  expect_refusal(make_replacement(first_archive_index, 0));
}

class ForcedArchiveRemovalTest : public ArchiveRemovalTest {
 protected:
  ForcedArchiveRemovalTest() : ArchiveRemovalTest(make_options(4, true)) {}
};

TEST_F(ForcedArchiveRemovalTest, SettingAllowsTheLossOfCopies) {
  apply_change(removal);
}

}  // namespace
}  // namespace proofledger
