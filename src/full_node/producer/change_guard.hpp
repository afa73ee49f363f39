#pragma once

#include "availability/custody_tracker.hpp"
#include "ordering/batch_pool.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Keeps a holder from ordering or attesting an unsafe change: one that governance has signed, but that would leave
/// final blocks with too few copies. Admission refuses it too, but a faulty producer skips admission, and a holder can
/// fail after it. See journal/decisions/ordering/custody.md.
///
/// A refusal lapses only after a restart. Holders judge by heartbeats, so they can disagree. A change that has stalled
/// finality through the view of an honest leader is therefore suspended: leaders drop it for a time, even if they find
/// it safe.
///
/// Heartbeats lag, so they do not prove the copies of the latest blocks. A holder therefore attests its own removal
/// only after block_copy_count_min holders that stay have attested that block. Every custody certificate of the block
/// then implies that many copies among them: it has either an honest removed signer, or enough signers that stay.
///
/// Likewise, no holder orders or attests a generation's start that it has not adopted, such as that of a rehearsal.
class ChangeGuard {
 public:
  using StartPredicate = std::function<bool(const StartGeneration&)>;
  using DeltaPredicate = std::function<bool(const MembershipDelta&)>;
  struct ChainCheck {
    /// The chain has no unsafe change up to this height.
    Height accepted_height = 0;
    /// True if the next block has one. False if there is no such block, or its data or attestations are missing.
    bool is_next_refused = false;
  };

  ChangeGuard(const HolderContext& holder, const BlockTree& tree, BatchPool& pool, const CustodyTracker& custody,
              bool allows_copy_loss, DeltaPredicate removes_needed_copies, StartPredicate is_unadopted_start)
      : holder_(holder),
        tree_(tree),
        pool_(pool),
        custody_(custody),
        allows_copy_loss_(allows_copy_loss),
        removes_needed_copies_(std::move(removes_needed_copies)),
        is_unadopted_start_(std::move(is_unadopted_start)) {}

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
  bool has_unadopted_start(std::span<const Transaction> transactions) const;
  bool is_unsafe(const MembershipDelta& delta) const;
  bool is_suspended(const MembershipDelta& delta) const;
  /// Returns false if `block` has an unsafe change.
  bool check_block(const Block& block, View view);
  /// Returns true if `block` removes this holder, and under block_copy_count_min holders that stay have attested it.
  bool awaits_remaining_holders(const Block& block) const;
  /// Records that a block with `delta` has no custody in `view`.
  void record_pending_change(const MembershipDelta& delta, View view);

  const HolderContext& holder_;
  const BlockTree& tree_;
  BatchPool& pool_;
  const CustodyTracker& custody_;
  bool allows_copy_loss_;
  DeltaPredicate removes_needed_copies_;
  StartPredicate is_unadopted_start_;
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
