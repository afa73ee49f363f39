#pragma once

#include "availability/peer_table.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Syncs this holder's finality certificates, and tracks how far the other holders have synced theirs. A receipt waits
/// for get_quorum_height(), so that no rollback of disks can hide its block; see consensus/join_endorsement.hpp.
class FinalitySyncTracker {
 public:
  /// Everything in `header_store` must be durable. `on_synced` is called when get_own_height() has risen.
  FinalitySyncTracker(const HolderContext& context, HeaderStore& header_store, Callback on_synced);

  /// Syncs what was appended to the header store.
  void start_sync();
  void set_peer_height(uint32_t holder_index, Height height) { heights_[holder_index] = height; }
  Height get_own_height() const { return heights_[context_.self_index]; }
  /// Returns the highest height that a release quorum of holders, in at least two failure domains, has synced.
  Height get_quorum_height() const;

 private:
  const HolderContext& context_;
  HeaderStore& header_store_;
  Callback on_synced_;
  JobQueue& queue_;
  size_t running_operation_count_ = 0;
  /// By holder index.
  std::vector<Height> heights_;
};

}  // namespace proofledger
