#pragma once

#include "availability/finality_sync_tracker.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Limits the heights whose receipts and state this holder gives to clients to those that a release quorum has granted,
/// so that every read quorum learns of them. Holders grant a height when they verify its proposal, so the grants travel
/// while the validators vote. See journal/decisions/ordering/current-answers.md.
///
/// Signers can lose their disks while the validators vote, so a height also waits until block_copy_count_min connected
/// holders have confirmed that they store the final block.
class ReleaseTracker {
 public:
  ReleaseTracker(const HolderContext& context, const BlockTree& tree, HeaderStore& header_store);

  /// Never falls.
  Height get_released_height() const { return released_height_; }
  /// Returns the height that is released once enough holders have synced its finality certificate.
  Height get_releasable_height() const { return releasable_height_; }
  Height get_own_synced_height() const { return syncs_.get_own_height(); }
  Height get_quorum_synced_height() const { return syncs_.get_quorum_height(); }
  /// Returns, by holder index, the highest proposed height that this process has granted.
  std::span<const Height> get_granted_heights() const {
    return std::span(granted_heights_).first(context_.peers.get_count());
  }

  /// Call it after the final or the durable height of the tree has changed.
  void update_stored_height();
  /// `vote` is that of a verified proposal.
  void handle_proposal(const Vote& vote);
  void handle_finalized(const FinalityProof& proof);
  void handle_grant(uint32_t sender_index, const ReleaseGrant& grant);
  /// Call it for each new link: the holder may have restarted without its data.
  void forget_stored_height(uint32_t peer_index) { grantors_[peer_index].last_grant.stored_height = 0; }
  /// `replaced_indexes` are the slots whose holder has changed.
  void start_epoch(std::span<const uint32_t> replaced_indexes);

 private:
  struct Grantor {
    ReleaseGrant last_grant;
    /// The highest height that one of its grants has covered.
    Height height = 0;
  };

  Height get_stored_height() const { return std::min(tree_.get_final_height(), tree_.get_durable_height()); }
  /// Returns the highest height that block_copy_count_min holders have confirmed over their current links.
  Height find_replicated_height() const;
  void send_grants();
  void update_released_height();

  const HolderContext& context_;
  const BlockTree& tree_;
  /// Of the last finality certificate. Until this process sees one, only the height is set.
  RankedHeight finality_;
  RankedHeight proposal_;
  Height released_height_ = 0;
  Height releasable_height_ = 0;
  Height sent_stored_height_ = 0;
  std::vector<Height> granted_heights_;
  std::vector<Grantor> grantors_;
  FinalitySyncTracker syncs_;
};

}  // namespace proofledger
