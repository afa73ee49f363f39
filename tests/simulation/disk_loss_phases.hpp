#pragma once

// Phases of a random scenario in which more disks are lost than FaultInjector may damage. Each begins with a ready
// cluster under load, and ends with every member of the last epoch running.

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Gives every holder and validator an empty or old disk, and waits only for that node's readiness before the next.
/// Checks the copies of every final block at each step.
void replace_disks_in_turn(SimulatedCluster& cluster, SeededRandom& random);

/// Erases holders after they have attested blocks, and long before those are proven.
void erase_signers_before_proof(SimulatedCluster& cluster, SeededRandom& random);

/// Runs only validators that were offline or have old or empty disks, often with old disks on all holders too. Finality
/// may halt. Then the other nodes and the holders' newest disks return, and governance ends a halt.
void roll_back_majority(SimulatedCluster& cluster, SeededRandom& random);

/// Rolls back the block devices of one failure domain's holders and of most validators, in the middle of a round, while
/// another domain and the other validators become unreachable. Finality may halt until those return.
void roll_back_failure_domain(SimulatedCluster& cluster, SeededRandom& random);

/// Erases validators with a third of the stake or more in the middle of a round, while others are offline and the
/// holders may lose their newest certificates. Governance signs two recoveries, and applies the second or both.
void lose_voting_records(SimulatedCluster& cluster, SeededRandom& random);

/// Signs a recovery while all validators have empty disks, as a rehearsal does. Their own disks then return, and the
/// chain resumes. The recovery must be refused, and must start no generation.
void apply_late_recovery(SimulatedCluster& cluster, SeededRandom& random);

/// Erases all validators once or twice in a row, may restore all holders too, and recovers with a suspension of
/// payments, which governance ends.
/// A draft whose holders have restarted since, which equals that of a rehearsal, must be refused first.
void recover_with_suspension(SimulatedCluster& cluster, SeededRandom& random);

/// A validator that has never signed counts as an empty disk, which FaultInjector does not budget for. Signs a recovery
/// only if such a one abstains, and the honest validators with voting records are no quorum.
void recover_from_unused_records(SimulatedCluster& cluster);

}  // namespace proofledger
