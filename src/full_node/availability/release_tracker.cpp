#include "availability/release_tracker.hpp"

#include <algorithm>

#include "availability/answer_quorums.hpp"
#include "chain/vote_tips.hpp"

namespace proofledger {

ReleaseTracker::ReleaseTracker(const HolderContext& context, const BlockTree& tree, HeaderStore& header_store)
    : context_(context),
      tree_(tree),
      finality_{.height = header_store.get_last_header().height},
      granted_heights_(producer_count_max),
      grantors_(producer_count_max),
      syncs_(context, header_store, [this] {
        send_grants();
        update_released_height();
      }) {
  context.runtime.scheduler.schedule_periodic(holder_status_interval, [this] { send_grants(); });
}

void ReleaseTracker::update_stored_height() {
  // The periodic grants suffice for a holder that is catching up.
  if (sent_stored_height_ < finality_.height && get_stored_height() >= finality_.height) send_grants();
  if (released_height_ < finality_.height) update_released_height();
}

void ReleaseTracker::handle_proposal(const Vote& vote) {
  proposal_ = {vote.epoch, vote.rank, get_commit_tip(vote).height};
  if (proposal_.height > finality_.height) send_grants();
}

void ReleaseTracker::handle_finalized(const FinalityProof& proof) {
  finality_ = {proof.certificate.vote.epoch, proof.certificate.vote.rank, proof.headers.back().height};
  syncs_.start_sync();
  send_grants();
  update_released_height();
}

void ReleaseTracker::handle_grant(uint32_t sender_index, const ReleaseGrant& grant) {
  grantors_[sender_index].last_grant = grant;
  syncs_.set_peer_height(sender_index, grant.synced_height);
  if (released_height_ < finality_.height) update_released_height();
}

void ReleaseTracker::start_epoch(std::span<const uint32_t> replaced_indexes) {
  for (const uint32_t index : replaced_indexes) {
    grantors_[index] = {};
    syncs_.set_peer_height(index, 0);
  }
  update_released_height();
}

Height ReleaseTracker::find_replicated_height() const {
  const std::vector<ProducerMember>& holders = context_.chain->membership.producers;
  std::vector<Height> heights{get_stored_height()};
  for (uint32_t index = 0; index < holders.size(); ++index) {
    if (index == context_.self_index || holders[index].is_vacant() || !context_.peers.is_connected(index)) continue;
    heights.push_back(grantors_[index].last_grant.stored_height);
  }
  if (heights.size() < block_copy_count_min) return 0;
  std::ranges::sort(heights, std::greater());
  return heights[block_copy_count_min - 1];
}

void ReleaseTracker::send_grants() {
  sent_stored_height_ = get_stored_height();
  const SharedBytes full_grant = encode_shared<OrderingMessage>(
      ReleaseGrant{finality_.height, proposal_, sent_stored_height_, syncs_.get_own_height()});
  const SharedBytes final_grant =
      encode_shared<OrderingMessage>(ReleaseGrant{finality_.height, {}, sent_stored_height_, syncs_.get_own_height()});
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (index == context_.self_index || !context_.peers.is_connected(index)) continue;
    // Reads wait for the finality of whatever a silent holder was granted.
    const bool is_live = context_.peers.is_live(index);
    if (is_live) granted_heights_[index] = std::max(granted_heights_[index], proposal_.height);
    context_.peers.send(index, Channel::ordering, is_live ? full_grant : final_grant);
  }
}

void ReleaseTracker::update_released_height() {
  const Membership& membership = context_.chain->membership;
  grantors_[context_.self_index].height = finality_.height;
  std::vector<Height> heights;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (membership.producers[index].is_vacant()) continue;
    auto& [grant, height] = grantors_[index];
    height = std::max(height, grant.final_height);
    // A restarted grantor has forgotten its grants. Its catch-up covers the certificates up to the rank of any proposal
    // that it had seen, but not a later certificate for the same height.
    if (finality_.rank != Rank() &&
        std::tie(grant.proposal.epoch, grant.proposal.rank) >= std::tie(finality_.epoch, finality_.rank)) {
      height = std::max(height, std::min(grant.proposal.height, finality_.height));
    }
    heights.push_back(height);
  }
  std::ranges::sort(heights, std::greater());
  const Height height = std::min(
      {heights[compute_answer_quorums(membership).release_count - 1], finality_.height, find_replicated_height()});
  const Height synced_height = std::min(height, syncs_.get_quorum_height());
  if (height <= releasable_height_ && synced_height <= released_height_) return;
  releasable_height_ = std::max(releasable_height_, height);
  released_height_ = std::max(released_height_, synced_height);
  context_.request_update();
}

}  // namespace proofledger
