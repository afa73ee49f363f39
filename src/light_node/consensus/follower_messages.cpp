// The follower's handling of untrusted messages. Each handler drops what is stale or duplicate before it spends a
// signature check, and returns an error only for what no honest node sends.

#include <algorithm>

#include "base/overloaded.hpp"
#include "consensus/follower.hpp"

namespace proofledger {
namespace {

/// Bounds a proposal that is held before its signature is checked, beyond the proofs themselves.
constexpr size_t message_overhead_max = size_t{4} << 20;
constexpr Duration lock_report_interval_min = 200ms;
constexpr Duration view_report_interval_min = 500ms;

Status check_sync_state(const SyncState& state) {
  if (state.ballots.size() <= sync_ballot_count_max) return {};
  return make_error("sync_state_invalid", "state lists {} ballots, at most {} are allowed", state.ballots.size(),
                    sync_ballot_count_max);
}

bool has_ballot(const SyncState& state, const Hash& digest) {
  return std::ranges::count(state.ballots, digest, &BallotId::digest) != 0;
}

}  // namespace

Status FollowerListener::on_producer_status(NodeId peer, const ProducerStatus&) {
  return make_error("message_not_allowed", "{} may not send a producer status here", format_node_id(peer));
}

Status Follower::handle_message(NodeId peer, Channel channel, ByteSpan bytes) {
  if (channel != Channel::consensus || !follows_consensus(peer.role)) {
    return make_error("message_not_allowed", "{} may not send consensus messages", format_node_id(peer));
  }
  if (guard_.is_banned(peer)) return {};
  Status status = dispatch_message(peer, bytes);
  if (!status && status.error().code != "overlay_full") guard_.ban_peer(peer);
  return status;
}

// A message in the wrong direction is ignored, not an error: a link changes its role while messages are in flight.
Status Follower::dispatch_message(NodeId peer, ByteSpan bytes) {
  if (bytes.size() >
      message_overhead_max + extension_proof_count_max * context_.chain.genesis.proof_profile.proof_size) {
    return make_error("message_too_large", "consensus message has {} bytes", bytes.size());
  }
  auto message = decode<ConsensusMessage>(bytes);
  PROOFLEDGER_RETURN_IF_ERROR(message);
  const bool is_upstream = context_.links.is_upstream(peer);
  const bool is_downstream = context_.links.is_downstream(peer);
  const bool is_aggregator = context_.self.role == NodeRole::aggregator;
  return std::visit(
      Overloaded{
          [&](SignedProposal& proposal) {
            // From below, a proposal matters only as evidence against one that is known.
            const Rank& rank = proposal.proposal.rank;
            const bool is_evidence =
                is_downstream && rank.view == get_certified_view() && get_proposals().contains(rank.round);
            return is_upstream || is_evidence ? handle_proposal(peer, std::move(proposal)) : Status();
          },
          [&](QuorumCertificate& certificate) {
            return is_upstream ? handle_certificate(peer, certificate) : Status();
          },
          [&](JoinRequest& request) { return is_upstream ? handle_join_request(peer, std::move(request)) : Status(); },
          [&](ViewCertificate& certificate) {
            return is_upstream ? handle_view_certificate(peer, certificate) : Status();
          },
          [&](SignedHeartbeat& heartbeat) { return is_upstream ? handle_heartbeat(peer, heartbeat) : Status(); },
          [&](ChallengePaths& paths) { return is_upstream ? handle_challenge_paths(peer, paths) : Status(); },
          [&](FinalityProof& proof) { return handle_finality_proof(peer, std::move(proof)); },
          [&](HeaderResponse& response) { return handle_header_response(peer, response); },
          [&](ProducerStatus& status) {
            return check_sync_state(status.state).and_then([&] { return listener_.on_producer_status(peer, status); });
          },
          [&](Acknowledgement& acknowledgement) { return listener_.on_acknowledgement(peer, acknowledgement); },
          [&](SyncRequest& request) { return handle_sync_request(peer, request); },
          [&](ProposalAnnouncement& announcement) {
            if (is_upstream && guard_.try_admit(peer)) listener_.on_proposal_announced(peer, announcement.ballot);
            return Status();
          },
          [&](VoteBatch& batch) {
            if (!is_downstream || peer.role == NodeRole::aggregator) return Status();
            return is_aggregator ? listener_.on_votes(peer, batch) : aggregator_.add_votes(peer, std::move(batch));
          },
          [&](VoteSum& sum) {
            return is_downstream && peer.role == NodeRole::aggregator ? aggregator_.add_sum(peer.index, sum) : Status();
          },
          [&](Ping& ping) {
            if (is_aggregator && guard_.try_admit(peer)) context_.send(peer, Pong{ping.nonce});
            return Status();
          },
          [&](SlowNotice& notice) {
            if (is_upstream && peer.role == NodeRole::producer) listener_.on_slow_notice(peer, notice);
            return Status();
          },
          [&](Pong& pong) {
            listener_.on_pong(peer, pong);
            return Status();
          },
          [&](JoinRefusal& refusal) { return is_downstream ? handle_join_refusal(peer, refusal) : Status(); },
          [&](LockReport& report) { return is_downstream ? handle_lock_report(peer, report) : Status(); },
          [&](LockProof& proof) {
            // Producers are upstreams of each other, so they repeat only what a subscriber has repeated.
            if (is_downstream && peer.role != NodeRole::producer) lock_proofs_.request_forwarding();
            return is_downstream || is_upstream ? handle_lock_proof(peer, proof) : Status();
          },
          [&](LockClaim& claim) { return is_downstream || is_upstream ? handle_lock_claim(peer, claim) : Status(); },
          [&](ViewReport& report) { return is_downstream ? handle_view_report(peer, report) : Status(); },
          [&](ChallengeReport& report) {
            // Aggregators are untrusted and serve everybody, so no quota of challenges would suit them.
            if (is_downstream && !is_aggregator && peer.role != NodeRole::aggregator)
              challenge_router_.add_report(peer, report);
            return Status();
          },
          [&](HeaderRequest& request) {
            if (is_downstream ? guard_.try_admit(peer) : is_upstream && guard_.try_admit_repair(peer))
              finality_.serve_headers(peer, request);
            return Status();
          },
          [&](FinalityRequest& request) {
            if (is_downstream && guard_.try_admit(peer))
              finality_.serve_finality(peer, request, /*skips_damage=*/header_repairer_.is_stalled());
            if (!is_upstream || is_downstream || !guard_.try_admit_repair(peer)) return Status();
            if (request.first_height > headers_.get_pruned_height()) {
              finality_.serve_finality(peer, request, /*skips_damage=*/false);
            } else {
              context_.send(peer, HeaderResponse());
            }
            return Status();
          }},
      *message);
}

Status Follower::handle_proposal(NodeId peer, SignedProposal proposal) {
  if (proposal.proposal.links.size() > extension_header_count_max) {
    return make_error("link_count_invalid", "proposal has {} links, expected at most {}",
                      proposal.proposal.links.size(), extension_header_count_max);
  }
  const Rank rank = proposal.proposal.rank;
  if (rank.view < get_certified_view() || !certificates_.is_recent(rank) || rank.view == 0) return {};
  if (rank.view > get_certified_view()) {
    std::deque<SignedProposal>& held = early_proposals_[peer];
    if (held.size() == pipeline_depth) held.pop_front();
    held.push_back(std::move(proposal));
    return {};
  }
  const Vote vote = make_vote(context_.chain, proposal.proposal);
  const auto known = get_proposals().find(rank.round);
  if (known != get_proposals().end() && known->second->vote == vote) {
    listener_.on_proposal_delivered(peer, /*is_first_copy=*/false);
    return {};
  }
  if (known == get_proposals().end() ? proposals_.is_full() : rank == equivocation_rank_) return {};
  const Status shape = check_proposal_shape(proposal.proposal, vote, view_certificate_->join);
  if ((!shape || known != get_proposals().end()) && !guard_.try_admit(peer)) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_leader_signature(
      context_.chain, rank.view, hash_proposal(context_.chain, proposal.proposal), proposal.signature));
  if (known != get_proposals().end()) {
    const std::shared_ptr<const ProposalPool::Entry> first = known->second;
    // Each producer may have seen only one of the two. One pair in a view is enough to replace its leader.
    if (std::exchange(equivocation_rank_, rank).view != rank.view) {
      context_.links.send_to_upstreams(encode_consensus_message(first->signed_proposal));
      context_.links.send_to_upstreams(encode_consensus_message(proposal));
    }
    listener_.on_equivocation(first->signed_proposal, proposal);
  } else if (!shape) {
    const bool has_other_base =
        vote.justify_rank.view < rank.view && vote.justify_rank != view_certificate_->join.base_rank;
    listener_.on_proposal_rejected(rank.view, shape.error(),
                                   has_other_base ? RejectionBasis::local_state : RejectionBasis::proposal);
  } else {
    adopt_proposal(peer, std::move(proposal), vote);
    listener_.on_proposal_delivered(peer, /*is_first_copy=*/true);
  }
  return {};
}

bool Follower::is_useful(const Vote& vote) const {
  return certificates_.is_new(vote) || (vote.challenge_root != Hash{} &&
                                        !certificate_verifier_.is_verified(hash_vote(context_.chain.chain_id, vote)) &&
                                        certificates_.is_recent(vote.rank));
}

Status Follower::handle_certificate(NodeId peer, const QuorumCertificate& certificate) {
  if (!is_useful(certificate.vote) || !guard_.try_admit(peer)) return {};
  verify_certificate(peer, certificate, [this, peer](const QuorumCertificate* verified) {
    if (verified == nullptr) {
      guard_.ban_peer(peer);
    } else if (adopt_certificate(*verified) || verified->vote.challenge_root != Hash{}) {
      forwarder_.forward_certificate(peer, *verified, get_pending_join().has_value());
      if (joins_.is_base_outdated()) joins_.forward_refusal();
    }
  });
  return {};
}

Status Follower::handle_join_request(NodeId peer, JoinRequest request) {
  const View view = request.join.view;
  const View known_view =
      std::max({get_certified_view(), certificates_.get_highest_rank().view, joins_.get_pending_view()});
  const bool is_retry = joins_.get_pending() && view == joins_.get_pending()->request.join.view;
  if (view < known_view || (view == certificates_.get_highest_rank().view && view > get_certified_view())) {
    if (!guard_.try_admit(peer)) return {};
    context_.send(peer, JoinRefusal{known_view, certificates_.get_highest()});
    // Unlike the refusal, these requests prove the higher view.
    if (view < joins_.get_pending_view()) context_.send(peer, ViewReport{get_pending_join()->request.view_requests});
    return {};
  }
  if ((is_retry ? request.attempt <= joins_.get_pending()->request.attempt : view == known_view) ||
      !guard_.try_admit(peer)) {
    return {};
  }
  PROOFLEDGER_RETURN_IF_ERROR(verify_join_request(context_.chain, request));
  if (view_limiter_.limit_view(view, context_.get_time()) == view) adopt_join_request(peer, std::move(request));
  return {};
}

Status Follower::handle_join_refusal(NodeId peer, const JoinRefusal& refusal) {
  joins_.raise_refused_view(refusal.view);
  return handle_certificate(peer, refusal.certificate);
}

// The report goes to all producers, because it may come too late for the current leader.
Status Follower::handle_lock_report(NodeId peer, const LockReport& report) {
  if (!certificates_.is_previous_rank(report.lock.vote.rank) || !guard_.try_admit(peer)) return {};
  verify_certificate(peer, report.lock, [this, peer](const QuorumCertificate* verified) {
    if (verified == nullptr) return guard_.ban_peer(peer);
    adopt_certificate(*verified);
    if (peer.role == NodeRole::producer || context_.get_time() < next_lock_report_time_) return;
    next_lock_report_time_ = context_.get_time() + lock_report_interval_min;
    context_.links.send_to_upstreams(encode_consensus_message(LockReport{*verified}));
  });
  return {};
}

Status Follower::handle_lock_claim(NodeId peer, const LockClaim& claim) {
  if (lock_claims_.is_new(claim) && guard_.try_admit(peer)) PROOFLEDGER_RETURN_IF_ERROR(lock_claims_.add_claim(claim));
  // Producers are upstreams of each other, so they repeat only what a subscriber has repeated.
  if (peer.role != NodeRole::producer) lock_claims_.forward_claim(claim.validator_index);
  return {};
}

Status Follower::handle_lock_proof(NodeId peer, const LockProof& proof) {
  if (!lock_proofs_.is_new(proof) || !guard_.try_admit(peer)) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_lock_proof(context_.chain, proof));
  verify_certificate(peer, proof.justify, [this, peer, proof](const QuorumCertificate* verified) {
    if (verified == nullptr) return guard_.ban_peer(peer);
    adopt_certificate(*verified);
    lock_proofs_.add_proof({*verified, proof.block, proof.attestations, proof.generation});
  });
  return {};
}

// The lowest request counts, and not the sender's view, so that one set of requests causes at most one view change.
Status Follower::handle_view_report(NodeId peer, const ViewReport& report) {
  if (report.view_requests.empty()) return make_error("view_requests_invalid", "the report has no view_requests");
  const View view = std::ranges::min(report.view_requests, {}, &ViewRequest::view).view;
  const TimePoint now = context_.get_time();
  if (view <= std::max(get_certified_view(), certificates_.get_highest_rank().view) ||
      (view <= reported_view_ && now < next_view_report_time_) || !guard_.try_admit(peer)) {
    return {};
  }
  PROOFLEDGER_RETURN_IF_ERROR(verify_view_requests(context_.chain, view, report.view_requests));
  if (view_limiter_.limit_view(view, now) != view) return {};
  reported_view_ = view;
  next_view_report_time_ = now + view_report_interval_min;
  if (peer.role != NodeRole::producer) context_.links.send_to_upstreams(encode_consensus_message(report));
  listener_.on_view_reported(view, report.view_requests);
  return {};
}

Status Follower::handle_view_certificate(NodeId peer, const ViewCertificate& certificate) {
  const Join& join = certificate.join;
  if (join.view <= get_certified_view() || join.view < certificates_.get_highest_rank().view ||
      !guard_.try_admit(peer)) {
    return {};
  }
  if (join.epoch != context_.chain.membership.epoch) {
    return make_error("epoch_mismatch", "view certificate is for epoch {}", join.epoch);
  }
  certificate_verifier_.verify_aggregate(hash_join(context_.chain.chain_id, join), certificate.aggregate,
                                         [this, peer, join](const std::optional<AggregateSignature>& aggregate) {
                                           if (!aggregate) {
                                             guard_.ban_peer(peer);
                                             return;
                                           }
                                           adopt_view_certificate(peer, {join, *aggregate});
                                           update_state();
                                         });
  return {};
}

Status Follower::handle_heartbeat(NodeId peer, const SignedHeartbeat& signed_heartbeat) {
  const Heartbeat& heartbeat = signed_heartbeat.heartbeat;
  const bool is_pending = joins_.get_pending() && heartbeat.view == joins_.get_pending()->request.join.view;
  if (!is_pending && heartbeat.view != get_certified_view()) {
    if (heartbeat.view > get_certified_view() && guard_.try_admit(peer)) request_sync(peer);
    return {};
  }
  HeartbeatCursor& cursor = is_pending ? pending_heartbeat_ : certified_heartbeat_;
  if (heartbeat.view == cursor.view && heartbeat.sequence <= cursor.sequence) {
    if (heartbeat.sequence == cursor.sequence) listener_.on_heartbeat_delivered(peer, cursor.arrival_time);
    return {};
  }
  if (!guard_.try_admit(peer)) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_leader_signature(
      context_.chain, heartbeat.view, hash_heartbeat(context_.chain, heartbeat), signed_heartbeat.signature));
  const size_t validator_count = context_.chain.membership.validators.size();
  const size_t bitmap_size = SignerSet::create_empty(validator_count).bits.size();
  if (!check_sync_state(heartbeat.state) || heartbeat.tallies.size() > sync_ballot_count_max ||
      heartbeat.aggregation_faults.excluded_voters.bits.size() > bitmap_size ||
      heartbeat.aggregation_faults.faulty_aggregators.size() > aggregator_count_max ||
      (heartbeat.sum_sample && heartbeat.sum_sample->delays.size() != compute_sample_size(validator_count)) ||
      std::ranges::any_of(heartbeat.tallies,
                          [&](const Tally& tally) { return tally.counted.bits.size() != bitmap_size; })) {
    return {};
  }
  cursor = {heartbeat.view, heartbeat.sequence, context_.get_time()};
  forward_heartbeat(peer, signed_heartbeat);
  for (const Tally& tally : heartbeat.tallies) aggregator_.resend_uncounted(tally.digest, tally.counted);
  if (is_pending && (joins_.get_refused_view() >= heartbeat.view || joins_.is_base_outdated())) {
    joins_.forward_refusal();
  }
  listener_.on_heartbeat_delivered(peer, cursor.arrival_time);
  listener_.on_heartbeat(heartbeat);
  return {};
}

bool Follower::is_behind(const SyncState& state) const {
  const SyncState own_state = get_sync_state();
  const auto is_missing = [&](const BallotId& ballot) {
    if (has_ballot(own_state, ballot.digest)) return false;
    if (ballot.rank.round == 0)
      return ballot.rank.view > std::max(own_state.certified_view, own_state.highest_rank.view);
    return ballot.rank.view == own_state.certified_view && certificates_.is_recent(ballot.rank) &&
           ballot.rank != equivocation_rank_;
  };
  return (state.certified_view > own_state.certified_view && state.certified_view >= own_state.highest_rank.view) ||
         state.highest_rank > own_state.highest_rank || state.finality_rank > own_state.finality_rank ||
         std::ranges::any_of(state.ballots, is_missing);
}

void Follower::request_sync(NodeId peer) const {
  context_.send(peer, SyncRequest{get_sync_state(), context_.links.get_upstream_mode(peer)});
}

Status Follower::handle_sync_request(NodeId peer, const SyncRequest& request) {
  const SyncState& state = request.state;
  PROOFLEDGER_RETURN_IF_ERROR(check_sync_state(state));
  if (peer.role == NodeRole::validator ||
      (peer.role == NodeRole::aggregator && context_.self.role == NodeRole::producer))
    PROOFLEDGER_RETURN_IF_ERROR(context_.links.add_subscriber(peer, request.mode));
  if (!context_.links.is_downstream(peer) || !guard_.try_admit(peer)) return {};

  if (get_certified_view() > state.certified_view) context_.send(peer, *view_certificate_);
  const bool sends_finality = certificates_.get_finality_rank() > state.finality_rank;
  if (sends_finality) context_.send(peer, *certificates_.get_finality());
  if (certificates_.get_highest_rank() > state.highest_rank &&
      !(sends_finality && certificates_.get_highest().is_finalizing())) {
    context_.send(peer, certificates_.get_highest());
  }
  for (const auto& [round, entry] : get_proposals()) {
    if (!has_ballot(state, entry->digest)) context_.links.send(peer, entry->message);
  }
  if (joins_.get_pending() && !has_ballot(state, joins_.get_pending()->digest))
    context_.send(peer, joins_.get_pending()->request);
  return {};
}

Status Follower::handle_challenge_paths(NodeId peer, const ChallengePaths& paths) {
  constexpr size_t sibling_count_max = 32;
  if (std::ranges::any_of(paths.paths, [](const auto& path) { return path.siblings.size() > sibling_count_max; })) {
    return make_error("challenge_path_invalid", "a path has more than {} siblings", sibling_count_max);
  }
  if (peer.role == NodeRole::producer) challenge_router_.route_paths(paths);
  listener_.on_challenge_paths(peer, paths);
  const auto own_path = std::ranges::find(paths.paths, restart_.get_challenge().get_value(), &ChallengePath::challenge);
  if (own_path != paths.paths.end() && restart_.get_challenge().add_path(peer, *own_path)) {
    for (const QuorumCertificate& certificate : certificates_.get_challenge_certificates())
      restart_.get_challenge().observe_certificate(certificate);
    listener_.on_challenge_path();
    update_state();
  }
  return {};
}

Status Follower::handle_header_response(NodeId peer, const HeaderResponse& response) {
  if (response.headers.size() > header_response_count_max) {
    return make_error("header_response_invalid", "response has {} headers, at most {} are allowed",
                      response.headers.size(), header_response_count_max);
  }
  PROOFLEDGER_RETURN_IF_ERROR(linker_.handle_response(peer, response));
  if (context_.links.is_upstream(peer)) PROOFLEDGER_RETURN_IF_ERROR(finality_.handle_response(peer, response));
  update_state();
  return {};
}

Status Follower::handle_finality_proof(NodeId peer, FinalityProof proof) {
  const bool is_repair = header_repairer_.is_expected(peer, proof);
  const bool is_fetched = finality_.is_expected(peer, proof);
  const bool is_link = linker_.is_expected(peer, proof);
  if (!(is_repair || is_fetched || is_link) || !guard_.try_admit(peer)) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality_linkage(proof));
  const auto shared_proof = std::make_shared<FinalityProof>(std::move(proof));
  verify_certificate_of_any_epoch(shared_proof->certificate, [this, peer, shared_proof, is_repair, is_fetched,
                                                              is_link](const QuorumCertificate* verified) {
    if (verified == nullptr) return guard_.ban_peer(peer);
    shared_proof->certificate = *verified;
    if (is_link) linker_.add_proof(peer, *shared_proof);
    if (!finality_.check_no_conflict(HeaderTree::get_key(verified->vote.justify_tip))) return guard_.ban_peer(peer);
    if (is_repair) return header_repairer_.add_proof(peer, *shared_proof);
    if (is_fetched) finality_.add_proof(*shared_proof);
  });
  return {};
}

}  // namespace proofledger
