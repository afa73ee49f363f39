#pragma once

// Relates the heads in object stores to one branch. `download` and the holders' checks share this rule. Blocking.

#include <functional>

#include "objects/object_layout.hpp"

namespace proofledger {

enum class HeadRelation : uint8_t {
  /// The head is a header of the branch.
  ancestor,
  descendant,
  /// It is on another branch, has a lower generation, and is older than the branch's first block after the fork.
  superseded,
  /// It is on another branch, which may have payments that the branch has lost without declaring it.
  conflicting,
};

/// Returns the header of a branch at a height from 1 to that of its head.
using BranchHeaderReader = std::function<Result<BlockHeader>(Height)>;

Result<HeaderRun> read_header_run(const ObjectStores& stores, const ObjectKeys& keys, const HeaderName& name);

/// Relates `head` to the branch that ends at `branch_head`. It reads the runs of `head` only if that is no ancestor.
Result<HeadRelation> classify_head(const ObjectStores& stores, const ObjectKeys& keys, const ChainHead& head,
                                   const ChainHead& branch_head, const BranchHeaderReader& read_branch_header);

}  // namespace proofledger
