#include "availability/messages.hpp"
#include "simulation/recovery_operator.hpp"
#include "simulation/scenarios/failed_views.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

constexpr auto is_block_file = [](const auto& file) { return file.first.native().starts_with("/data/blocks/"); };

class BlockTimeTest : public LoadedClusterTest, public testing::WithParamInterface<int> {
 protected:
  static Duration get_offset() { return GetParam() * 24h; }

  uint64_t get_timestamp_ms(Height height) const {
    return cluster.get_checker().get_ledger().get_header(height).timestamp_ms;
  }

  /// Requires that for 10 s no block is final with a timestamp further from the true time, and that the last is right.
  void expect_timestamps_within(Duration error_max) {
    Height height = cluster.get_finalized_height();
    int64_t error_ms = INT64_MAX;
    for (int step = 0; step < 100; ++step) {
      cluster.run_for(100ms);
      const int64_t elapsed_ms = (cluster.get_simulator().get_time() - start_time) / 1ms;
      while (height < cluster.get_finalized_height()) {
        error_ms = std::abs(static_cast<int64_t>(get_timestamp_ms(++height) - start_ms) - elapsed_ms);
        ASSERT_LE(error_ms, error_max / 1ms) << "height " << height;
      }
    }
    EXPECT_LE(error_ms, 2000);
  }

  const TimePoint start_time = cluster.get_simulator().get_time();
  const uint64_t start_ms = get_timestamp_ms(cluster.get_finalized_height());
};

TEST_P(BlockTimeTest, LeaderWithAWrongClockKeepsLeadingAndStampsTheTrueTime) {
  const View view = cluster.get_view();
  cluster.get_leader().host.settings.wall_clock_offset = get_offset();
  expect_timestamps_within(2s);
  EXPECT_EQ(cluster.get_view(), view);
  EXPECT_EQ(start_ms % 2, 0);
  EXPECT_EQ(get_timestamp_ms(cluster.get_finalized_height()) % 2, 1) << "the timestamp must record the clock dispute";
  cluster.finish();
}

TEST_P(BlockTimeTest, LeaderThatForgesTimestampsIsReplaced) {
  ClusterMember& forger = install_faulty_leader("forge-timestamps");
  wait_for_progress();
  forger.host.settings.wall_clock_offset = get_offset();
  expect_timestamps_within(5s);
  EXPECT_NE(&cluster.get_leader(), &forger);
  cluster.finish();
}

TEST_P(BlockTimeTest, FinalityContinuesWhenAllClocksDiffer) {
  for (ClusterMember& member : cluster.get_members()) {
    member.host.settings.wall_clock_offset = (member.get_id().index + 1) * get_offset();
  }
  wait_for_progress(2s);
  cluster.get_leader().restart();
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(OffsetDays, BlockTimeTest, testing::Values(365, -6));

using OutageTimeTest = BlockTimeTest;

// All nodes stop for a day. The leader of a following view claims that no time has passed.
TEST_P(OutageTimeTest, LeaderCannotBackdateItsFirstBlocks) {
  ClusterMember& forger = get_successor(GetParam());
  const uint64_t restart_ms = forger.host.get_runtime().scheduler.get_wall_time_ms();
  for (ClusterMember& member : cluster.get_members()) {
    if (&member != &forger) member.host.settings.wall_clock_offset = 24h;
    member.restart(&member == &forger ? "forge-timestamps" : "");
  }
  Height height = cluster.get_finalized_height();
  cluster.run_for(10s);
  wait_for_progress();
  constexpr uint64_t day_ms = 86'400'000;
  while (height < cluster.get_finalized_height()) {
    const uint64_t timestamp_ms = get_timestamp_ms(++height);
    ASSERT_TRUE(timestamp_ms <= restart_ms || timestamp_ms >= start_ms + day_ms - 5000) << "height " << height;
  }
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(ViewOffsets, OutageTimeTest, testing::Values(0, 1, 2));

class ForgedTimeTest : public LoadedClusterTest {
 protected:
  /// Sets the clocks, and lets the forger order blocks that get no custody.
  void forge_blocks(Duration forged_offset, Duration true_offset) {
    wait_for_progress();
    for (ClusterMember& member : cluster.get_members()) {
      member.host.settings.wall_clock_offset = &member == &forger ? forged_offset : true_offset;
    }
    // The others replace the forger about four blocks after the first one that they refuse.
    cluster.wait_until("the forger has blocks without custody", [&] {
      return forger.get_number("executed_height") >= forger.get_number("available_height") + 4;
    });
    custody_height = forger.get_number("available_height");
    true_ms = get_successor().host.get_runtime().scheduler.get_wall_time_ms();
    ASSERT_GT(forger.get_number("executed_height"), custody_height);
  }

  /// Returns the number of final blocks with a forged timestamp.
  size_t count_misdated_blocks() {
    wait_for_progress(60s);
    size_t count = 0;
    for (Height height = custody_height + 1; height <= cluster.get_finalized_height(); ++height) {
      const uint64_t timestamp_ms = cluster.get_checker().get_ledger().get_header(height).timestamp_ms;
      if (std::abs(static_cast<int64_t>(timestamp_ms - true_ms)) > 600'000) ++count;
    }
    return count;
  }

  ClusterMember& forger = install_faulty_leader("forge-timestamps");
  Height custody_height = 0;
  uint64_t true_ms = 0;
};

TEST_F(ForgedTimeTest, RestartedHolderAttestsNoBackdatedBlock) {
  forge_blocks(0h, 24h);
  get_successor().restart();
  EXPECT_EQ(count_misdated_blocks(), 0);
}

TEST_F(ForgedTimeTest, PausedLeadersAdmitNoBlockFromTheFuture) {
  forge_blocks(24h, 0h);
  pause_successive_leaders(cluster);
  EXPECT_EQ(count_misdated_blocks(), 0);
}

TEST_F(ForgedTimeTest, PausedLeadersAdmitNoBackdatedBlock) {
  forge_blocks(0h, 24h);
  pause_successive_leaders(cluster);
  EXPECT_EQ(count_misdated_blocks(), 0);
}

TEST_F(ForgedTimeTest, FailedViewsAdmitNoBlockFromTheFuture) {
  forge_blocks(24h, 0h);
  fail_views(cluster);
  EXPECT_EQ(count_misdated_blocks(), 0);
}

TEST_F(ForgedTimeTest, FailedViewsAdmitNoBackdatedBlock) {
  forge_blocks(0h, 24h);
  fail_views(cluster);
  EXPECT_EQ(count_misdated_blocks(), 0);
}

TEST_F(ForgedTimeTest, ClocksThatAreSetBackAdmitNoBlockFromTheFuture) {
  forge_blocks(24h, -1h);
  fail_views(cluster);
  EXPECT_EQ(count_misdated_blocks(), 0);
}

TEST_F(ForgedTimeTest, UpgradeAdmitsNoForgedBlockThatAnEarlierVersionStored) {
  forge_blocks(24h, 0h);
  DiskBackup blocks = forger.back_up_disk();
  std::erase_if(blocks.image.files, std::not_fn(is_block_file));
  // Holders of version 0.2.0 also store the blocks whose timestamps they refuse.
  for (ClusterMember* holder : {&get_successor(1), &get_successor(2), &get_successor(3)}) {
    DiskBackup disk = holder->back_up_disk();
    std::erase_if(disk.image.files, is_block_file);
    disk.image.files.insert(blocks.image.files.begin(), blocks.image.files.end());
    holder->restore_disk(disk);
  }
  for (ClusterMember& member : cluster.get_members()) member.restart();
  EXPECT_EQ(count_misdated_blocks(), 0);
}

using StaleTailTest = LoadedClusterTest;

TEST_F(StaleTailTest, BlocksOrderedBeforeAnOutageBecomeFinalAfterIt) {
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::prover) member.host.settings.cpu_slowdown = 1000;
  }
  cluster.run_for(1s);
  const Height height = cluster.get_finalized_height();
  const uint64_t restart_ms = cluster.get_leader().host.get_runtime().scheduler.get_wall_time_ms();
  for (ClusterMember& member : cluster.get_members()) {
    member.host.settings.cpu_slowdown = 1;
    member.host.settings.wall_clock_offset = 24h;
    member.restart();
  }
  wait_for_progress();
  EXPECT_LE(cluster.get_checker().get_ledger().get_header(height + 2).timestamp_ms, restart_ms);
  cluster.finish();
}

/// The parameter is the number of holders.
class LockedTailTest : public LoadedClusterTest, public testing::WithParamInterface<uint32_t> {
 protected:
  explicit LockedTailTest(const TestChainOptions& chain = {.producer_count = GetParam()})
      : LoadedClusterTest({.chain = chain}) {}

  HostList list_hosts(NodeRole role) {
    HostList hosts;
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == role) hosts.push_back(&member.host);
    }
    return hosts;
  }

  /// Stops all holders for a minute, while validators are locked on a block whose votes were lost.
  void stop_holders_before_finality() {
    bool is_proposed = false;
    const auto is_proposal = [&](const SentMessage& message) {
      return message.channel == Channel::consensus &&
             has_alternative_tag<ConsensusMessage, SignedProposal>(*message.bytes);
    };
    cluster.schedule_after_message(is_proposal, [&] { is_proposed = true; });
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return is_proposed; }, 10s));
    const HostList holders = list_hosts(NodeRole::producer);
    cluster.get_network().partition_one_way(list_hosts(NodeRole::validator), holders);
    cluster.run_for(200ms);
    cluster.stop_load();
    for (SimulatedHost* host : holders) host->crash();
    cluster.get_network().heal();
    cluster.run_for(60s);
  }

  /// Holder 0 keeps its disk. The others get their element of `backups`.
  void expect_progress_after_outage(const std::vector<DiskBackup>& backups) {
    stop_holders_before_finality();
    for (uint32_t index = 0; index < GetParam(); ++index) {
      ClusterMember& holder = cluster.get_member(make_producer_id(index));
      if (index != 0) holder.restore_disk(backups.at(index));
      holder.restart();
    }
    wait_for_progress(200s);
  }
};

TEST_P(LockedTailTest, OneIntactHolderAmongErasedOnesResumesTheChain) {
  expect_progress_after_outage(std::vector<DiskBackup>(GetParam()));
}

TEST_P(LockedTailTest, OneIntactHolderAmongRestoredOnesResumesTheChain) {
  std::vector<DiskBackup> backups;
  backups.reserve(GetParam());
  for (uint32_t index = 0; index < GetParam(); ++index) {
    backups.push_back(cluster.get_member(make_producer_id(index)).back_up_disk());
  }
  cluster.run_for(2s);
  expect_progress_after_outage(backups);
}

INSTANTIATE_TEST_SUITE_P(HolderCounts, LockedTailTest, testing::Values(4, 7));

class RelayedLockTest : public LockedTailTest {
 protected:
  RelayedLockTest()
      : LockedTailTest(
            {.producer_count = GetParam(), .validator_count = 7, .relay_indexes = {5, 6}, .governance_key_count = 1}) {}

  /// Stops `node`, and rewrites its voting record as version 0.2.0 wrote it.
  void erase_lock_proof(NodeId node) {
    ClusterMember& member = cluster.get_member(node);
    member.host.crash();
    const ChainContext& chain = cluster.get_chain();
    const bool is_holder = node.role == NodeRole::producer;
    const auto file = VotingRecordFile::open(member.host.get_file_system(), is_holder ? "/data/consensus" : "/data",
                                             chain, is_holder ? PublicKey() : chain.get_identity_key(node))
                          .value();
    VotingRecord record = file->get_loaded_record().value();
    record.lock_proof.reset();
    file->write_record(record);
  }

  void delay_votes() {
    cluster.get_network().set_delay_rule([](const SentMessage& message) -> Duration {
      const bool is_from_validator = message.sender.get_id().role == NodeRole::validator;
      return is_from_validator && message.receiver.get_id().role == NodeRole::producer ? 100ms : 0ms;
    });
  }

  /// Calls erase_lock_proof() for all holders and validators once those lock a block above `height`. Requires
  /// delay_votes().
  void stop_with_unproven_lock(Height height) {
    ASSERT_TRUE(cluster.get_simulator().run_until(
        [&] { return get_validator(0).get_number("last_vote_height") > height; }, 10s));
    cluster.run_for(50ms);
    for (const ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role != NodeRole::prover) erase_lock_proof(member.get_id());
    }
  }

  /// Only holder 0 keeps its disk, and only the first `proof_count` validators keep their lock proofs.
  void restart_after_outage(uint32_t proof_count) {
    stop_holders_before_finality();
    for (uint32_t index = proof_count; index < 7; ++index) erase_lock_proof(make_validator_id(index));
    erase_lock_proof(make_producer_id(0));
    for (uint32_t index = 1; index < GetParam(); ++index) cluster.get_member(make_producer_id(index)).restore_disk({});
    for (ClusterMember& member : cluster.get_members()) member.restart();
  }

  static void restart_from_copy(ClusterMember& member) {
    member.restore_disk({member.host.get_file_system().copy_files()});
    member.restart();
  }

  /// Makes all validators abstain. The restored record of validator 0 has the only lock proof.
  void restore_validators_after_outage() {
    restart_after_outage(1);
    for (uint32_t index = 0; index < 7; ++index) restart_from_copy(get_validator(index));
  }
};

TEST_P(RelayedLockTest, ProofOfOneValidatorBehindARelayResumesTheChain) {
  restart_after_outage(1);
  wait_for_progress(200s);
}

TEST_P(RelayedLockTest, RecoveryKeepsTheProofOfARestoredRecord) {
  restore_validators_after_outage();
  expect_finality_halt(3s);
  ASSERT_EQ(get_validator(0).get_number("has_voting_record"), 0);
  RecoveryOperator governance(cluster);
  const RecoveryDraft draft = governance.create_draft({.accepted_warnings = {"witnesses_missing"}});
  ASSERT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  wait_for_progress(200s);
}

TEST_P(RelayedLockTest, AbstainingReporterOffersItsProof) {
  restore_validators_after_outage();
  expect_finality_halt(3s);
  RecoveryOperator governance(cluster);
  const RecoveryDraft draft = governance.create_draft({.accepted_warnings = {"witnesses_missing"}});
  get_validator(0).restart();
  ASSERT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  wait_for_progress(200s);
}

TEST_P(RelayedLockTest, RecoveredValidatorsStoreTheProofOfTheReporter) {
  restore_validators_after_outage();
  for (const ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::prover) member.host.crash();
  }
  expect_finality_halt(3s);
  const Height height = cluster.get_finalized_height();
  RecoveryOperator governance(cluster);
  const RecoveryDraft draft = governance.create_draft({.accepted_warnings = {"witnesses_missing"}});
  ASSERT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  cluster.run_for(100ms);
  ASSERT_EQ(cluster.get_finalized_height(), height);
  for (const ClusterMember& member : cluster.get_members()) member.host.lose_power();
  for (ClusterMember& member : cluster.get_members()) {
    if (&member != &get_validator(0)) member.restart();
  }
  // The holders have lost the view floor. Without a new survey, they would restart when the recovery is repeated.
  governance.create_draft({.accepted_warnings = {"not_halted", "witnesses_missing"}});
  ASSERT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  wait_for_progress(200s);
}

TEST_P(RelayedLockTest, RunningReporterOffersItsProof) {
  stop_holders_before_finality();
  erase_lock_proof(make_producer_id(0));
  for (ClusterMember& member : cluster.get_members()) {
    if (&member == &get_validator(0)) continue;
    if (member.get_id() != make_producer_id(0)) member.restore_disk({});
    member.restart();
  }
  expect_finality_halt(10s);
  RecoveryOperator governance(cluster);
  const RecoveryDraft draft = governance.create_draft({.accepted_warnings = {"witnesses_missing"}});
  get_validator(0).host.crash();
  ASSERT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  wait_for_progress(200s);
}

TEST_P(RelayedLockTest, IdleChainAndLateProofCauseNoOffer) {
  const auto offer_count = std::make_shared<size_t>();
  cluster.get_network().add_observer([offer_count](const SentMessage& message) {
    if (is_consensus_message<LockProof>(message)) ++*offer_count;
  });
  cluster.finish();
  cluster.run_for(5s);
  for (SimulatedHost* prover : list_hosts(NodeRole::prover)) prover->settings.job_duration = {1500ms, 1500ms};
  wait_for_progress();
  cluster.run_for(5s);
  EXPECT_EQ(*offer_count, 0);
}

TEST_P(RelayedLockTest, RestoredHolderOffersItsProof) {
  stop_holders_before_finality();
  for (uint32_t index = 0; index < 7; ++index) erase_lock_proof(make_validator_id(index));
  for (uint32_t index = 1; index < GetParam(); ++index) cluster.get_member(make_producer_id(index)).restore_disk({});
  restart_from_copy(cluster.get_member(make_producer_id(0)));
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  wait_for_progress(200s);
}

TEST_P(RelayedLockTest, LockWithoutAProofSurvivesClocksThatAreSetBack) {
  stop_holders_before_finality();
  for (uint32_t index = 0; index < 7; ++index) erase_lock_proof(make_validator_id(index));
  for (uint32_t index = 0; index < GetParam(); ++index) erase_lock_proof(make_producer_id(index));
  for (ClusterMember& member : cluster.get_members()) {
    member.host.settings.wall_clock_offset = -1h;
    member.restart();
  }
  wait_for_progress(200s);
}

TEST_P(RelayedLockTest, LockWithoutAProofOnOneHolderNeedsNoOperator) {
  restart_after_outage(0);
  const Height height = cluster.get_finalized_height();
  cluster.run_for(30s);
  EXPECT_GT(cluster.get_finalized_height(), height);
  EXPECT_EQ(get_validator(0).get_number("awaits_locked_block"), 0);
}

TEST_P(RelayedLockTest, LockWithoutAProofNeedsTheClaimsOfAThirdOfTheStake) {
  // Validators 0 to 2 miss the proposal. Of the four that lock its block, only the relays return at first.
  cluster.schedule_after_message(is_consensus_message<SignedProposal>, [&] {
    for (uint32_t index = 0; index < 3; ++index) get_validator(index).host.crash();
  });
  restart_after_outage(0);
  for (const uint32_t index : {3U, 4U}) get_validator(index).host.crash();
  const Height height = cluster.get_finalized_height();
  cluster.run_for(30s);
  const bool is_halted = cluster.get_finalized_height() == height;
  EXPECT_EQ(get_validator(5).get_number("awaits_locked_block"), is_halted ? 1 : 0);
  expect_known_failure("claims of under a third of the stake may be lies", [&] { EXPECT_FALSE(is_halted); });
  get_validator(3).restart();
  wait_for_progress(200s);
}

INSTANTIATE_TEST_SUITE_P(HolderCounts, RelayedLockTest, testing::Values(4, 7));

class UnprovenRemovalTest : public RelayedLockTest {};

TEST_P(UnprovenRemovalTest, LockWithoutAProofOnARemovalNeedsNoOperator) {
  cluster.stop_load();
  delay_votes();
  wait_for_progress();
  const Height height = cluster.get_leader().get_number("executed_height");
  cluster.change_membership({.producers = {{.index = 3}}, .provers = {{.index = 3}}});
  ASSERT_NO_FATAL_FAILURE(stop_with_unproven_lock(height));
  ASSERT_EQ(cluster.get_final_epoch(), 0);
  for (ClusterMember& member : cluster.get_members()) member.restart();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_final_epoch(), 1);
  EXPECT_EQ(get_validator(0).get_number("awaits_locked_block"), 0);
}

INSTANTIATE_TEST_SUITE_P(HolderCounts, UnprovenRemovalTest, testing::Values(6));

class CorrectedClockJumpTest : public RelayedLockTest {
 protected:
  void set_clock_offsets(Duration offset) {
    for (ClusterMember& member : cluster.get_members()) member.host.settings.wall_clock_offset = offset;
  }

  /// Locks one block for each of `clock_offsets`, and restarts all nodes with correct clocks and no lock proof.
  void expect_progress_after_upgrade(const std::vector<Duration>& clock_offsets) {
    delay_votes();
    cluster.finish();
    const Height height = cluster.get_finalized_height();
    for (SimulatedHost* prover : list_hosts(NodeRole::prover)) prover->pause();
    for (const Duration offset : clock_offsets) {
      set_clock_offsets(offset);
      cluster.run_for(300ms);
      cluster.get_workload().submit_transfer(1, 2, 1);
      cluster.run_for(500ms);
    }
    const Height ordered_height = cluster.get_leader().get_number("executed_height");
    ASSERT_GE(ordered_height, height + clock_offsets.size());
    for (SimulatedHost* prover : list_hosts(NodeRole::prover)) prover->resume();
    ASSERT_NO_FATAL_FAILURE(stop_with_unproven_lock(ordered_height - 1));
    ASSERT_EQ(cluster.get_finalized_height(), height);
    set_clock_offsets(0h);
    cluster.run_for(10s);
    for (ClusterMember& member : cluster.get_members()) member.restart();
    wait_for_progress(200s);
    cluster.finish();
  }
};

TEST_P(CorrectedClockJumpTest, LockWithoutAProofOnAFutureBlockResumesTheChain) {
  expect_progress_after_upgrade({1h});
}

TEST_P(CorrectedClockJumpTest, LockWithoutAProofOnTheChildOfAFutureBlockResumesTheChain) {
  expect_progress_after_upgrade({1h, 0h});
}

INSTANTIATE_TEST_SUITE_P(HolderCounts, CorrectedClockJumpTest, testing::Values(4, 7));

using PausedHolderTimeTest = LoadedClusterTest;

TEST_F(PausedHolderTimeTest, BufferedHeartbeatsBackdateNoBlock) {
  // With this latency, every link has a heartbeat in flight when the pause starts.
  cluster.get_network().default_link_settings.latency = {110ms, 120ms};
  cluster.run_for(5s);
  for (ClusterMember& member : cluster.get_members()) member.host.pause();
  cluster.run_for(70s);
  const uint64_t resume_ms = get_successor().host.get_runtime().scheduler.get_wall_time_ms();
  const auto timestamps_ms = std::make_shared<std::set<uint64_t>>();
  cluster.get_network().add_observer([timestamps_ms](const SentMessage& message) {
    if (message.channel != Channel::ordering) return;
    if (const auto order = decode_alternative<OrderingMessage, BlockOrder>(*message.bytes)) {
      timestamps_ms->insert(order->manifest.descriptor.timestamp_ms);
    }
  });
  for (ClusterMember& member : cluster.get_members()) member.host.resume();
  wait_for_progress(60s);
  ASSERT_FALSE(timestamps_ms->empty());
  EXPECT_GE(*timestamps_ms->begin(), resume_ms);
  for (const uint64_t timestamp_ms : *timestamps_ms) EXPECT_EQ(timestamp_ms % 2, 0) << "the dispute bit is set";
}

using StoppedClockTest = LoadedClusterTest;

TEST_F(StoppedClockTest, LeaderThatRepeatsATimestampIsReplaced) {
  ClusterMember& forger = install_faulty_leader("forge-timestamps");
  wait_for_progress();
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(100ms);
    forger.host.settings.wall_clock_offset -= 100ms;
  }
  EXPECT_NE(&cluster.get_leader(), &forger);
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
