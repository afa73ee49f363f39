#pragma once

// Faults of the servers in a data centre, for the tests and the benchmark of failover.

#include "simulation/link_bottleneck.hpp"
#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Pauses `host` for `pause_duration` of every `period`, as a CPU quota does.
void pause_periodically(Simulator& simulator, SimulatedHost& host, Duration pause_duration, Duration period);

/// Restarts a producer so that it has the behavior `name` of faults/faults.hpp after trigger_behavior().
void install_behavior(SimulatedCluster& cluster, uint32_t producer_index, std::string_view name);
void trigger_behavior(SimulatedHost& host);

/// Returns the names that inject_server_fault() accepts besides those of the producers' behaviors.
std::vector<std::string> list_server_fault_names();
/// A behavior must have been installed on the producers among `victims`.
void inject_server_fault(const std::string& name, const HostList& victims, SimulatedCluster& cluster,
                         LinkBottleneck& bottleneck);

}  // namespace proofledger
