#pragma once

#include "availability/peer_table.hpp"
#include "ordering/batch_pool.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Keeps a holder from ordering or attesting an unsafe change: one that governance has signed, but that would leave
/// final blocks with too few copies. Admission refuses it too, but a faulty producer skips admission, and a holder can
/// fail after it. See journal/custody.md.
///
/// A refusal lapses only after a restart. Holders judge by heartbeats, so they can disagree. A change that has stalled
/// finality through the view of an honest leader is therefore suspended: leaders drop it for a time, even if they find
/// it safe.
class ChangeGuard {
 public:
  using DeltaPredicate = std::function<bool(const MembershipDelta&)>;
  struct ChainCheck {
    /// The chain has no unsafe change up to this height.
    Height accepted_height = 0;
    /// True if the next block has one, and false if there is no such block or its data is missing.
    bool is_next_refused = false;
  };

  ChangeGuard(const HolderContext& holder, const BlockTree& tree, BatchPool& pool, DeltaPredicate removes_needed_copies)
      : holder_(holder), tree_(tree), pool_(pool), removes_needed_copies_(std::move(removes_needed_copies)) {}

  /// Removes the unsafe and suspended changes that the next block could include from the pool. Their clients resend
  /// them.
  void drop_unsafe_batches();
  /// Checks the blocks above `certified_height`.
  ChainCheck check_chain(Height certified_height, View view);
  /// Returns the height of a block with the suspended change that the last check_chain() found.
  std::optional<Height> find_suspended_height() const;

 private:
  /// Returns the deltas that governance has signed.
  std::vector<const MembershipDelta*> list_signed_deltas(std::span<const Transaction> transactions) const;
  bool is_unsafe(const MembershipDelta& delta) const;
  bool is_suspended(const MembershipDelta& delta) const;
  /// Returns false if `block` has an unsafe change.
  bool check_block(const Block& block, View view);
  /// Records that a block with `delta` has no custody in `view`.
  void record_pending_change(const MembershipDelta& delta, View view);

  const HolderContext& holder_;
  const BlockTree& tree_;
  BatchPool& pool_;
  DeltaPredicate removes_needed_copies_;
  /// This block and its ancestors were accepted in `checked_view_`.
  BlockKey accepted_tip_;
  std::pair<Epoch, View> checked_view_;
  std::optional<View> logged_view_;
  /// The views with a pending change while the final height was `pending_height_`.
  std::set<View> pending_views_;
  Height pending_height_ = 0;
  MembershipDelta suspended_delta_;
  TimePoint suspension_end_time_ = TimePoint::min();
  /// The first checked block of `checked_view_` that has the suspended change.
  std::optional<BlockKey> suspended_block_;
};

}  // namespace proofledger
