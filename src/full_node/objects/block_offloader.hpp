#pragma once

#include "objects/block_shipper.hpp"

namespace proofledger {

/// A store, and the height up to which it has the chain.
struct ShippedStore {
  std::shared_ptr<ObjectStore> store;
  BlockShipper* shipper = nullptr;
  Height shipped_height = 0;
};

/// Returns the number of failure domains in which one of `stores` has the chain up to `height`.
size_t count_shipped_copies(std::span<const ShippedStore> stores, Height height);

/// Deletes old segments from a holder's block log. A segment goes once each of its blocks was read back intact from
/// stores in block_copy_count_min failure domains, without a failure in between. Blocking; one call at a time.
class BlockOffloader {
 public:
  explicit BlockOffloader(OffloadingBlockStore& block_store) : block_store_(block_store) {}

  /// Verifies the next blocks up to `height_max`, and deletes their segment if they end it. Returns false if there is
  /// nothing to do until the arguments change.
  Result<bool> offload_next_blocks(std::span<const ShippedStore> stores, Height height_max);
  /// Stores the next blocks of the last offloaded segment again, and lowers the offloaded height once it has all. Fails
  /// with "not_found" if no store delivers one.
  Status fetch_back_next_blocks(const HeaderStore& header_store);
  /// Returns the number of heights up to the last `height_max` that are not deleted yet. Thread-safe.
  uint64_t get_overdue_count() const { return overdue_count_; }

 private:
  OffloadingBlockStore& block_store_;
  WorkerPool pool_{object_request_count_max};
  /// Within the segment that is being verified; otherwise 0.
  Height verified_height_ = 0;
  std::atomic<uint64_t> overdue_count_ = 0;
};

}  // namespace proofledger
