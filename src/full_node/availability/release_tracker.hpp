#pragma once

#include "availability/peer_table.hpp"

namespace proofledger {

/// Limits the heights whose receipts and state this holder gives to clients to those that a release quorum has granted,
/// so that every read quorum learns of them. Holders grant a height when they verify its proposal, so the grants travel
/// while the validators vote. See journal/current-answers.md.
class ReleaseTracker {
 public:
  ReleaseTracker(const HolderContext& context, Height final_height);

  /// Never falls.
  Height get_released_height() const { return released_height_; }
  /// Returns, by holder index, the highest proposed height that this process has granted.
  std::span<const Height> get_granted_heights() const {
    return std::span(granted_heights_).first(context_.peers.get_count());
  }

  /// `vote` is that of a verified proposal.
  void handle_proposal(const Vote& vote);
  void handle_finalized(const FinalityProof& proof);
  void handle_grant(uint32_t sender_index, const ReleaseGrant& grant);
  /// `replaced_indexes` are the slots whose holder has changed.
  void start_epoch(std::span<const uint32_t> replaced_indexes);

 private:
  struct Grantor {
    ReleaseGrant last_grant;
    /// The highest height that one of its grants has covered.
    Height height = 0;
  };

  void send_grants();
  void update_released_height();

  const HolderContext& context_;
  /// Of the last finality certificate. Until this process sees one, only the height is set.
  RankedHeight finality_;
  RankedHeight proposal_;
  Height released_height_ = 0;
  std::vector<Height> granted_heights_;
  std::vector<Grantor> grantors_;
};

}  // namespace proofledger
