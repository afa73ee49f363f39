#pragma once

#include <atomic>
#include <mutex>

#include "history/block_store.hpp"
#include "objects/object_layout.hpp"

namespace proofledger {

/// The block log of a holder that has object stores. It fetches the offloaded blocks from them, and asks no store that
/// is unreachable; the shippers find out when one is back.
class OffloadingBlockStore final : public BlockStore {
 public:
  struct Dependencies {
    std::unique_ptr<BlockStore> local_store;
    ObjectStores stores;
    FileSystem& file_system;
    std::filesystem::path data_directory;
    Hash chain_id;
  };

  /// No block above the last final header, at `final_height`, counts as offloaded.
  static Result<std::unique_ptr<OffloadingBlockStore>> open(Dependencies dependencies, Height final_height);
  OffloadingBlockStore(Dependencies dependencies, Height offloaded_height)
      : dependencies_(std::move(dependencies)), offloaded_height_(offloaded_height) {}

  const ObjectStores& get_stores() const { return dependencies_.stores; }
  const ObjectKeys& get_keys() const { return keys_; }
  /// Durable. It deletes no block. One thread at a time may call it.
  void raise_offloaded_height(Height height);
  /// Like raise_offloaded_height(). The blocks above `height` are then missing unless the log has them.
  void lower_offloaded_height(Height height);
  /// Returns false if under a tenth of the log's volume is free.
  bool has_free_space() const;
  /// Records that a store lacks an intact object for the block at `height`.
  void report_damage(Height height) const;
  std::optional<Height> take_damaged_height();

  bool has_object_stores() const override { return true; }
  Height get_offloaded_height() const override { return offloaded_height_; }
  Result<OrderedBlockPtr> fetch_block(const BlockKey& key, size_t object_copy_count) const override;

  void append_blocks(std::span<const OrderedBlockPtr> blocks) override { local_.append_blocks(blocks); }
  void set_finalized_height(Height height) override { local_.set_finalized_height(height); }
  void prune_through(Height height) override {
    const std::lock_guard lock(prune_mutex_);
    local_.prune_through(height);
  }
  void remove_segment(Height height) override { local_.remove_segment(height); }
  Result<OrderedBlockPtr> read_block(const BlockKey& key) const override { return local_.read_block(key); }
  bool has_intact_record(const BlockKey& key) const override { return local_.has_intact_record(key); }
  Result<std::vector<Transaction>> read_transactions(const BlockKey& key, uint32_t begin, uint32_t end) const override {
    return local_.read_transactions(key, begin, end);
  }
  bool has_block(const BlockKey& key) const override { return local_.has_block(key); }
  std::vector<BlockKey> list_blocks(Height first_height) const override { return local_.list_blocks(first_height); }
  std::vector<BlockKey> list_next_blocks(Height first_height) const override {
    return local_.list_next_blocks(first_height);
  }

 private:
  const Dependencies dependencies_;
  BlockStore& local_ = *dependencies_.local_store;
  const ObjectKeys keys_{dependencies_.chain_id};
  std::atomic<Height> offloaded_height_;
  /// A holder can both prune and offload, on different threads.
  std::mutex prune_mutex_;
  mutable std::mutex damage_mutex_;
  mutable std::set<Height> damaged_heights_;
};

}  // namespace proofledger
