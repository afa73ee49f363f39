// The part of EpochTracker that decides which of its peers' hand-overs a node stores.

#include "membership/epoch_tracker.hpp"
#include "membership/handover_conflict.hpp"

namespace proofledger {
namespace {

/// A holder counts its chain as halted once nothing has become final for this long, while a candidate has waited.
constexpr Duration halt_duration_min = 15s;
constexpr uint64_t halted_tick_count_min = 30;
/// Longer than a bootstrap attempt, in which the node dials every endpoint that it knows.
constexpr Duration second_sender_timeout = 15s;

}  // namespace

// After a restore, one node may have the only copy of a later epoch, and the draft must learn of it. If a holder has
// led the draft to that epoch already, the survey may have a key that only the candidate authorizes.
void EpochTracker::handle_survey(const SignedSurvey& signed_survey) {
  if (is_surveyed_ || !dependencies_.is_chain_running || dependencies_.is_chain_running()) return;
  const auto is_authorized_by = [&](const ChainContext& chain) {
    return signed_survey.survey.epoch == chain.membership.epoch && verify_survey(chain, signed_survey);
  };
  is_surveyed_ = is_authorized_by(*chain_) ||
                 std::ranges::any_of(candidates_.get_candidates(),
                                     [&](const auto& candidate) { return is_authorized_by(*candidate.chain); });
  update_candidates();
  append_next_batch();
}

bool EpochTracker::accept_unrefuted_handover(const std::set<NodeId>& senders, const Handover& handover) {
  if (!dependencies_.find_highest_certificate) return true;
  const std::optional<QuorumCertificate> certificate = dependencies_.find_highest_certificate();
  const Status status = certificate ? check_handover_conflict(certificate->vote, handover) : Status();
  if (status) return true;
  for (const NodeId sender : senders) {
    reject_batch(sender, status.error());
    if (const auto entry = peers_.find(sender); entry != peers_.end() && dependencies_.role == NodeRole::producer) {
      entry->second.refutation = encode_shared(MembershipMessage(HandoverRefutation{*certificate}));
    }
  }
  return false;
}

Result<size_t> EpochTracker::count_own_handovers(std::span<const Handover> handovers) const {
  if (dependencies_.headers == nullptr) return 0;
  Result<size_t> count = count_final_handovers(*dependencies_.headers, handovers);
  if (count != 0U || !dependencies_.is_on_chain) return count;
  const BlockHeader& header = handovers.front().finality.headers.front();
  return dependencies_.is_on_chain({header.height, header.ordering_id}) ? 1 : 0;
}

bool EpochTracker::is_trusted_peer(NodeId peer) const {
  return dependencies_.is_trusted_peer && dependencies_.is_trusted_peer(peer);
}

size_t EpochTracker::count_trusted_handovers(const std::set<NodeId>& senders,
                                             std::span<const Handover> handovers) const {
  if (is_surveyed_ && !dependencies_.is_chain_running()) return handovers.size();
  const bool has_trusted_sender = std::ranges::any_of(senders, [this](NodeId peer) { return is_trusted_peer(peer); });
  // A batch ends at an activation, so it may name no holder that still exists and could be the second sender.
  if (has_trusted_sender && handovers.back().delta.release &&
      dependencies_.runtime.scheduler.get_time() >= sole_sender_time_ + second_sender_timeout) {
    return handovers.size();
  }
  const auto& is_header_linked = dependencies_.is_header_linked;
  return has_trusted_sender && is_header_linked && is_header_linked(handovers.front().finality.headers.front()) ? 1 : 0;
}

std::set<PublicKey> EpochTracker::list_empty_holder_keys() const {
  std::set<PublicKey> keys;
  // The engine has the indexes of `running_epoch_`.
  if (!dependencies_.list_empty_holders || running_epoch_ != stored_epoch_) return keys;
  for (const uint32_t index : dependencies_.list_empty_holders()) {
    keys.insert(chain_->get_identity_key(make_producer_id(index)));
  }
  return keys;
}

bool EpochTracker::is_batch_accepted(const Batch& batch) const {
  const Result<size_t> own_count = count_own_handovers(batch.handovers);
  return own_count && std::max(*own_count, count_trusted_handovers({batch.sender.value()}, batch.handovers)) ==
                          batch.handovers.size();
}

void EpochTracker::add_candidate(NodeId sender, std::vector<Handover> handovers) {
  if (HandoverCandidates::Candidate* candidate = candidates_.find_candidate(handovers)) {
    candidate->sender_time = dependencies_.runtime.scheduler.get_time();
    if (peers_.contains(sender)) candidate->senders.insert(sender);
    return update_candidates();
  }
  is_appending_ = true;
  run_job(
      append_queue_,
      [chain = dependencies_.store.get_chain(), handovers = std::move(handovers)] {
        return HandoverCandidates::verify_candidate(chain, handovers);
      },
      [this, sender](Result<HandoverCandidates::Candidate> candidate) {
        is_appending_ = false;
        if (candidate) {
          candidate->sender_time = dependencies_.runtime.scheduler.get_time();
          if (peers_.contains(sender)) candidate->senders.insert(sender);
          candidates_.add_candidate(std::move(*candidate));
          update_candidates();
          // A node that awaits admission asks the next endpoint at once.
          if (sender == bootstrap_peer && !slot_ && !candidates_.get_candidates().empty()) {
            bootstrap_.expire_attempt();
            bootstrap_.update_attempt(false);
          }
        } else {
          reject_batch(sender, candidate.error());
        }
        append_next_batch();
      });
}

void EpochTracker::update_candidates() {
  if (is_appending_) return;
  std::erase_if(candidates_.get_candidates(), [this](const auto& candidate) { return !update_candidate(candidate); });
}

bool EpochTracker::update_candidate(const HandoverCandidates::Candidate& candidate) {
  const std::vector<Handover>& handovers = candidate.handovers;
  if (!accept_unrefuted_handover(candidate.senders, handovers.front())) return false;
  std::set<PublicKey> following_keys = list_empty_holder_keys();
  // Holders that were restored from before a hand-over cannot resume without it, because the validators have left
  // their epoch. A chain that is halted for another reason still has validators in it.
  std::set<Epoch> voter_epochs;
  for (const auto& [peer, state] : peers_) {
    const bool carries_votes = peer.role == NodeRole::validator || peer.role == NodeRole::aggregator;
    if (carries_votes && state.epoch) voter_epochs.insert(*state.epoch);
  }
  const bool have_validators_left = !voter_epochs.empty() && *voter_epochs.begin() > stored_epoch_;
  if (dependencies_.role == NodeRole::producer && dependencies_.is_chain_running && !dependencies_.is_chain_running() &&
      have_validators_left && running_epoch_ == stored_epoch_ && candidate.tick_count >= halted_tick_count_min &&
      dependencies_.runtime.scheduler.get_time() >= progress_time_ + halt_duration_min) {
    following_keys.insert(dependencies_.identity_key);
    for (const auto& [peer, state] : peers_) {
      if (peer.role == NodeRole::producer && state.epoch == stored_epoch_ && chain_->is_member(peer))
        following_keys.insert(chain_->get_identity_key(peer));
    }
  }
  const size_t reported_count =
      std::max(count_trusted_handovers(candidate.senders, handovers),
               candidates_.count_reported_handovers(candidate, following_keys, is_trusted_peer(bootstrap_peer)));
  const Result<size_t> own_count = count_own_handovers(handovers);
  if (!own_count) {
    for (const NodeId sender : candidate.senders) reject_batch(sender, own_count.error());
    if (reported_count != 0 && dependencies_.on_handover_refuted) {
      dependencies_.on_handover_refuted(handovers.front().finality);
    }
    return false;
  }
  if (const size_t count = std::max(*own_count, reported_count); count != 0) {
    const auto prefix = std::span(handovers).first(count);
    batches_.push_front({.handovers = {prefix.begin(), prefix.end()}});
    return false;
  }
  add_bootstrap_addresses(*candidate.chain);
  return true;
}

// The holders that can report a hand-over may all have joined after this node's epoch.
void EpochTracker::add_bootstrap_addresses(const ChainContext& chain) {
  for (const ProducerMember& holder : chain.membership.producers) {
    if (bootstrap_link_ != nullptr && !holder.is_vacant()) bootstrap_link_->add_bootstrap_address(holder.address);
  }
}

}  // namespace proofledger
