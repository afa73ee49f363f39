#pragma once

#include "chain/chain_context.hpp"

namespace proofledger {

struct ScenarioReport {
  uint64_t trace_hash = 0;
  uint64_t event_count = 0;
  size_t fault_count = 0;
  size_t outcome_count = 0;
  Height finalized_height = 0;
  Epoch epoch = 0;
  View view = 0;
  size_t aggregator_count = 0;
  /// Block files that sharding holders have deleted.
  size_t deletion_count = 0;
};

/// The parts of a scenario that can be left out.
struct ScenarioParts {
  bool has_answer_checker = true;
  bool has_disk_loss_phase = true;
  /// Otherwise only some seeds shard their history, because that takes many holders.
  bool forces_sharding = false;
  /// Half of the load has idempotency keys, and snapshots move them to pages.
  bool has_keys = false;
  /// Otherwise only some seeds have distant sites.
  bool forces_sites = false;
  bool has_replicas = false;
};

/// Draws a topology, settings, a workload, membership changes and faults from `seed`, runs them, stops the faults and
/// requires recovery. The reactive adversary also runs with `seed`, against its own validators. Throws CheckFailure.
ScenarioReport run_random_scenario(uint64_t seed, const ScenarioParts& parts = {});

}  // namespace proofledger
