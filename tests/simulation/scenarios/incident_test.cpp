// Failures that other ledgers have had; docs/reference/promises.md lists them.

#include "prover/messages.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

constexpr uint64_t tail_size_max = 400;

/// Proves 100 transfers a second, half of the load.
class LongTailTest : public LoadedClusterTest {
 protected:
  LongTailTest() : LoadedClusterTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options{
        .settings = {.producer = {.unproven_transfers_max = tail_size_max, .queue_delay_max = 10min, .segment_size = 4},
                     .prover = {.thread_count = 1}}};
    options.chain.proof_profile.transfer_cpu_us = 40'000;
    options.client_count = 10;
    return options;
  }
};

TEST_F(LongTailTest, UnprovableBlockInMidTailIsRebuiltAndEachTransferPaysOnce) {
  ClusterMember& forger = get_successor();
  forger.restart("forge-transaction");
  const ClusterMember& leader = cluster.get_leader();
  // Slow rounds keep the blocks below the unprovable one unfinalized.
  cluster.get_network().set_delay_rule([](const SentMessage& message) -> Duration {
    return message.sender.get_id().role == NodeRole::validator ? 100ms : 0ms;
  });
  cluster.wait_until("the leader drops blocks", [&] { return leader.get_number("dropped_blocks_total") > 0; });
  EXPECT_GT(leader.get_number("dropped_blocks_total"), 1);
  EXPECT_GT(leader.get_number("executed_height"), leader.get_number("finalized_height"));
  cluster.finish();
}

// The isolated leader's tail gets no custody, so the others' chain replaces all of it.
TEST_F(LongTailTest, FullTailIsRolledBackAcrossPowerLosses) {
  constexpr uint64_t crash_count = 4;
  for (uint64_t operation_count = 0; operation_count <= crash_count; ++operation_count) {
    cluster.stop_load();
    cluster.finish();
    ClusterMember& leader = cluster.get_leader();
    HostList peers = cluster.get_simulator().get_hosts();
    std::erase_if(peers, [](const SimulatedHost* host) { return host->get_id().role == NodeRole::client; });
    std::vector<ClusterMember*> others{&get_successor(1), &get_successor(2), &get_successor(3)};
    for (ClusterMember* other : others) other->host.crash();
    // The leader must see its links close. If they fall silent instead, it refuses the load.
    cluster.run_for(10ms);
    cluster.get_network().partition({&leader.host}, peers);
    cluster.start_load({.transactions_per_second = 1500});
    cluster.wait_until(
        "the tail is full", [&] { return leader.get_number("unfinalized_transfers") >= tail_size_max; }, 3s);
    cluster.stop_load();
    for (ClusterMember* other : others) other->restart();
    wait_for_progress(60s);

    const uint64_t dropped_count = leader.get_number("dropped_blocks_total");
    cluster.get_network().heal();
    ASSERT_TRUE(cluster.get_simulator().run_until(
        [&] { return leader.get_number("dropped_blocks_total") > dropped_count; }, 30s));
    // A restart discards the rolled-back state, so the last leader continues with it.
    if (operation_count == crash_count) break;
    leader.host.get_file_system().arm_crash(operation_count);
    cluster.wait_until("the former leader crashes", [&] { return !leader.host.is_running(); });
    leader.host.lose_power();
    leader.restart();
  }
  cluster.finish();
}

/// A burst is proven in several leases, each of several segments, and merged by lessees and by the leader.
class ProvingJobTest : public testing::Test {
 protected:
  ProvingJobTest() { cluster.wait_until_ready(); }

  void submit_burst() {
    for (AccountId sender = 0; sender < 8; ++sender) cluster.get_workload().submit_transfer(sender, 9, 1);
  }

  void wait_for_receipts() {
    cluster.wait_until("the burst is final", [&] { return cluster.get_workload().count_unresolved() == 0; }, 15s);
  }

  /// Crashes one end of a burst's proving message with `message_index`. Returns false if there are fewer messages.
  bool crash_at_proving_message(size_t message_index, bool crashes_sender) {
    struct Trigger {
      size_t message_count = 0;
      std::optional<NodeId> target;
      bool has_expired = false;
    };
    const auto trigger = std::make_shared<Trigger>();
    cluster.schedule_after_message(
        [=](const SentMessage& message) {
          if (trigger->has_expired) return true;
          if (message.channel != Channel::proving || trigger->message_count++ < message_index) return false;
          trigger->target = (crashes_sender ? message.sender : message.receiver).get_id();
          return true;
        },
        [this, trigger] {
          if (trigger->target) cluster.get_member(*trigger->target).host.crash();
        });
    const View view = cluster.get_view();
    const NodeId leader = cluster.get_leader().get_id();
    submit_burst();
    wait_for_receipts();
    // A new leader would also prove a stranded job.
    if (trigger->target != leader) {
      EXPECT_EQ(cluster.get_view(), view) << "message_index " << message_index;
    }
    trigger->has_expired = true;
    if (trigger->target) cluster.get_member(*trigger->target).start_if_stopped();
    cluster.wait_until_ready();
    return trigger->target.has_value();
  }

  SimulatedCluster cluster{{.settings = {.producer = {.segment_size = 1}, .prover = {.thread_count = 2}}}};
};

TEST_F(ProvingJobTest, CrashAtEveryJobTransitionStrandsNoJob) {
  for (const bool crashes_sender : {true, false}) {
    size_t message_index = 0;
    while (crash_at_proving_message(message_index, crashes_sender)) ++message_index;
    EXPECT_GT(message_index, 30);
  }
  cluster.finish();
}

TEST_F(ProvingJobTest, PausedProverResumesAfterItsJobsWereReassigned) {
  const View view = cluster.get_view();
  NodeId prover;
  cluster.schedule_after_message(
      [&](const SentMessage& message) {
        prover = message.receiver.get_id();
        return prover.role == NodeRole::prover && has_alternative_tag<ProverRequest, JobRequest>(*message.bytes);
      },
      [&] { cluster.get_member(prover).host.pause(); });
  submit_burst();
  wait_for_receipts();

  bool has_sent_late_result = false;
  cluster.schedule_after_message([&](const SentMessage& message) { return message.sender.get_id() == prover; },
                                 [&] { has_sent_late_result = true; });
  cluster.get_member(prover).host.resume();
  cluster.wait_until("the prover answers", [&] { return has_sent_late_result; });
  submit_burst();
  cluster.finish();
  EXPECT_EQ(cluster.get_view(), view);
}

class IncidentTest : public LoadedClusterTest {
 protected:
  void run_until_vote(const ClusterMember& validator) {
    bool has_voted = false;
    cluster.schedule_after_message(
        [&](const SentMessage& message) {
          return &message.sender == &validator.host && is_consensus_message<VoteBatch>(message);
        },
        [&] { has_voted = true; });
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return has_voted; }, 10s));
  }

  /// Returns while the votes that commit a new block are in transit. The cluster must be idle.
  void lock_block_without_certificate() {
    const uint64_t final_height = cluster.get_finalized_height();
    cluster.get_network().set_delay_rule([&](const SentMessage& message) -> Duration {
      const NodeId sender = message.sender.get_id();
      const bool is_vote = sender.role == NodeRole::validator && is_consensus_message<VoteBatch>(message);
      return is_vote && get_validator(sender.index).get_number("last_vote_height") > final_height ? 300ms : 0ms;
    });
    cluster.get_workload().submit_transfer(1, 2, 1);
    for (uint32_t index = 0; index < 4; ++index) {
      cluster.wait_until("the validator is locked",
                         [&] { return get_validator(index).get_number("last_vote_height") > final_height; });
    }
    cluster.get_network().set_delay_rule({});
    ASSERT_EQ(cluster.get_finalized_height(), final_height);
  }
};

TEST_F(IncidentTest, FetchFailsOverWhenAllSignersButOneAreSilent) {
  ClusterMember& fetcher = get_successor(3);
  get_successor(2).restart("refuse-to-serve");
  cluster.wait_until_ready();
  const ClusterMember& leader = install_faulty_leader("refuse-to-serve");
  // Without the fetcher, custody needs the former leader.
  cluster.wait_until_ready();
  const Height height = cluster.get_finalized_height();
  fetcher.host.crash();
  cluster.run_for(2s);
  ASSERT_GT(cluster.get_finalized_height(), height + 10);
  fetcher.restart();
  cluster.wait_until_ready();
  EXPECT_GT(fetcher.get_number("block_requests_total"), 10);
  EXPECT_EQ(&cluster.get_leader(), &leader);
  cluster.finish();
}

TEST_F(IncidentTest, TwinLeadersSplitTheVotersAndFinalityResumes) {
  ClusterMember& original = get_successor();
  ClusterMember& twin = cluster.add_twin(original);
  // Producer and validator indexes have the same parity on each side.
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id() == original.get_id()) continue;
    SimulatedHost& hidden = member.get_id().index % 2 == 0 ? twin.host : original.host;
    cluster.get_network().partition({&member.host}, {&hidden});
    cluster.get_network().break_link(member.host, hidden);
  }
  std::set<const SimulatedHost*> join_senders;
  for (const SimulatedHost* host : {&original.host, &twin.host}) {
    cluster.schedule_after_message(
        [host](const SentMessage& message) {
          return &message.sender == host && is_consensus_message<JoinRequest>(message);
        },
        [&join_senders, host] { join_senders.insert(host); });
  }
  cluster.run_for(2s);
  cluster.get_leader().restart();
  cluster.wait_until("both twins request Joins", [&] { return join_senders.size() == 2; });
  wait_for_progress(30s);
  twin.host.crash();
  cluster.get_network().heal();
  cluster.finish();
}

TEST_F(IncidentTest, OldDiskRestoredMidRoundSignsNothingTwice) {
  ClusterMember& validator = get_validator(0);
  for (int count = 0; count < 5; ++count) {
    const DiskBackup backup = validator.back_up_disk();
    cluster.run_for(300ms);
    run_until_vote(validator);
    validator.restore_disk(backup);
    validator.restart();
    cluster.wait_until_ready();
  }
  cluster.finish();
}

TEST_F(IncidentTest, OldDiskRestoredDuringHaltSignsNothingTwice) {
  ClusterMember& validator = get_validator(0);
  const DiskBackup backup = validator.back_up_disk();
  cluster.run_for(1s);
  // The last votes of validators 0 and 1 get no certificate, so their ballots stay open.
  cluster.get_network().isolate({&get_validator(2).host, &get_validator(3).host});
  run_until_vote(validator);
  validator.restore_disk(backup);
  validator.restart();
  expect_finality_halt();
  EXPECT_EQ(validator.get_number("votes_total"), 0);
  cluster.get_network().heal();
  wait_for_progress(30s);
  cluster.finish();
}

TEST_F(IncidentTest, PowerLossOfEveryValidatorDirectlyAfterItsVoteKeepsTheVote) {
  for (uint32_t index = 0; index < 4; ++index) {
    ClusterMember& validator = get_validator(index);
    run_until_vote(validator);
    const uint64_t vote_height = validator.get_number("last_vote_height");
    validator.host.lose_power(PowerLossMode::drop_all);
    validator.restart();
    EXPECT_EQ(validator.get_number("last_vote_height"), vote_height);
    cluster.wait_until_ready();
  }
  cluster.finish();
}

// No round gets a quorum before the locked blocks have custody again, so the holders must attest without one.
TEST_F(IncidentTest, RestartedHoldersCommitLockedBlocksThatHaveNoCertificate) {
  cluster.stop_load();
  cluster.finish();
  lock_block_without_certificate();
  // The successor keeps the highest certificate, so its first Join succeeds.
  for (ClusterMember* holder : {&cluster.get_leader(), &get_successor(2), &get_successor(3)}) holder->restart();
  wait_for_progress();
  // The Join of view 2 may precede the challenges of the restarted holders.
  EXPECT_LE(cluster.get_view(), 3);
  cluster.finish();
}

TEST_F(IncidentTest, LockedBlockWithAFutureTimestampIsCommittedAfterTheClocksAreCorrected) {
  cluster.stop_load();
  cluster.finish();
  for (ClusterMember& member : cluster.get_members()) member.host.settings.wall_clock_offset = 30s;
  cluster.run_for(500ms);
  lock_block_without_certificate();
  for (ClusterMember& member : cluster.get_members()) {
    member.host.settings.wall_clock_offset = 0s;
    member.restart();
  }
  wait_for_progress(30s);
  cluster.finish();
}

/// The parameters are merged_child_cpu_us and open_proposal_count_max.
class LongLockedRangeTest : public testing::WithParamInterface<std::tuple<uint64_t, uint32_t>>,
                            public LoadedClusterTest {
 protected:
  LongLockedRangeTest() : LoadedClusterTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.settings.consensus.progress_timeout = 5s;
    std::tie(options.chain.proof_profile.merged_child_cpu_us, options.settings.consensus.open_proposal_count_max) =
        GetParam();
    return options;
  }
};

// Two extensions of unmerged proofs cannot reach the locked block, and the successor's merges start after its round 1.
TEST_P(LongLockedRangeTest, NextViewCommitsIt) {
  ClusterMember& leader = cluster.get_leader();
  ClusterMember& successor = get_successor();
  const View view = cluster.get_view();
  cluster.get_network().set_delay_rule([&](const SentMessage& message) -> Duration {
    return message.sender.get_id().role == NodeRole::validator && is_consensus_message<VoteBatch>(message) ? 2s : 0s;
  });
  cluster.wait_until("a quorum is locked far above the final block", [&] {
    return std::ranges::all_of(std::array{0U, 1U, 2U}, [&](uint32_t index) {
      return get_validator(index).get_number("last_vote_height") >
             leader.get_number("finalized_height") + 3 * extension_proof_count_max;
    });
  });
  leader.host.crash();
  for (uint32_t index = 0; index < 4; ++index) get_validator(index).restart();
  cluster.get_network().set_delay_rule([&](const SentMessage& message) -> Duration {
    return &message.receiver == &successor.host && message.channel == Channel::ordering ? 120ms : 0ms;
  });
  wait_for_progress(30s);
  EXPECT_EQ(cluster.get_view(), view + 1);
  cluster.get_network().set_delay_rule({});
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(MergeCosts, LongLockedRangeTest,
                         testing::Combine(testing::Values(200, 25'000), testing::Values(1, 2)));

// The successor's Join reaches the validators before any certificate that is as high as their locks reaches it.
TEST_F(IncidentTest, LaggingLeaderCannotStartBelowTheValidatorsLocks) {
  ClusterMember& leader = cluster.get_leader();
  ClusterMember& successor = get_successor();
  SimulatedNetwork& network = cluster.get_network();
  network.partition_one_way({&leader.host}, {&successor.host});
  network.set_delay_rule([&](const SentMessage& message) {
    const bool is_sync = is_consensus_message<SyncRequest>(message) && &message.sender == &successor.host;
    return is_sync ? 450ms : 0ms;
  });
  cluster.run_for(400ms);
  ASSERT_LT(successor.get_number("certified_round") + pipeline_depth, get_validator(2).get_number("certified_round"));
  network.set_delay_rule(nullptr);
  leader.host.crash();
  wait_for_progress();
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
