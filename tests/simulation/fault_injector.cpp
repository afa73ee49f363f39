#include "simulation/fault_injector.hpp"

#include "faults/faults.hpp"

namespace proofledger {
namespace {

std::vector<ClusterMember*> list_running_aggregators(const std::vector<ClusterMember*>& members) {
  std::vector<ClusterMember*> aggregators;
  std::ranges::copy_if(members, std::back_inserter(aggregators), [](const ClusterMember* member) {
    return member->get_id().role == NodeRole::aggregator && member->host.is_running();
  });
  return aggregators;
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {
  for (ClusterMember& member : cluster.get_members()) members_.push_back(&member);
  select_untrusted_members();
  const auto enable_some = [this](unsigned percent, std::initializer_list<Injection> injections) {
    for (const Injection injection : injections) {
      if (random_.draw_chance(percent)) injections_.push_back(injection);
    }
  };
  const bool targets_consensus = random_.draw_chance(40);
  while (injections_.empty()) {
    enable_some(targets_consensus ? 7 : 35,
                {&FaultInjector::crash_node, &FaultInjector::cut_power, &FaultInjector::cut_power_of_many_nodes,
                 &FaultInjector::pause_node, &FaultInjector::slow_down_node, &FaultInjector::shift_wall_clock,
                 &FaultInjector::break_links, &FaultInjector::partition_network, &FaultInjector::arm_disk_fault,
                 &FaultInjector::fill_disk, &FaultInjector::damage_disk, &FaultInjector::start_twin});
    enable_some(35, {&FaultInjector::start_byzantine_behavior});
    enable_some(targets_consensus ? 60 : 7,
                {&FaultInjector::cut_power_after_votes, &FaultInjector::restore_disks_after_votes,
                 &FaultInjector::isolate_leader_mid_round, &FaultInjector::delay_consensus_step,
                 &FaultInjector::start_all_twins});
  }
}

void FaultInjector::inject_fault() {
  for (const ClusterMember* member : untrusted_members_) {
    if (random_.draw_chance(20)) backups_[member->get_id()] = member->back_up_disk();
  }
  (this->*random_.draw_element(injections_))();
}

void FaultInjector::stop_faults() {
  has_stopped_ = true;
  while (!recoveries_.empty()) run_recovery(recoveries_.begin()->first);
  for (const ClusterMember* twin : twins_) twin->host.crash();
  for (ClusterMember* member : members_) {
    member->start_if_stopped();
    member->host.get_logger().info("simulator: faults stop");
  }
}

void FaultInjector::select_untrusted_members() {
  const ChainContext& chain = cluster_.get_chain();
  size_t producer_count = 0;
  uint64_t trusted_stake = chain.total_stake;
  std::vector<ClusterMember*> candidates = members_;
  while (!candidates.empty()) {
    ClusterMember* member = random_.draw_element(candidates);
    std::erase(candidates, member);
    const auto [role, index] = member->get_id();
    if (role == NodeRole::producer && producer_count + 1 < get_view_request_threshold(chain)) {
      ++producer_count;
      untrusted_members_.push_back(member);
    } else if (role == NodeRole::validator &&
               chain.is_quorum(trusted_stake - chain.membership.validators[index].stake)) {
      trusted_stake -= chain.membership.validators[index].stake;
      untrusted_members_.push_back(member);
    } else if (role == NodeRole::aggregator) {
      untrusted_members_.push_back(member);
    }
  }
}

ClusterMember& FaultInjector::draw_member() {
  if (random_.draw_chance(30)) return cluster_.get_leader();
  const std::vector<ClusterMember*> aggregators = list_running_aggregators(members_);
  return *random_.draw_element(!aggregators.empty() && random_.draw_chance(50) ? aggregators : members_);
}

ClusterMember* FaultInjector::draw_untrusted_member() {
  const std::vector<ClusterMember*> aggregators = list_running_aggregators(untrusted_members_);
  if (!aggregators.empty() && random_.draw_chance(50)) return random_.draw_element(aggregators);
  return untrusted_members_.empty() ? nullptr : random_.draw_element(untrusted_members_);
}

void FaultInjector::schedule_recovery(Callback callback) {
  const uint64_t recovery_id = next_recovery_id_++;
  recoveries_[recovery_id] = std::move(callback);
  const Duration duration = random_.draw_duration({0s, random_.draw_chance(50) ? 500ms : 6s});
  cluster_.get_simulator().schedule(duration, [this, recovery_id] { run_recovery(recovery_id); });
}

void FaultInjector::run_recovery(uint64_t recovery_id) {
  if (const auto entry = recoveries_.extract(recovery_id)) entry.mapped()();
}

void FaultInjector::schedule_restart(ClusterMember& member) {
  schedule_recovery([&member] { member.start_if_stopped(); });
}

void FaultInjector::crash_node() {
  ClusterMember& member = draw_member();
  member.host.crash();
  schedule_restart(member);
}

void FaultInjector::cut_power() {
  ClusterMember& member = draw_member();
  member.host.lose_power();
  schedule_restart(member);
}

void FaultInjector::cut_power_of_many_nodes() {
  const unsigned percent = random_.draw_chance(50) ? 100 : 50;
  for (ClusterMember* member : members_) {
    if (!random_.draw_chance(percent)) continue;
    member->host.lose_power();
    schedule_restart(*member);
  }
}

void FaultInjector::pause_node() {
  SimulatedHost& host = draw_member().host;
  host.pause();
  schedule_recovery([&host] { host.resume(); });
}

void FaultInjector::slow_down_node() {
  SimulatedHost& host = draw_member().host;
  host.get_logger().info("simulator: CPU and disk slow down");
  host.settings.cpu_slowdown = static_cast<double>(random_.draw_between(2, 100));
  host.settings.job_duration.maximum = random_.draw_duration({1ms, 100ms});
  host.settings.sync_duration.maximum = random_.draw_duration({10ms, 500ms});
  schedule_recovery([&host] {
    const HostSettings defaults;
    host.settings.cpu_slowdown = defaults.cpu_slowdown;
    host.settings.job_duration = defaults.job_duration;
    host.settings.sync_duration = defaults.sync_duration;
  });
}

void FaultInjector::shift_wall_clock() {
  SimulatedHost& host = draw_member().host;
  host.settings.wall_clock_offset = random_.draw_duration({0s, 48h}) - 24h;
  host.get_logger().info("simulator: wall clock offset is {} s", host.settings.wall_clock_offset / 1s);
}

void FaultInjector::break_links() {
  SimulatedHost& host = draw_member().host;
  host.get_logger().info("simulator: links break");
  for (SimulatedHost* peer : cluster_.get_simulator().get_hosts()) {
    if (random_.draw_chance(50)) cluster_.get_network().break_link(host, *peer);
  }
}

void FaultInjector::partition_network() {
  HostList first_side{&draw_member().host};
  HostList second_side;
  const unsigned first_side_percent = random_.draw_chance(50) ? 0 : 40;
  // Hosts on neither side reach both.
  const unsigned second_side_percent = random_.draw_chance(50) ? 100 : 60;
  for (SimulatedHost* host : cluster_.get_simulator().get_hosts()) {
    if (host == first_side.front()) continue;
    if (random_.draw_chance(first_side_percent)) {
      first_side.push_back(host);
    } else if (random_.draw_chance(second_side_percent)) {
      second_side.push_back(host);
    }
  }
  first_side.front()->get_logger().info("simulator: {} hosts with this one are partitioned from {}", first_side.size(),
                                        second_side.size());
  if (random_.draw_chance(50)) std::swap(first_side, second_side);
  SimulatedNetwork& network = cluster_.get_network();
  network.partition_one_way(first_side, second_side);
  if (random_.draw_chance(70)) network.partition_one_way(second_side, first_side);
  schedule_recovery([&network] { network.heal(); });
}

void FaultInjector::arm_disk_fault() {
  ClusterMember& member = draw_member();
  SimulatedFileSystem& disk = member.host.get_file_system();
  const uint64_t successful_count = random_.draw_index(30);
  if (random_.draw_chance(50)) {
    disk.arm_crash(successful_count);
  } else {
    disk.arm_io_error(successful_count);
  }
  schedule_recovery([&member, &disk, loses_power = random_.draw_chance(50)] {
    disk.disarm_fault();
    if (loses_power && !member.host.is_running()) member.host.lose_power();
    member.start_if_stopped();
  });
}

void FaultInjector::fill_disk() {
  ClusterMember& member = draw_member();
  SimulatedFileSystem& disk = member.host.get_file_system();
  disk.set_capacity(disk.get_used_size() + random_.draw_index(10'000));
  schedule_recovery([&member, &disk] {
    disk.set_capacity(std::nullopt);
    member.start_if_stopped();
  });
}

void FaultInjector::damage_disk() {
  ClusterMember* member = draw_untrusted_member();
  if (member == nullptr) return;
  if (member->get_id().role == NodeRole::producer && random_.draw_chance(25)) return member->discard_outcome_index();
  if (random_.draw_chance(40)) {
    for (uint64_t count = random_.draw_between(1, 4); count > 0; --count) member->flip_disk_bit();
  } else {
    member->restore_disk(random_.draw_chance(40) ? DiskBackup() : backups_[member->get_id()]);
  }
  schedule_restart(*member);
}

void FaultInjector::start_byzantine_behavior() {
  ClusterMember* member = draw_untrusted_member();
  if (member == nullptr) return;
  std::vector<std::string_view> names;
  for (const Fault& fault : get_faults()) {
    if (fault.is_randomly_injected && fault.role == member->get_id().role) names.push_back(fault.name);
  }
  member->restart(random_.draw_element(names));
  if (member->get_id().role == NodeRole::producer) {
    rotate_leader_to(*member, cluster_.get_chain().leader_candidates.size());
  }
  if (random_.draw_chance(30)) schedule_recovery([member] { member->restart(); });
}

void FaultInjector::rotate_leader_to(const ClusterMember& producer, size_t attempt_count) {
  const auto restart_leader = [this, &producer, attempt_count] {
    ClusterMember& leader = cluster_.get_leader();
    if (attempt_count == 0 || &leader == &producer || has_stopped_) return;
    leader.host.crash();
    leader.start_if_stopped();
    rotate_leader_to(producer, attempt_count - 1);
  };
  cluster_.get_simulator().schedule(random_.draw_duration({200ms, 700ms}), restart_leader);
}

void FaultInjector::start_twin() {
  ClusterMember* member = draw_untrusted_member();
  if (member == nullptr) return;
  SimulatedHost& twin = cluster_.add_twin(*member).host;
  // Each other host reaches only one of the two.
  SimulatedNetwork& network = cluster_.get_network();
  for (SimulatedHost* host : cluster_.get_simulator().get_hosts()) {
    if (host->get_id() != twin.get_id()) network.partition({host}, {random_.draw_chance(50) ? &twin : &member->host});
  }
  schedule_recovery([&twin, &network] {
    twin.crash();
    network.heal();
  });
}

}  // namespace proofledger
