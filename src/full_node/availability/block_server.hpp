#pragma once

#include "availability/peer_table.hpp"
#include "history/block_store.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Answers other holders' requests for manifests and blocks. Answers are verified by hash, so even a holder that has
/// not caught up may give them.
class BlockServer {
 public:
  BlockServer(const HolderContext& context, const BlockStore& store, const BlockTree& tree);

  /// `handler` gets the height of each requested block that the store lacks or cannot read.
  void set_read_failure_handler(std::function<void(Height)> handler) { on_read_failure_ = std::move(handler); }
  /// `find_block` returns a block that has left the tree and is still in memory, or null.
  void set_block_cache(std::function<OrderedBlockPtr(const BlockKey&)> find_block) {
    find_cached_block_ = std::move(find_block);
  }
  void handle_manifest_request(uint32_t sender_index, const ManifestRequest& request) const;
  void handle_block_request(uint32_t sender_index, BlockRequest request);

 private:
  const HolderContext& context_;
  const BlockStore& store_;
  const BlockTree& tree_;
  JobQueue& queue_;
  /// Waits for object stores, which must not delay the blocks that finality needs.
  JobQueue& offloaded_queue_;
  std::function<void(Height)> on_read_failure_ = [](Height) {};
  std::function<OrderedBlockPtr(const BlockKey&)> find_cached_block_ = [](const BlockKey&) { return nullptr; };
  /// For each holder, the number of its block requests in the queues.
  std::vector<uint32_t> request_counts_;
};

}  // namespace proofledger
