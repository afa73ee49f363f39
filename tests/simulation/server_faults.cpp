#include "simulation/server_faults.hpp"

#include "faults/triggered_fault.hpp"

namespace proofledger {
namespace {

constexpr const char* trigger_directory = "/fault-trigger";

struct FaultTarget {
  SimulatedHost& host;
  /// All hosts that are not victims, and those of them that are not clients.
  const HostList& others;
  const HostList& other_members;
  Simulator& simulator;
  LinkBottleneck& bottleneck;

  SimulatedNetwork& get_network() const { return simulator.get_network(); }
  bool is_producer() const { return host.get_id().role == NodeRole::producer; }
};

void limit_links(const FaultTarget& target, bool limits_uplink, bool limits_downlink) {
  if (target.is_producer() && limits_uplink) target.bottleneck.limit_uplink(target.host, 50);
  if (target.is_producer() && limits_downlink) target.bottleneck.limit_downlink(target.host, 50);
}

const std::map<std::string, void (*)(const FaultTarget&)> server_faults{
    {"crash", [](const FaultTarget& target) { target.host.crash(); }},
    {"lose-power", [](const FaultTarget& target) { target.host.lose_power(); }},
    {"pause", [](const FaultTarget& target) { target.host.pause(); }},
    {"isolate", [](const FaultTarget& target) { target.get_network().partition({&target.host}, target.others); }},
    {"partition",
     [](const FaultTarget& target) { target.get_network().partition({&target.host}, target.other_members); }},
    {"block-output",
     [](const FaultTarget& target) { target.get_network().partition_one_way({&target.host}, target.other_members); }},
    {"block-input",
     [](const FaultTarget& target) { target.get_network().partition_one_way(target.other_members, {&target.host}); }},
    {"lose-packets", [](const FaultTarget& target) { target.host.settings.site_loss_probability = 0.02; }},
    {"limit-links", [](const FaultTarget& target) { limit_links(target, true, true); }},
    {"limit-uplink", [](const FaultTarget& target) { limit_links(target, true, false); }},
    {"limit-downlink", [](const FaultTarget& target) { limit_links(target, false, true); }},
    {"slow-disk", [](const FaultTarget& target) { target.host.settings.sync_duration = {200ms, 600ms}; }},
    {"throttle", [](const FaultTarget& target) {
       if (target.is_producer()) pause_periodically(target.simulator, target.host, 90ms, 100ms);
     }}};

}  // namespace

void pause_periodically(Simulator& simulator, SimulatedHost& host, Duration pause_duration, Duration period) {
  host.pause();
  simulator.schedule(pause_duration, [&host] { host.resume(); });
  simulator.schedule(period, [=, &simulator, &host] { pause_periodically(simulator, host, pause_duration, period); });
}

void install_behavior(SimulatedCluster& cluster, uint32_t producer_index, std::string_view name) {
  const NodeId id = make_producer_id(producer_index);
  ClusterMember& member = cluster.get_member(id);
  member.is_byzantine = true;
  member.host.settings.decorate_transport = [&cluster, id, fault = find_fault(name).value()](Runtime& runtime) {
    return create_triggered_fault(fault, {runtime, cluster.get_chain(), id, make_test_key_seed(id)}, trigger_directory);
  };
  member.host.restart();
}

void trigger_behavior(SimulatedHost& host) {
  host.get_file_system().create_directories(trigger_directory);
}

std::vector<std::string> list_server_fault_names() {
  std::vector<std::string> names;
  names.reserve(server_faults.size());
  for (const auto& [name, inject] : server_faults) names.push_back(name);
  return names;
}

void inject_server_fault(const std::string& name, const HostList& victims, SimulatedCluster& cluster,
                         LinkBottleneck& bottleneck) {
  HostList others = cluster.get_simulator().get_hosts();
  std::erase_if(others, [&](const SimulatedHost* host) { return std::ranges::count(victims, host) != 0; });
  HostList other_members = others;
  std::erase_if(other_members, [](const SimulatedHost* host) { return host->get_id().role == NodeRole::client; });
  for (SimulatedHost* host : victims) {
    if (const auto fault = server_faults.find(name); fault != server_faults.end()) {
      fault->second({*host, others, other_members, cluster.get_simulator(), bottleneck});
    } else {
      trigger_behavior(*host);
    }
  }
}

}  // namespace proofledger
