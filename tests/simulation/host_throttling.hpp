#pragma once

#include "simulator/simulator.hpp"

namespace proofledger {

/// Pauses `host` for `pause_duration` of every `period`, as a CPU quota does.
inline void pause_periodically(Simulator& simulator, SimulatedHost& host, Duration pause_duration, Duration period) {
  host.pause();
  simulator.schedule(pause_duration, [&host] { host.resume(); });
  simulator.schedule(period, [=, &simulator, &host] { pause_periodically(simulator, host, pause_duration, period); });
}

}  // namespace proofledger
