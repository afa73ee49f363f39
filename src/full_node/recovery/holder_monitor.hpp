#pragma once

#include <deque>

#include "recovery/copy_map.hpp"
#include "recovery/recovery_context.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Reports what the heartbeats of all live holders, this one included, say about the copies of final blocks.
class HolderMonitor {
 public:
  explicit HolderMonitor(const RecoveryContext& context);

  /// Returns true if `delta` removes a holder that may have a final block of which the live holders that stay have
  /// under block_copy_count_min copies. Only members serve blocks to each other. A pruned block must also stay in
  /// `pruned_domain_count_min` failure domains, counting that of one new archive. A copy that its holder may delete
  /// does not count.
  bool removes_needed_copies(const MembershipDelta& delta, uint32_t pruned_domain_count_min) const;
  /// Returns true if one of these blocks has under block_copy_count_min copies, on live holders and in their stores.
  bool lacks_copies_between(Height first_height, Height last_height) const;
  /// Returns true if each of these blocks is on the disk of a live holder.
  bool has_local_copies(Height first_height, Height last_height) const;
  /// Returns the own finalized height of 5 to 6 s ago.
  Height get_settled_height() const { return sampled_heights_.front(); }
  void add_status(NodeStatus& status) const;

 private:
  /// Returns the finalized height of 1 to 2 s ago. The heartbeats of a working holder may not cover later blocks yet.
  Height get_reported_height() const;
  /// Returns true if, without the live holders at `removed_indexes`, too few keep some shard for three copies of it to
  /// remain when the tolerated number of them lie. It relies on no claim of blocks, which liars could withhold.
  bool removes_assigned_holders(const MembershipDelta& delta, const std::set<uint32_t>& removed_indexes) const;
  std::vector<Holding> list_live_holdings() const;
  void add_copy_counts(NodeStatus& status) const;

  const RecoveryContext& context_;
  /// The own finalized height in each of the last seconds, oldest first.
  std::deque<Height> sampled_heights_;
  /// The certified height at the same times.
  std::deque<Height> sampled_certified_heights_ = sampled_heights_;
};

}  // namespace proofledger
