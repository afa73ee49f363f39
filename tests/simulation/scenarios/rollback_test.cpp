// Undetected rollbacks and newly created voting records. Sites A, B and C run 3, 2 and 2 of the holders and validators.

#include "chain/release_quorum.hpp"
#include "simulation/recovery_operator.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

using MemberList = std::vector<ClusterMember*>;

class RollbackTest : public LoadedClusterTest {
 protected:
  RollbackTest()
      : LoadedClusterTest({.chain = {.producer_count = 7, .validator_count = 7, .governance_key_count = 1}}) {}

  MemberList select_members(std::initializer_list<uint32_t> indexes,
                            std::initializer_list<NodeRole> roles = {NodeRole::producer, NodeRole::validator}) {
    MemberList members;
    for (const NodeRole role : roles) {
      for (const uint32_t index : indexes) members.push_back(&cluster.get_member({role, index}));
    }
    return members;
  }

  static void cut_power(const MemberList& members) {
    for (const ClusterMember* member : members) member->host.lose_power(PowerLossMode::drop_all);
  }

  static void start_members(const MemberList& members) {
    for (ClusterMember* member : members) member->start_if_stopped();
  }

  void expect_certificate_survives_power_loss(Height height) {
    cut_power(all_sites);
    start_members(all_sites);
    const auto has_certificate = [&](const ClusterMember* member) {
      return member->get_id().role == NodeRole::producer &&
             member->get_header_store()->get_last_header().height >= height;
    };
    EXPECT_GE(std::ranges::count_if(all_sites, has_certificate), compute_release_count(cluster.get_chain().membership));
  }

  const MemberList site_a = select_members({0, 1, 2});
  const MemberList site_b = select_members({3, 4});
  const MemberList site_c = select_members({5, 6});
  const MemberList all_sites = select_members({0, 1, 2, 3, 4, 5, 6});
};

TEST_F(RollbackTest, RolledBackSiteWaitsForTheHoldersOfTheUnreachableOne) {
  cut_power(site_c);
  std::map<ClusterMember*, DiskBackup> images;
  for (ClusterMember* member : site_a) images[member] = member->back_up_disk();
  wait_for_progress();
  cut_power(all_sites);
  for (ClusterMember* member : site_a) member->restore_disk(images.at(member));
  start_members(site_a);
  start_members(site_c);
  expect_finality_halt();
  EXPECT_EQ(get_validator(0).get_number("joins_total"), 0);
  EXPECT_EQ(get_validator(0).get_number("awaits_holders"), 1);
  start_members(select_members({3}, {NodeRole::producer}));
  wait_for_progress(60s);
  cluster.finish();
}

TEST_F(RollbackTest, ReleaseQuorumHasSyncedTheCertificateOfAReceipt) {
  for (ClusterMember* holder : select_members({0, 1, 2, 3}, {NodeRole::producer})) {
    holder->host.settings.sync_duration = {100ms, 100ms};
  }
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.wait_until("the transfer has a receipt", [&] { return submission.record.has_value(); });
  expect_certificate_survives_power_loss(submission.height);
  cluster.finish();
}

/// The holders acknowledge proposals before their disks stall, and the votes arrive afterwards.
TEST_F(RollbackTest, BlockThatFinalizesDuringADiskStallIsNotReleased) {
  const ClusterMember& leader = cluster.get_leader();
  cluster.get_network().set_delay_rule([](const SentMessage& message) -> Duration {
    return message.sender.get_id().role == NodeRole::validator ? 100ms : 0ms;
  });
  cluster.run_for(1s);
  const MemberList holders = select_members({0, 1, 2, 3, 4, 5, 6}, {NodeRole::producer});
  const DurationRange sync_duration = leader.host.settings.sync_duration;
  for (ClusterMember* holder : holders) holder->host.settings.sync_duration = {5s, 5s};
  cluster.run_for(1s);
  const Height released_height = leader.get_number("finalized_height");
  EXPECT_LT(released_height, cluster.get_finalized_height());
  for (ClusterMember* holder : holders) holder->host.settings.sync_duration = sync_duration;
  cluster.get_network().set_delay_rule(nullptr);
  expect_certificate_survives_power_loss(released_height);
  cluster.finish();
}

TEST_F(RollbackTest, UnreleasedFinalBlockIsKept) {
  cut_power(site_c);
  std::map<ClusterMember*, DiskBackup> images;
  for (ClusterMember* member : site_a) images[member] = member->back_up_disk();
  // The blocks get custody, and become final only once the holders' disks are too slow to sync a certificate in time.
  const MemberList provers = select_members({0, 1, 2, 3}, {NodeRole::prover});
  cut_power(provers);
  cluster.run_for(2s);
  const Height height = cluster.get_leader().get_number("available_height");
  const MemberList holders = select_members({0, 1, 2, 3, 4}, {NodeRole::producer});
  for (ClusterMember* holder : holders) holder->host.settings.sync_duration = {300ms, 300ms};
  start_members(provers);
  cluster.wait_until("the blocks are final", [&] { return cluster.get_finalized_height() >= height; });
  cut_power(all_sites);
  for (ClusterMember* holder : holders) holder->host.settings.sync_duration = HostSettings().sync_duration;
  for (ClusterMember* member : site_a) member->restore_disk(images.at(member));
  for (const MemberList& members : {site_a, site_c, holders}) start_members(members);
  cluster.finish();
}

TEST_F(RollbackTest, RestartedHoldersResumeRunningValidatorsWithoutASite) {
  cut_power(site_c);
  const MemberList holders = select_members({0, 1, 2, 3, 4}, {NodeRole::producer});
  cut_power(holders);
  start_members(holders);
  cluster.finish();
}

TEST_F(RollbackTest, PowerLossThatDestroysOneHolderNeedsNoOperator) {
  cut_power(all_sites);
  start_members(select_members({1, 2, 3, 4, 5, 6}));
  cluster.finish();
}

TEST_F(RollbackTest, RestartWithoutOneFailureDomainNeedsNoOperator) {
  cut_power(select_members({1, 5}, {NodeRole::producer}));
  wait_for_progress();
  cut_power(all_sites);
  start_members(select_members({0, 2, 3, 4, 6}));
  start_members(select_members({1, 5}, {NodeRole::validator}));
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.run_for(10s);
  if (!submission.record) {
    cluster.wait_until("endorsements are missing", [&] { return get_validator(0).get_number("awaits_holders") == 1; });
  }
  expect_known_failure("a restart of all nodes needs 6 of 7 holders", [&] { EXPECT_TRUE(submission.record); });
}

TEST_F(RollbackTest, RunningHoldersResumeRestartedValidatorsWithoutASite) {
  cut_power(site_c);
  for (uint32_t index = 0; index < 5; ++index) get_validator(index).restart();
  cluster.finish();
}

TEST_F(RollbackTest, RecoveryResumesAfterAPowerLossThatDestroysASite) {
  cut_power(all_sites);
  start_members(site_a);
  start_members(site_b);
  expect_finality_halt(3s);
  RecoveryOperator governance(cluster);
  const RecoveryDraft draft = governance.create_draft({});
  EXPECT_THAT(governance.list_warnings(draft), testing::Contains("witnesses_missing"));
  EXPECT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  cluster.finish();
}

TEST_F(RollbackTest, NewRecordsCountAsEmptyDisks) {
  for (ClusterMember* validator : select_members({0, 1, 2}, {NodeRole::validator})) {
    validator->restore_disk({});
    ASSERT_TRUE(
        Validator::initialize(validator->host.get_file_system(), cluster.get_chain(),
                              {.key_seed = make_test_key_seed(validator->get_id()), .data_directory = "/data"}));
    validator->restart();
  }
  expect_finality_halt();
  EXPECT_EQ(get_validator(0).get_number("joins_total"), 0);
  EXPECT_EQ(get_validator(0).get_number("has_voting_record"), 0);
  RecoveryOperator(cluster).recover_if_halted();
  cluster.finish();
}

TEST(LateValidatorTest, FirstStartRestoresTheQuorum) {
  SimulatedCluster cluster({.chain = {.validator_count = 4}});
  ClusterMember& late_validator = cluster.get_member(make_validator_id(3));
  late_validator.host.crash();
  cluster.wait_until("a block is final", [&] { return cluster.get_finalized_height() > 1; });
  cluster.get_member(make_validator_id(2)).host.crash();
  cluster.run_for(1s);
  late_validator.restart();
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.run_for(10s);
  ASSERT_TRUE(late_validator.read_durable_voting_record());
  ASSERT_TRUE(submission.record || late_validator.get_number("has_voting_record") == 0);
  expect_known_failure("an unused voting record counts as lost", [&] { EXPECT_TRUE(submission.record); });
}

struct HolderChange {
  std::string name;
  uint32_t holder_count;
  std::function<MembershipDelta(EpochPlan&)> create_delta;
};

/// Holder 2 attests the change, and crashes before it is final. Holders 3 and 5 of epoch 0 miss all of it.
class HandoverRollbackTest : public LoadedClusterTest, public testing::WithParamInterface<HolderChange> {
 protected:
  HandoverRollbackTest()
      : LoadedClusterTest({.chain = {.producer_count = GetParam().holder_count, .governance_key_count = 1}}) {
    for (uint32_t index = 0; index < GetParam().holder_count; ++index)
      holders.push_back(&cluster.get_member(make_producer_id(index)));
  }

  /// Runs until `voter_count` validators have locked the change. Returns its submission.
  const Submission& lock_change(ptrdiff_t voter_count) {
    for (size_t index = 3; index < holders.size(); index += 2) holders[index]->host.crash();
    wait_for_progress();
    for (ClusterMember& member : cluster.get_members()) {
      images[&member] = member.back_up_disk();
      // Without provers, the change gets custody but no finality.
      if (member.get_id().role == NodeRole::prover) member.host.crash();
    }
    const Submission& submission = cluster.change_membership(GetParam().create_delta(cluster.get_plan()));
    cluster.run_for(2s);
    const Height change_height = cluster.get_leader().get_number("available_height");
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::prover) member.restart();
    }
    const auto has_voted = [&](const ClusterMember& member) {
      return member.get_id().role == NodeRole::validator && member.get_number("last_vote_height") >= change_height;
    };
    const auto is_locked = [&] { return std::ranges::count_if(cluster.get_members(), has_voted) >= voter_count; };
    EXPECT_TRUE(cluster.get_simulator().run_until(is_locked, 10s));
    return submission;
  }

  /// Makes the change final while less than a release quorum of its epoch runs. Returns its submission.
  const Submission& finalize_change_without_release_quorum() {
    const Submission& submission = lock_change(1);
    // The certificate needs the acknowledgement of holder 2, but does not reach it.
    cluster.get_network().set_delay_rule([this](const SentMessage& message) -> Duration {
      return &message.receiver == &holders[2]->host && message.channel == Channel::consensus ? 1h : 0h;
    });
    cluster.wait_until("the change is final", [&] { return cluster.get_final_epoch() == 1; });
    holders[2]->host.crash();
    cluster.get_network().set_delay_rule({});
    return submission;
  }

  void cut_all_power() {
    for (const ClusterMember& member : cluster.get_members()) member.host.lose_power(PowerLossMode::drop_all);
  }

  /// Those of epoch 0.
  MemberList holders;
  std::map<ClusterMember*, DiskBackup> images;
};

TEST_P(HandoverRollbackTest, NextEpochWaitsForAReleaseQuorumOfThePreviousOne) {
  const Submission& change = finalize_change_without_release_quorum();
  cluster.run_for(20s);
  EXPECT_FALSE(change.record);
  EXPECT_EQ(holders[0]->get_number("epoch"), 0);
  EXPECT_EQ(get_validator(0).get_number("epoch"), 0);
  holders[3]->restart();
  cluster.wait_until("the change has a receipt", [&] { return change.record.has_value(); });
  holders[2]->restart();
  cluster.finish();
}

TEST_P(HandoverRollbackTest, PowerLossBeforeTheHandoverNeedsNoOperator) {
  finalize_change_without_release_quorum();
  cut_all_power();
  for (ClusterMember& member : cluster.get_members()) member.restart();
  cluster.finish();
}

TEST_P(HandoverRollbackTest, PowerLossWhileTheChangeIsLockedNeedsNoOperator) {
  lock_change(2);
  for (const ClusterMember* holder : holders) holder->host.lose_power(PowerLossMode::drop_all);
  cluster.run_for(1s);
  cut_all_power();
  for (ClusterMember& member : cluster.get_members()) member.restart();
  cluster.finish();
}

TEST(LockedRemovalTest, HolderThatOutlivesThePowerLossAttestsTheChange) {
  SimulatedCluster cluster({.chain = {.producer_count = 5, .governance_key_count = 1}});
  cluster.wait_until_ready();
  cluster.run_for(2s);
  ClusterMember& survivor = cluster.get_member(make_producer_id(4));
  const ClusterMember& removed = cluster.get_member(make_producer_id(3));
  HostList other_hosts;
  for (ClusterMember& member : cluster.get_members()) {
    if (&member != &survivor) other_hosts.push_back(&member.host);
  }
  cluster.get_network().partition({&survivor.host}, other_hosts);
  cluster.run_for(2s);
  const Height height = cluster.get_finalized_height();
  cluster.change_membership({.producers = {{.index = 3}}, .provers = {{.index = 3}}});
  const auto has_voted = [&](const ClusterMember& member) {
    return member.get_id().role == NodeRole::validator && member.get_number("last_vote_height") > height;
  };
  ASSERT_TRUE(cluster.get_simulator().run_until(
      [&] { return std::ranges::count_if(cluster.get_members(), has_voted) >= 2; }, 10s));
  for (uint32_t index = 0; index < 4; ++index) cluster.get_member(make_producer_id(index)).host.lose_power();
  cluster.run_for(1s);
  cluster.get_network().heal();
  for (ClusterMember& member : cluster.get_members()) {
    if (&member != &survivor && &member != &removed) member.restart();
  }
  ASSERT_EQ(cluster.get_final_epoch(), 0);
  cluster.wait_until("the change is final", [&] { return cluster.get_final_epoch() == 1; });
}

TEST_P(HandoverRollbackTest, ReceiptOfTheNextEpochIsKept) {
  const Submission& change = finalize_change_without_release_quorum();
  cluster.stop_load();
  cluster.run_for(20s);
  // Holder 3 returns only if the receipt needs it.
  if (!change.record) holders[3]->restart();
  cluster.wait_until("the change has a receipt", [&] { return change.record.has_value(); });
  cluster.run_for(5s);

  cut_all_power();
  MemberList unreachable_holders;
  for (ClusterMember& member : cluster.get_members()) {
    const auto [role, index] = member.get_id();
    const bool is_added = !images.contains(&member);
    if (role == NodeRole::producer && (is_added ? index != 4 : index == 1)) {
      unreachable_holders.push_back(&member);
      continue;
    }
    if (&member != holders[2] && &member != holders[3]) member.restore_disk(images[&member]);
    member.restart();
  }
  cluster.start_load({.transactions_per_second = 20});
  cluster.run_for(30s);
  for (ClusterMember* holder : unreachable_holders) holder->restart();
  cluster.finish();
}

MembershipDelta add_two_holders(EpochPlan& plan) {
  CustodyPolicy policy = plan.get_chain(0).membership.custody_policy;
  policy.signer_count_min = 4;
  return {.producers = {{4, plan.create_producer(0)}, {5, plan.create_producer(5)}}, .custody_policy = policy};
}

MembershipDelta remove_absent_holders(EpochPlan& /*plan*/) {
  return {.producers = {{.index = 3}, {.index = 5}}, .provers = {{.index = 3}}};
}

MembershipDelta replace_absent_holder(EpochPlan& plan) {
  return {.producers = {{3, plan.create_producer(3)}}};
}

INSTANTIATE_TEST_SUITE_P(Changes, HandoverRollbackTest,
                         testing::Values(HolderChange{"Added", 4, add_two_holders},
                                         HolderChange{"Removed", 6, remove_absent_holders},
                                         HolderChange{"Replaced", 4, replace_absent_holder}),
                         [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace proofledger
