#pragma once

// A store can lose any heads, runs and markers, so a download compares its branch with every object that is listed.

#include "backup/branch_selection.hpp"

namespace proofledger {

struct BranchCoverage {
  /// The blocks that continue the last header of the branch, by their parents' ordering ids.
  std::vector<BlockDescriptor> later_blocks;
  /// Those within one step of that header that follow a missing block. A shipper uploads a step in parallel, so any
  /// interruption can leave them.
  uint64_t detached_block_count = 0;
};

/// Accounts for each listed block and run up to `height_max`: it is on `branch`, is part of the result, or belongs to
/// another branch that is older than the last header. Otherwise it fails with "history_forked", or with the error of
/// the object's read. `branch` must have been selected without a given head. Blocking.
Result<BranchCoverage> check_branch_coverage(const ObjectStores& stores, const ObjectKeys& keys, const Branch& branch,
                                             Height height_max);

}  // namespace proofledger
