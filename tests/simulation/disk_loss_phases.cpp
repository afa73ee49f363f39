#include "simulation/disk_loss_phases.hpp"

#include <ranges>

#include "simulation/copy_checks.hpp"
#include "simulation/delta_generator.hpp"
#include "simulation/recovery_operator.hpp"

namespace proofledger {
namespace {

using MemberList = std::vector<ClusterMember*>;
using BackupMap = std::map<NodeId, DiskBackup>;

/// Returns the members of the last epoch that have `role`, in a random order.
MemberList shuffle_members(SimulatedCluster& cluster, NodeRole role, SeededRandom& random) {
  MemberList members;
  for (const NodeId id : list_members(cluster.get_plan().get_last_chain())) {
    if (id.role != role) continue;
    members.push_back(&cluster.get_member(id));
    std::swap(members.back(), members[random.draw_index(members.size())]);
  }
  return members;
}

/// Returns images of the block devices, whose restore a node cannot detect.
BackupMap back_up_disks(const MemberList& members) {
  BackupMap backups;
  for (const ClusterMember* member : members) backups.emplace(member->get_id(), member->back_up_disk());
  return backups;
}

BackupMap back_up_files(const MemberList& members) {
  BackupMap backups = back_up_disks(members);
  for (auto& [id, backup] : backups) backup.image.identities.clear();
  return backups;
}

void start_members(const MemberList& members) {
  for (ClusterMember* member : members) member->start_if_stopped();
}

bool has_honest_quorum_without(SimulatedCluster& cluster, const MemberList& validators, const ClusterMember& excluded) {
  const ChainContext& chain = cluster.get_plan().get_last_chain();
  uint64_t stake = 0;
  for (const ClusterMember* validator : validators) {
    if (validator == &excluded || validator->is_byzantine) continue;
    stake += chain.membership.validators[validator->get_id().index].stake;
  }
  return chain.is_quorum(stake);
}

/// Checks that each final block up to `last_height` is on `count_min` disks, unless it is on that of `restored_holder`.
void check_copies(const SimulatedCluster& cluster, const MemberList& holders, Height last_height, size_t count_min,
                  ClusterMember& restored_holder, std::string_view event) {
  for (Height height = 1; height <= last_height; ++height) {
    const BlockKey key{height, cluster.get_checker().get_ledger().get_header(height).ordering_id};
    const auto has_copy = [&](ClusterMember* holder) { return holder->has_durable_block(key); };
    const auto count = static_cast<size_t>(std::ranges::count_if(holders, has_copy));
    PROOFLEDGER_CHECK(count >= count_min || has_copy(&restored_holder),
                      "the final block at height {} is on {} disks when {} {}, expected {}", height, count,
                      format_node_id(restored_holder.get_id()), event, count_min);
  }
}

/// Returns the holders and the validators in a random order, once all are honest and ready.
std::array<MemberList, 2> restart_faulty_members(SimulatedCluster& cluster, SeededRandom& random) {
  std::array lists{shuffle_members(cluster, NodeRole::producer, random),
                   shuffle_members(cluster, NodeRole::validator, random)};
  for (ClusterMember* member : lists | std::views::join) {
    if (member->is_byzantine) member->restart();
  }
  cluster.wait_until_ready();
  return lists;
}

/// Restores every holder from a backup that has each final block, because the checkers permit no loss of one.
void restore_halted_holders(SimulatedCluster& cluster, const MemberList& holders, SeededRandom& random) {
  cluster.run_for(2s);
  std::vector<DiskBackup> backups;
  std::ranges::transform(holders, std::back_inserter(backups), &ClusterMember::back_up_disk);
  cluster.run_for(random.draw_duration({0s, 1s}));
  for (size_t index = 0; index < holders.size(); ++index) holders[index]->restore_disk(backups[index]);
  start_members(holders);
  cluster.run_for(2s);
}

}  // namespace

void replace_disks_in_turn(SimulatedCluster& cluster, SeededRandom& random) {
  const size_t signer_count = cluster.get_plan().get_last_chain().membership.custody_policy.signer_count_min;
  const size_t count_min = std::min(ClusterChecker::copy_count_min, signer_count - 1);
  for (const NodeRole role : {NodeRole::producer, NodeRole::validator}) {
    const MemberList members = shuffle_members(cluster, role, random);
    // Each backfill lengthens the chain for the next, so the cost grows exponentially with the number of holders.
    const bool is_sharded = role == NodeRole::producer && cluster.get_settings().producer.unsharded_block_count != 0;
    const size_t replacement_count = is_sharded ? 4 : members.size();
    const BackupMap backups = back_up_disks(members);
    cluster.run_for(random.draw_duration({0s, 2s}));
    for (ClusterMember* member : members | std::views::take(replacement_count)) {
      if (role == NodeRole::validator && !has_honest_quorum_without(cluster, members, *member)) continue;
      const Height height = role == NodeRole::producer ? cluster.get_finalized_height() : 0;
      member->restore_disk(random.draw_chance(70) ? DiskBackup() : backups.at(member->get_id()));
      check_copies(cluster, members, height, count_min, *member, "has lost its disk");
      member->restart();
      cluster.wait_until(format_node_id(member->get_id()) + " is ready with a replaced disk",
                         [&] { return member->get_status().is_ready; });
      check_copies(cluster, members, height, ClusterChecker::copy_count_min + 1, *member, "is ready without it");
      if (role == NodeRole::producer) check_assigned_blocks(cluster, *member, height);
    }
  }
}

void erase_signers_before_proof(SimulatedCluster& cluster, SeededRandom& random) {
  const MemberList provers = shuffle_members(cluster, NodeRole::prover, random);
  MemberList signers = shuffle_members(cluster, NodeRole::producer, random);
  // The remaining holder must serve the only copies.
  for (ClusterMember* holder : signers) {
    if (holder->has_flipped_bits()) return;
    if (holder->is_byzantine) holder->restart();
  }
  cluster.wait_until_ready();
  for (const ClusterMember* prover : provers) prover->host.crash();
  cluster.run_for(random.draw_duration({100ms, 1s}));
  // Producers may have pruned what the archives hold.
  std::erase_if(signers, [&, leader = &cluster.get_leader()](const ClusterMember* holder) {
    return holder == leader ||
           cluster.get_plan().get_last_chain().membership.producers[holder->get_id().index].is_archive;
  });
  for (ClusterMember* signer : signers) {
    if (random.draw_chance(50)) signer->host.lose_power();
    signer->restore_disk({});
  }
  cluster.stop_load();
  cluster.run_for(ClusterChecker::loss_detection_time);
  start_members(provers);
  cluster.run_for(3s);
  start_members(signers);
}

void roll_back_majority(SimulatedCluster& cluster, SeededRandom& random) {
  const ChainContext& chain = cluster.get_plan().get_last_chain();
  const MemberList holders = shuffle_members(cluster, NodeRole::producer, random);
  const MemberList validators = shuffle_members(cluster, NodeRole::validator, random);
  MemberList online_validators;
  uint64_t online_stake = chain.total_stake;
  for (ClusterMember* validator : validators) {
    if (validator->is_byzantine) validator->restart();
    const uint64_t stake = chain.membership.validators[validator->get_id().index].stake;
    if (chain.is_quorum(online_stake - stake)) {
      online_stake -= stake;
      validator->host.crash();
    } else {
      online_validators.push_back(validator);
    }
  }
  const BackupMap old_validator_disks = back_up_files(online_validators);
  const BackupMap old_holder_disks = back_up_disks(random.draw_chance(70) ? holders : MemberList());
  cluster.run_for(random.draw_duration({200ms, 3s}));

  const unsigned restored_percent = random.draw_chance(50) ? 100 : 70;
  const unsigned erased_percent = random.draw_chance(70) ? 0 : 50;
  for (ClusterMember* validator : validators) {
    const auto old_disk = old_validator_disks.find(validator->get_id());
    if (old_disk != old_validator_disks.end()) {
      validator->host.crash();
      if (!random.draw_chance(restored_percent)) continue;
      validator->restore_disk(random.draw_chance(erased_percent) ? DiskBackup() : old_disk->second);
    }
    validator->start_if_stopped();
  }
  const BackupMap newest_holder_disks = back_up_disks(holders);
  std::vector<OrderedBlockPtr> detached_blocks;
  for (const NodeId id : old_holder_disks | std::views::keys) {
    const Height first_height = cluster.get_checker().get_ledger().get_height() + 1;
    std::ranges::move(cluster.get_member(id).read_durable_blocks(first_height), std::back_inserter(detached_blocks));
  }
  cluster.set_detached_blocks(std::move(detached_blocks));
  for (const auto& [id, disk] : old_holder_disks) cluster.get_member(id).restore_disk(disk);
  start_members(holders);
  cluster.run_for(random.draw_duration({1s, 8s}));

  for (const auto& [id, disk] : old_holder_disks) cluster.get_member(id).restore_disk(newest_holder_disks.at(id));
  cluster.set_detached_blocks({});
  start_members(holders);
  start_members(validators);
  RecoveryOperator(cluster).recover_if_halted();
}

void roll_back_failure_domain(SimulatedCluster& cluster, SeededRandom& random) {
  const ChainContext& chain = cluster.get_plan().get_last_chain();
  const MemberList holders = shuffle_members(cluster, NodeRole::producer, random);
  const MemberList validators = shuffle_members(cluster, NodeRole::validator, random);
  const auto get_domain = [&](const ClusterMember* holder) {
    return chain.membership.producers[holder->get_id().index].failure_domain;
  };
  MemberList rolled_back_members;
  MemberList unreachable_members;
  MemberList restarted_members;
  const bool has_power_loss = random.draw_chance(70);
  for (ClusterMember* holder : holders) {
    if (holder->is_byzantine) holder->restart();
    if (get_domain(holder) == get_domain(holders.front())) {
      rolled_back_members.push_back(holder);
    } else if (get_domain(holder) == get_domain(holders.back())) {
      unreachable_members.push_back(holder);
    } else if (has_power_loss) {
      restarted_members.push_back(holder);
    }
  }
  const unsigned rolled_back_percent = random.draw_chance(50) ? 100 : 75;
  for (ClusterMember* validator : validators) {
    if (validator->is_byzantine) validator->restart();
    (random.draw_chance(rolled_back_percent) ? rolled_back_members : unreachable_members).push_back(validator);
  }
  cluster.wait_until_ready();
  const BackupMap images = back_up_disks(rolled_back_members);
  if (!restarted_members.empty() && random.draw_chance(50)) restarted_members.front()->host.crash();
  const size_t member_count = cluster.get_members().size();
  const bool has_change = random.draw_chance(50) && !cluster.get_plan().is_last_change_withdrawn();
  if (has_change) {
    cluster.change_membership(draw_membership_delta(cluster.get_plan(), {}, random));
    // This holder may attest the change, and then miss its certificate.
    cluster.run_for(random.draw_duration({0s, 500ms}));
    if (!restarted_members.empty() && random.draw_chance(70)) restarted_members.back()->host.crash();
  }
  for (ClusterMember& added : cluster.get_members() | std::views::drop(member_count))
    unreachable_members.push_back(&added);
  cluster.run_for(random.draw_duration({200ms, 3s}));

  for (const MemberList* members : {&rolled_back_members, &unreachable_members, &restarted_members}) {
    for (const ClusterMember* member : *members) member->host.lose_power();
  }
  for (ClusterMember* member : rolled_back_members) member->restore_disk(images.at(member->get_id()));
  start_members(rolled_back_members);
  start_members(restarted_members);
  cluster.run_for(random.draw_duration({1s, 6s}));
  start_members(unreachable_members);
  if (!has_change) return;
  recover_from_unused_records(cluster);
  cancel_refused_removal(cluster);
}

void lose_voting_records(SimulatedCluster& cluster, SeededRandom& random) {
  const ChainContext& chain = cluster.get_plan().get_last_chain();
  const MemberList holders = shuffle_members(cluster, NodeRole::producer, random);
  const MemberList validators = shuffle_members(cluster, NodeRole::validator, random);
  for (ClusterMember* validator : validators) {
    if (validator->is_byzantine) validator->restart();
  }
  cluster.wait_until_ready();
  cluster.run_for(random.draw_duration({200ms, 2s}));

  const unsigned erased_percent = random.draw_chance(60) ? 0 : 80;
  uint64_t intact_stake = chain.total_stake;
  uint64_t online_stake = chain.total_stake;
  uint64_t witness_stake = 0;
  for (ClusterMember* validator : validators) {
    const uint64_t stake = chain.membership.validators[validator->get_id().index].stake;
    if (chain.is_quorum(intact_stake) || random.draw_chance(erased_percent)) {
      intact_stake -= stake;
      validator->restore_disk({});
      validator->restart();
    } else if (chain.is_quorum(online_stake - stake) && random.draw_chance(30)) {
      online_stake -= stake;
      validator->host.lose_power();
    } else {
      witness_stake += stake;
      if (random.draw_chance(30)) validator->restart();
    }
  }
  // Without witnesses, a recovery relies on the holders' certificates.
  const bool has_witnesses = !chain.is_quorum(chain.total_stake - witness_stake);
  if (has_witnesses && random.draw_chance(70)) {
    for (const ClusterMember* holder : holders) holder->host.lose_power();
    start_members(holders);
  }

  RecoveryOperator governance(cluster);
  DraftRequest request;
  if (!has_witnesses) request.accepted_warnings = {"witnesses_missing", "nodes_missing"};
  const RecoveryDraft first = governance.create_draft(request);
  if (random.draw_chance(50)) validators.front()->restart();
  const RecoveryDraft second = governance.create_draft(request);
  if (random.draw_chance(50)) PROOFLEDGER_CHECK(governance.apply_draft(first), "the first recovery was refused");
  if (random.draw_chance(50)) start_members(validators);
  cluster.run_for(random.draw_duration({0s, 2s}));
  governance.apply_unless_resumed(second);
  const Height height = cluster.get_finalized_height();
  cluster.wait_until("the chain resumes", [&] { return cluster.get_finalized_height() > height; });
  start_members(validators);
}

void apply_late_recovery(SimulatedCluster& cluster, SeededRandom& random) {
  const auto [holders, validators] = restart_faulty_members(cluster, random);
  cluster.run_for(random.draw_duration({200ms, 2s}));
  for (const ClusterMember* validator : validators) validator->host.crash();
  const BackupMap disks = back_up_disks(validators);
  for (ClusterMember* validator : validators) validator->restore_disk({});
  start_members(validators);
  RecoveryOperator governance(cluster);
  const RecoveryDraft draft =
      governance.create_draft({.accepted_warnings = {"witnesses_missing", "blocks_conflict", "recipient_uncertain"}});

  for (ClusterMember* validator : validators) validator->restore_disk(disks.at(validator->get_id()));
  start_members(validators);
  cluster.wait_until("a holder has passed the kept blocks",
                     [&] { return holders.front()->get_number("finalized_height") > draft.get_kept_height(); });
  if (random.draw_chance(50)) holders.back()->restart();
  const Status status = governance.apply_draft(draft);
  PROOFLEDGER_CHECK(!status && status.error().code == "recovery_outdated", "the late recovery is not refused");
  cluster.finish();
  PROOFLEDGER_CHECK(
      cluster.get_checker().get_ledger().get_model().get_registry().get_generation() < draft.get_recovery().view_floor,
      "the refused recovery has started its generation");
}

void recover_with_suspension(SimulatedCluster& cluster, SeededRandom& random) {
  const auto [holders, validators] = restart_faulty_members(cluster, random);
  const Registry& registry = cluster.get_checker().get_ledger().get_model().get_registry();
  RecoveryOperator governance(cluster);
  governance.allows_payments = false;
  const DraftRequest request{.accepted_warnings = {"witnesses_missing", "blocks_conflict", "recipient_uncertain"}};
  for (uint64_t loss_count = random.draw_between(1, 2); loss_count != 0; --loss_count) {
    cluster.run_for(random.draw_duration({200ms, 2s}));
    for (ClusterMember* validator : validators) validator->restore_disk({});
    start_members(validators);
    if (random.draw_chance(50)) restore_halted_holders(cluster, holders, random);
    if (random.draw_chance(50)) {
      const RecoveryDraft rehearsal = governance.create_draft(request);
      for (ClusterMember* holder : holders) holder->restart();
      const Status status = governance.apply_draft(rehearsal);
      PROOFLEDGER_CHECK(!status && status.error().code == "recovery_outdated", "a start of other processes is adopted");
    }
    const RecoveryDraft draft = governance.create_draft(request);
    // The other holders pass the start on to one that it does not name.
    if (random.draw_chance(50)) holders.back()->restart();
    const Status status = governance.apply_draft(draft);
    PROOFLEDGER_CHECK(status, "cannot apply the recovery: {}", status.error().message);
    cluster.wait_until("the generation is final",
                       [&] { return registry.get_generation() == draft.get_recovery().view_floor; });
    PROOFLEDGER_CHECK(registry.are_payments_suspended(), "the generation has not suspended payments");
    cluster.wait_until_ready();
  }
  cluster.run_for(random.draw_duration({0s, 1s}));
  governance.resume_payments();
  cluster.finish();
}

void recover_from_unused_records(SimulatedCluster& cluster) {
  const auto get_chain = [&]() -> const ChainContext& {
    return cluster.get_plan().get_chain(cluster.get_final_epoch());
  };
  const auto is_validator = [&](const ClusterMember& member) {
    return member.get_id().role == NodeRole::validator && member.host.is_running() && member.is_member_of(get_chain());
  };
  const auto has_unused_record = [&](const ClusterMember& member) {
    if (!is_validator(member)) return false;
    const std::optional<VotingRecord> record = member.read_durable_voting_record();
    return record && record->view == 0;
  };
  for (Duration elapsed{}; elapsed < 20s; elapsed += 200ms) {
    if (std::ranges::none_of(cluster.get_members(), has_unused_record)) return;
    cluster.run_for(200ms);
  }
  uint64_t stake = 0;
  for (const ClusterMember& member : cluster.get_members() | std::views::filter(is_validator)) {
    if (member.get_fault_name().empty() && member.get_number("has_voting_record") == 1)
      stake += member.get_number("validator_stake");
  }
  if (get_chain().is_quorum(stake)) return;
  RecoveryOperator governance(cluster);
  const Status status = governance.apply_draft(governance.create_draft({.accepted_warnings = {"witnesses_missing"}}));
  PROOFLEDGER_CHECK(status, "cannot apply the recovery: {}", status.error().message);
}

}  // namespace proofledger
