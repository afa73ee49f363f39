#pragma once

#include "simulator/simulator.hpp"

namespace proofledger {

/// Logs each ballot and certificate when it is first sent, which shows where a view change spends its time.
void log_ballots(Simulator& simulator);

}  // namespace proofledger
