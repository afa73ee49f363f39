#pragma once

#include <map>
#include <set>

#include "availability/block_writer.hpp"
#include "availability/source_selector.hpp"
#include "ordering/batch_pool.hpp"

namespace proofledger {

/// Obtains the manifests and data that the tree lacks: from the batch pool, the local disk, or any holder, with
/// failover.
class BlockFetcher {
 public:
  struct Dependencies {
    const HolderContext& context;
    BlockTree& tree;
    const BatchPool& pool;
    const BlockStore& store;
    BlockWriter& writer;
    /// Blocks up to this height may be on disk from before the start.
    Height stored_height = 0;
  };

  explicit BlockFetcher(const Dependencies& dependencies);

  /// Fetches the data of the chain's next blocks above `executed_height`, the ancestry of `missing_manifest`, and
  /// repairs. It stores no uncertified block above `accepted_height`, because after a restart a stored block counts as
  /// one whose timestamp was accepted.
  void update(Height executed_height, Height accepted_height, const std::optional<BlockKey>& missing_manifest);
  /// Sets the holder that is asked when no other claims to have a block.
  void set_leader(uint32_t leader_index) { leader_index_ = leader_index; }
  /// Sets the round trip of Channel::bulk that a faulty minority cannot raise, and the part of it that is queueing.
  /// Timeouts grow with them, because a request for data that is queued on congested links would add to the congestion.
  /// See journal/decisions/ordering/data-path.md.
  void set_link_delays(Duration round_trip, Duration queue_delay);
  /// While throttled, only one block of the chain is fetched from other holders at a time.
  void set_throttled(bool is_throttled) { is_throttled_ = is_throttled; }
  /// Returns true if the block is being fetched from other holders, because the local disk lacks an intact copy.
  bool is_fetching_remotely(const BlockKey& key) const;
  /// Makes the next update read `key` from the disk, where another part has stored it.
  void handle_stored(const BlockKey& key) {
    stored_height_ = std::max(stored_height_, key.height);
    downloads_.erase(key);
  }
  /// Fetches and stores a new copy of a final block.
  void request_repair(const BlockKey& key);
  /// Returns false if the block has arrived already.
  bool cancel_repair(const BlockKey& key) { return repairs_.erase(key) != 0; }
  /// Returns true from request_repair() until the new copy is durable.
  bool is_repairing(const BlockKey& key) const { return repairs_.contains(key) || written_repairs_.contains(key); }
  uint64_t get_repaired_count() const { return repaired_count_; }
  uint64_t get_request_count() const { return request_count_; }
  const SourceSelector& get_sources() const { return sources_; }
  /// Replaces the unfinalized blocks that are fetched and stored although they are not on the chain.
  void set_fork_blocks(std::vector<BlockKey> keys) { fork_blocks_ = std::move(keys); }

  Status handle_manifests(ManifestResponse response);
  /// `manifest` must be valid.
  void handle_batches(const Manifest& manifest, const std::vector<BatchPtr>& batches);
  void handle_missing(uint32_t sender_index, const BlockKey& key);

 private:
  struct Attempts : SourceSelector::Attempts {
    TimePoint next_time;
    /// True if the data may be queued on Channel::bulk, so that get_transit_time() is added to next_time.
    bool is_in_transit = false;
  };
  struct Download {
    std::optional<Manifest> manifest;
    /// One for each batch hash of the manifest; null if missing.
    std::vector<BatchPtr> batches;
    bool is_reading_disk = false;
    bool is_contradictory = false;
    Attempts attempts;
  };

  Download& start_download(const BlockKey& key);
  bool may_store_block(const BlockKey& key) const;
  void read_from_disk(const BlockKey& key);
  void update_download(const BlockKey& key, Download& download);
  void store_block(OrderedBlockPtr block);
  void request_manifests(const BlockKey& key);
  std::optional<uint32_t> start_attempt(Attempts& attempts, Height height);
  Duration get_transit_time(const Attempts& attempts) const;
  bool has_data(const BlockKey& key) const;

  const HolderContext& context_;
  BlockTree& tree_;
  const BatchPool& pool_;
  const BlockStore& store_;
  BlockWriter& writer_;
  JobQueue& read_queue_;
  SourceSelector sources_{context_};
  Height stored_height_;
  Height accepted_height_ = 0;
  uint32_t leader_index_;
  Duration round_trip_{};
  Duration queue_delay_{};
  bool is_throttled_ = false;
  std::map<BlockKey, Download> downloads_;
  std::set<BlockKey> repairs_;
  /// The repairs whose data has arrived but is not durable yet.
  std::set<BlockKey> written_repairs_;
  uint64_t repaired_count_ = 0;
  uint64_t request_count_ = 0;
  std::vector<BlockKey> fork_blocks_;
  BlockKey requested_manifest_;
  Attempts manifest_attempts_;
};

}  // namespace proofledger
