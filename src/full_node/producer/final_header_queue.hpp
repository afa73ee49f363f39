#pragma once

#include <deque>

#include "availability/peer_table.hpp"
#include "execution/pipeline.hpp"
#include "ordering/block_tree.hpp"
#include "producer/header_gap.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// The final headers whose blocks the pipeline has yet to finalize. It keeps a bounded window of them in memory, and
/// puts their blocks on the tree's chain.
///
/// If no peer repairs a damaged header, it puts the blocks of the HeaderGap on the chain, and repairs the store with
/// the headers that the pipeline computes for them.
class FinalHeaderQueue {
 public:
  static constexpr size_t window_size_target = 256;

  FinalHeaderQueue(const HolderContext& context, HeaderStore& store, const BlockStore& block_store,
                   const Pipeline& pipeline, BlockTree& tree);

  void handle_finalized(const FinalityProof& proof);
  /// Refills the window from the header store.
  void update();

  /// Must follow a change of the pipeline's state to another snapshot.
  void clear_window() {
    window_.clear();
    next_height_ = pipeline_.get_finalized_height() + 1;
    gap_.reset();
    failure_time_.reset();
  }

  /// Returns null if the window is empty.
  const BlockHeader* peek_header() const { return window_.empty() ? nullptr : &window_.front(); }
  /// Returns null unless `height` is in the window.
  const BlockHeader* find_header(Height height) const;
  void pop_header() { window_.pop_front(); }
  /// Returns the height that consensus has finalized.
  Height get_final_height() const { return final_height_; }

 private:
  void append_headers(std::span<const BlockHeader> headers);
  void handle_failed_read();
  void append_gap(HeaderGap gap);
  /// Stores the headers of `gap_` once the pipeline has computed them all.
  void repair_gap();

  const HolderContext& context_;
  HeaderStore& store_;
  const BlockStore& block_store_;
  const Pipeline& pipeline_;
  BlockTree& tree_;
  JobQueue& queue_;
  std::deque<BlockHeader> window_;
  Height final_height_;
  /// The height after the window. The tree's final blocks from this height on belong to a gap.
  Height next_height_;
  std::optional<HeaderGap> gap_;
  /// The time of the first failed read since the last new header or search for a gap.
  std::optional<TimePoint> failure_time_;
  bool is_reading_ = false;
};

}  // namespace proofledger
