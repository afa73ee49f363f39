#pragma once

#include "producer/producer_context.hpp"

namespace proofledger {

/// Ordering by the leader of one view: it selects the tail that it inherits, then appends blocks to it.
class LeaderRole {
 public:
  struct Progress {
    Height proven_height = 0;
    /// Of the order tip of the highest quorum certificate.
    Height ordered_height = 0;
  };

  /// `follows_working_view` says that this process has followed the previous view, and that no lock made it fail.
  LeaderRole(const ProducerContext& context, const ActiveView& view, bool follows_working_view);

  /// Selects the tail, and drops unprovable blocks from it. Returns a block whose manifest must be fetched first, if
  /// any. ConsensusHost explains `inherited_tips`. `recovered_blocks` were on disk at the start.
  std::optional<BlockKey> update_tip(std::span<const BlockKey> inherited_tips,
                                     const std::set<BlockKey>& recovered_blocks);
  /// Orders the next block if one is due. Returns true if it did.
  bool order_block();
  /// Orders a block ahead of its time, so that the proposal that is about to leave includes it. Returns true if it did.
  bool cut_block();
  /// See ConsensusHost.
  std::vector<BlockDescriptor> list_ordered_blocks(const BlockKey& parent, Height height_min,
                                                   const Progress& progress) const;

  bool has_selected_tail() const { return has_selected_tail_; }
  /// Returns true, for a limited time, until the holders have reported and the backlog of the view change is ordered.
  bool is_preparing_view() const;

 private:
  std::optional<BlockKey> select_tail(std::span<const BlockKey> inherited_tips,
                                      const std::set<BlockKey>& recovered_blocks);
  /// Returns the highest block whose first vote round is due.
  Height find_due_height(const Progress& progress) const;
  uint64_t get_block_size_max() const;
  bool can_order_block() const;
  /// Appends `only_batch`, or else batches of the pool.
  bool append_block(const BatchPtr& only_batch = nullptr);
  bool have_holders_reported() const;
  void drop_unprovable_blocks();

  const ProducerContext& context_;
  ActiveView view_;
  bool follows_working_view_;
  TimePoint start_time_;
  bool is_awaiting_reports_ = true;
  bool has_selected_tail_ = false;
  std::optional<TimePoint> last_block_time_;
  uint64_t block_count_ = 0;
  uint64_t backlog_block_size_ = UINT64_MAX;
  TimePoint wake_up_time_;
  /// The tail may include withheld blocks above this height, only because validators may be locked on their ancestors.
  std::optional<Height> available_tail_height_;
  /// The time of the last cut_block(), and that of the next if proposals keep their period.
  TimePoint proposal_time_ = start_time_;
  TimePoint expected_proposal_time_ = start_time_;
};

}  // namespace proofledger
