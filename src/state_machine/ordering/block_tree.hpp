#pragma once

#include <deque>
#include <map>

#include "ordering/manifest.hpp"

namespace proofledger {

/// Most blocks that a leader orders above the finalized height.
inline constexpr Height tail_block_count_max = 8192;

/// How a block relates to the selected chain.
struct Linkage {
  enum class State : uint8_t {
    /// `key` is the block's highest ancestor on the chain, or the block itself.
    linked,
    /// `key` is the highest ancestor whose manifest is unknown.
    incomplete,
    /// The block forks below the final height, or is too far above it.
    rejected,
  };
  State state = State::rejected;
  BlockKey key;
};

/// The known blocks above the root, on all forks, and the one chain among them that the producer follows. The chain
/// starts with the blocks that are known to be final, and ends at the leader's head.
class BlockTree {
 public:
  struct Entry {
    Manifest manifest;
    /// Null until the data is complete, and for a durable block that is not on the chain.
    OrderedBlockPtr data;
    bool is_durable = false;
  };

  explicit BlockTree(const BlockKey& root) : chain_{root}, final_height_(root.height) {}

  /// `manifest` must be valid.
  void add_manifest(Manifest manifest);
  void add_data(OrderedBlockPtr block);
  void mark_durable(const BlockKey& key);
  const Entry* find_entry(const BlockKey& key) const;

  Linkage find_linkage(const BlockKey& key) const;
  /// If `key` is linked, makes it the tip, though never below the final height.
  Linkage select_tip(const BlockKey& key);
  /// Puts the block after the final height on the chain for good.
  void append_final(const BlockKey& key);
  /// Forgets all blocks up to `height`, which is at most the final height.
  void advance_root(Height height);

  Height get_root_height() const { return chain_.front().height; }
  Height get_final_height() const { return final_height_; }
  /// Returns the height up to which all blocks of the chain are on disk.
  Height get_durable_height() const { return get_root_height() + durable_count_; }
  const BlockKey& get_tip() const { return chain_.back(); }
  /// `height` is between the root's and the tip's, inclusive.
  const BlockKey& get_key(Height height) const { return chain_.at(height - get_root_height()); }
  bool is_on_chain(const BlockKey& key) const;
  /// Changes whenever the result of find_linkage() may change.
  uint64_t get_revision() const { return revision_; }

 private:
  Entry* insert_entry(const BlockKey& key, Manifest manifest);
  void truncate_chain(Height height);
  void release_data_if_unused(const BlockKey& key);
  void extend_durable_prefix();

  std::map<BlockKey, Entry> entries_;
  std::deque<BlockKey> chain_;
  Height final_height_;
  size_t durable_count_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace proofledger
