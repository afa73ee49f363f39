#pragma once

#include "backup/object_listing.hpp"
#include "objects/chain_heads.hpp"

namespace proofledger {

/// One line of descent among the objects of a chain id. Each restore that loses blocks starts another.
struct Branch {
  /// The names of its header runs, ascending from the child of the genesis.
  std::vector<HeaderName> run_names;
  /// The heads that are not on it, by descending generation and height.
  std::vector<ChainHead> other_heads;
  /// The objects from the segment of the newest head on, unless the caller has given the head.
  ChainObjects newest_objects;
};

/// The result keeps the last run that it has read, and refers to the arguments.
BranchHeaderReader make_header_reader(const ObjectStores& stores, const ObjectKeys& keys, const Branch& branch);

/// Follows the hashes of the headers from `head` to the genesis. Without `head`, it takes the highest head of the
/// highest generation, and fails with "history_forked" if classify_head() finds another one conflicting. It repeats
/// that among the heads which extend the selected one. Every store must then answer, because any may have the newest
/// head. A store may also have lost that head, so it continues with the runs above it, and fails with "history_forked"
/// if one of them that is not older is on another branch or follows a recovery. Fails with "history_missing" if there
/// is no head. Blocking.
Result<Branch> select_branch(const ObjectStores& stores, const ChainContext& chain, std::optional<HeaderName> head);

}  // namespace proofledger
