#pragma once

#include <deque>

#include "availability/peer_table.hpp"
#include "ordering/block_tree.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// The final headers whose blocks the pipeline has yet to finalize. It keeps a bounded window of them in memory, and
/// puts their blocks on the tree's chain.
class FinalHeaderQueue {
 public:
  FinalHeaderQueue(const HolderContext& context, const HeaderStore& store, BlockTree& tree);

  void handle_finalized(const FinalityProof& proof);
  /// Refills the window from the header store.
  void update();

  /// Must follow a change of the tree's root to another snapshot.
  void clear_window() { window_.clear(); }

  /// Returns null if the window is empty.
  const BlockHeader* peek_header() const { return window_.empty() ? nullptr : &window_.front(); }
  /// Returns null unless `height` is in the window.
  const BlockHeader* find_header(Height height) const;
  void pop_header() { window_.pop_front(); }
  /// Returns the height that consensus has finalized.
  Height get_final_height() const { return final_height_; }

 private:
  void append_headers(std::span<const BlockHeader> headers);

  const HolderContext& context_;
  const HeaderStore& store_;
  BlockTree& tree_;
  JobQueue& queue_;
  std::deque<BlockHeader> window_;
  Height final_height_;
  bool is_reading_ = false;
};

}  // namespace proofledger
