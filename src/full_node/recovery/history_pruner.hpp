#pragma once

#include "recovery/custody_checker.hpp"
#include "runtime/node.hpp"

namespace proofledger {

struct RetentionPolicy {
  /// The newest final blocks that are kept; 0 keeps all.
  uint64_t block_count = 0;
  /// Archives, each in another failure domain, that must hold a block before it is pruned.
  uint32_t archive_count = 0;
  uint64_t block_segment_height_count = BlockStore::default_segment_height_count;
};

/// Prunes whole segments of old final blocks, with their headers and index rows. A segment goes when an own snapshot is
/// above it, enough archives claim to have indexed it, and they have passed a check for each of its final blocks
/// that this holder has. Blocks that it never had cost no copy, so a new producer skips them without a check.
///
/// The pruned height of the header store is the commit point. The other stores follow it, again after each start. A
/// validator writes that file too, so a second one, at the top of the data directory, first records the verification.
class HistoryPruner {
 public:
  HistoryPruner(RecoveryContext& context, JobQueue& queue, const RetentionPolicy& policy);

  /// `snapshot_height` is that of the newest own final snapshot, or 0.
  void update(Height snapshot_height);
  /// Returns HistoryClaim::can_prune.
  bool can_prune() const;
  CustodyChecker& get_checker() { return checker_; }
  const CustodyChecker& get_checker() const { return checker_; }
  void add_status(NodeStatus& status) const;

 private:
  bool is_enabled() const {
    return policy_.block_count != 0 && !context_.get_holder(context_.holder.self_index).is_archive;
  }
  /// Returns the end of the last segment that has no height above `height`, or 0.
  Height round_down(Height height) const { return height - height % policy_.block_segment_height_count; }
  std::set<uint32_t> list_archives(Height last_height) const;
  bool are_enough_archives(const auto& holder_indexes) const;
  /// Returns the highest segment end, up to `height_max`, that enough archives claim.
  Height find_claimed_height(Height height_max) const;
  /// Returns true if the archives that passed the checks may have left the membership, or be about to.
  bool is_membership_changing() const { return context_.is_membership_changing(verification_epoch_); }
  void verify_next_blocks(Height target_height);
  void check_archives(std::vector<Height> heights);
  void finish_verification(Height height);
  void prune_stores(Height height);

  RecoveryContext& context_;
  JobQueue& queue_;
  RetentionPolicy policy_;
  CustodyChecker checker_;
  bool is_active_ = false;
  bool has_failed_ = false;
  TimePoint next_time_ = TimePoint::min();
  /// That of the last update(). A new snapshot is considered before `next_time_`.
  Height snapshot_height_ = 0;
  /// The archives hold the blocks up to this height.
  Height verified_height_;
  /// The epoch in which the verification of the unpruned blocks began.
  Epoch verification_epoch_ = 0;
  /// Blocks that the policy and the snapshot release, and that are not pruned.
  uint64_t overdue_block_count_ = 0;
};

}  // namespace proofledger
