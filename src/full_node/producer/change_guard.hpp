#pragma once

#include "availability/peer_table.hpp"
#include "ordering/batch_pool.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Keeps a holder from ordering or attesting an unsafe change: one that governance has signed, but that would leave
/// final blocks with too few copies. Admission refuses it too, but a faulty producer skips admission, and a holder can
/// fail after it. See journal/custody.md.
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

  /// Removes the unsafe changes that the next block could include from the pool. Their clients resend them.
  void drop_unsafe_batches();
  /// Checks the blocks above `settled_height`.
  ChainCheck check_chain(Height settled_height, View view);

 private:
  bool has_unsafe_change(std::span<const Transaction> transactions) const;
  /// Records a refusal in `view`. Returns false if refusals have stalled finality in too many views.
  bool try_refuse_block(View view);

  const HolderContext& holder_;
  const BlockTree& tree_;
  BatchPool& pool_;
  DeltaPredicate removes_needed_copies_;
  /// This block and its ancestors were accepted in `accepted_epoch_`.
  BlockKey accepted_tip_;
  Epoch accepted_epoch_ = 0;
  /// The views with a refusal while the final height was `refusal_height_`.
  std::set<View> refusal_views_;
  Height refusal_height_ = 0;
};

}  // namespace proofledger
