#include "consensus/follower.hpp"

#include <algorithm>

#include "chain/vote_tips.hpp"
#include "runtime/event_trace.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

/// A producer's votes have mostly waited at a relay already, and it has the cores to verify more often.
constexpr int producer_flush_divisor = 4;
constexpr Duration lock_proof_offer_delay = 1s;
/// The relays carry every round that is a multiple of this, which shows whether they work and whether they are faster.
constexpr uint64_t relayed_round_interval = 16;

}  // namespace

Follower::Follower(ConsensusContext& context, const ProofVerifier& verifier, HeaderStore& header_store,
                   FollowerListener& listener)
    : context_(context),
      listener_(listener),
      guard_(context.runtime.scheduler),
      headers_(header_store),
      finality_(
          context, header_store, headers_,
          [this](const FinalityProof& proof) {
            listener_.on_finalized(proof);
            update_state();
          },
          [this] { return listener_.try_discard_chain(); }),
      header_repairer_(context, header_store),
      certificate_verifier_(context),
      proposals_({.context = context,
                  .verifier = verifier,
                  .headers = headers_,
                  .finality = finality_,
                  .on_job_finished = [this] { update_state(); },
                  .on_rejected = std::bind_front(&FollowerListener::on_proposal_rejected, &listener_)}),
      aggregator_(
          {.runtime = context.runtime,
           .chain = context.chain,
           .topology = context.topology,
           .crypto_queue = context.crypto_queue,
           .flush_interval = context.settings.vote_flush_interval /
                             (context.self.role == NodeRole::producer ? producer_flush_divisor : 1),
           .provisional_interval = context.select_provisional_interval(),
           .is_relay = context.self.role == NodeRole::validator,
           .is_producer = context.self.role == NodeRole::producer,
           .send_up =
               [this](VoteBatch batch) { context_.links.send_to_parents(encode_consensus_message(std::move(batch))); },
           .on_quorum = [this](const Hash& digest, const AggregateSignature& sum) { adopt_quorum(digest, sum); }}),
      challenge_router_({.scheduler = context.runtime.scheduler,
                         .chain = context.chain,
                         .topology = context.topology,
                         .send_up =
                             [this](ChallengeReport report) {
                               context_.links.send_to_parents(encode_consensus_message(std::move(report)));
                             },
                         .send_paths =
                             [this](NodeId peer, ChallengePaths paths) {
                               if (peer != context_.self) {
                                 context_.send(peer, std::move(paths));
                                 return;
                               }
                               for (const ChallengePath& path : paths.paths)
                                 restart_.get_challenge().add_path(peer, path);
                             }}) {
  header_store.set_membership(context.chain.membership);
  const Height final_height = headers_.get_final_header().height;
  if (const auto proof = header_store.read_finality_proof(final_height, 1)) {
    restore_state(proof->certificate.vote.rank.view, proof->certificate);
  }
  // The headers that this certificate finalizes are fetched, or computed again from their blocks.
  if (const auto certificate = get_stored_finality(header_store).certificate;
      certificate && certificate->vote.justify_tip.height > final_height) {
    restore_state(certificate->vote.rank.view, *certificate);
  }
  if (context.epoch.base_certificate) adopt_epoch_base();
}

// No view lies below the first, so it needs no Joins to make its base safe.
void Follower::adopt_epoch_base() {
  const BlockHeader& base = context_.chain.base_header;
  headers_.add_header(base);
  finality_.add_certificate(*context_.epoch.base_certificate);
  if (certificates_.get_highest_rank().view > implicit_view) return;
  view_certificate_ = {
      .join = {.epoch = context_.chain.membership.epoch, .view = implicit_view, .base_tip = make_reference(base)}};
}

void Follower::inherit_state(const Follower& previous) {
  headers_.copy_headers(previous.headers_);
  restart_.inherit_state(previous.restart_);
}

void Follower::restore_state(View view, const QuorumCertificate& certificate) {
  if (certificate.vote.epoch != context_.chain.membership.epoch) return;
  view_limiter_.trust_view(view);
  certificate_verifier_.add_verified(hash_vote(context_.chain.chain_id, certificate.vote), certificate.aggregate);
  adopt_certificate(certificate);
}

void Follower::remove_peer(NodeId peer) {
  context_.links.remove_peer(peer);
  aggregator_.remove_peer(peer);
  early_proposals_.erase(peer);
  linker_.remove_peer(peer);
}

void Follower::run_maintenance() {
  challenge_router_.remove_expired();
  if (restart_.is_report_due()) restart_.report_challenge(get_pending_join().has_value());
  finality_.advance();
  lock_proofs_.run_maintenance();
  header_repairer_.run_maintenance();
  update_state();
}

void Follower::add_header(const BlockHeader& header) {
  headers_.add_header(header);
  if (header.height <= finality_.get_target_height()) finality_.advance();
}

void Follower::add_finality_proof(FinalityProof proof) {
  const BlockHeader parent = headers_.get_final_header();
  std::erase_if(proof.headers, [&](const BlockHeader& header) { return header.height <= parent.height; });
  if (proof.headers.empty() || !verify_header_parent(parent, proof.headers.front())) return;
  finality_.add_proof(proof);
  restore_state(proof.certificate.vote.rank.view, proof.certificate);
}

void Follower::restart_challenge_routing() {
  restart_.report_challenge(get_pending_join().has_value());
  challenge_router_.restart_routing();
}

void Follower::verify_certificate(NodeId sender, const QuorumCertificate& certificate,
                                  std::function<void(const QuorumCertificate*)> on_verified) {
  verify_signature(certificate,
                   [this, sender, on_verified = std::move(on_verified)](const QuorumCertificate* verified) {
                     if (verified == nullptr) return on_verified(nullptr);
                     linker_.add_certificate(sender, *verified, on_verified);
                   });
}

void Follower::verify_signature(const QuorumCertificate& certificate,
                                std::function<void(const QuorumCertificate*)> on_verified) {
  if (certificate.vote.epoch != context_.chain.membership.epoch) {
    on_verified(nullptr);
    return;
  }
  certificate_verifier_.verify_aggregate(
      hash_vote(context_.chain.chain_id, certificate.vote), certificate.aggregate,
      [this, vote = certificate.vote, on_verified = std::move(on_verified)](const auto& aggregate) {
        const QuorumCertificate verified{vote, aggregate.value_or(AggregateSignature())};
        on_verified(aggregate ? &verified : nullptr);
        update_state();
      });
}

// A dropped request times out and is repeated. That includes one for a later epoch, whose keys are not known yet.
void Follower::verify_certificate_of_any_epoch(const QuorumCertificate& certificate,
                                               std::function<void(const QuorumCertificate*)> on_verified) {
  const Epoch epoch = context_.chain.membership.epoch;
  if (certificate.vote.epoch == epoch) return verify_signature(certificate, std::move(on_verified));
  if (certificate.vote.epoch < epoch) earlier_epochs_.verify_certificate(certificate, std::move(on_verified));
}

/// Returns true if `certificate` is the highest certificate or finality certificate so far.
bool Follower::adopt_certificate(const QuorumCertificate& certificate) {
  const Rank rank = certificate.vote.rank;
  restart_.get_challenge().observe_certificate(certificate);
  const bool is_highest = rank > certificates_.get_highest_rank();
  const bool is_new = certificates_.add_certificate(certificate);
  if (certificate.is_finalizing()) finality_.add_certificate(certificate);
  if (!is_highest) return is_new;
  if (is_tracing())
    record_trace_event("certificate_received",
                       get_trace_key(hash_vote(context_.chain.chain_id, certificate.vote).bytes));

  view_limiter_.trust_view(rank.view);
  joins_.close_ballots(rank.view);
  for (const auto& [round, entry] : proposals_.get_entries()) {
    // A recent lower round stays open: it may cover challenges, whose owners would otherwise wait for a retry.
    if (!certificates_.is_recent(entry->vote.rank) || entry->vote.rank == rank) aggregator_.close_ballot(entry->digest);
  }
  if (rank.view > get_certified_view()) {
    proposals_.clear();
  } else if (rank.view == get_certified_view() && rank.round >= pipeline_depth) {
    proposals_.remove_below(rank.round - pipeline_depth + 1);
  }
  return true;
}

void Follower::adopt_view_certificate(NodeId source, const ViewCertificate& certificate) {
  const View view = certificate.join.view;
  if (view <= get_certified_view() || view < certificates_.get_highest_rank().view) return;
  context_.links.send_down(encode_consensus_message(certificate), source);
  view_certificate_ = certificate;
  are_relays_bypassed_ = false;
  view_limiter_.trust_view(view);
  joins_.close_ballots(view);
  for (const auto& [round, entry] : proposals_.get_entries()) aggregator_.close_ballot(entry->digest);
  proposals_.clear();
  for (auto& [peer, proposals] : std::exchange(early_proposals_, {})) {
    for (SignedProposal& proposal : proposals) {
      if (!handle_proposal(peer, std::move(proposal))) guard_.ban_peer(peer);
    }
  }
}

// Only the leader's signature has been checked: forwarding does not wait for pairings or proofs.
void Follower::adopt_proposal(NodeId source, SignedProposal proposal, const Vote& vote) {
  const auto entry = std::make_shared<ProposalPool::Entry>(ProposalPool::Entry{
      .message = encode_consensus_message(proposal), .vote = vote, .digest = hash_vote(context_.chain.chain_id, vote)});
  record_trace_event(source == context_.self ? "proposal_sent" : "proposal_received",
                     get_trace_key(entry->digest.bytes));
  entry->signed_proposal = std::move(proposal);
  entry->arrival_time = context_.get_time();
  entry->bypasses_relays =
      are_relays_bypassed_ && source.role == NodeRole::aggregator && vote.rank.round % relayed_round_interval != 0;
  context_.links.send_proposal_down(
      entry->message,
      entry->bypasses_relays ? nullptr : encode_consensus_message(ProposalAnnouncement{{vote.rank, entry->digest}}),
      source);
  forwarder_.note_proposal(vote);
  proposals_.add_entry(entry);
  if (vote.rank > certificates_.get_highest_rank()) aggregator_.open_ballot(entry->digest, source == context_.self);
  verify_certificate(source, entry->signed_proposal.proposal.justify, [this, entry](const QuorumCertificate* justify) {
    if (justify == nullptr) {
      // A certificate with valid signatures is refused only for a conflict with this node's final headers.
      const bool is_signed = certificate_verifier_.is_verified(
          hash_vote(context_.chain.chain_id, entry->signed_proposal.proposal.justify.vote));
      proposals_.reject_entry(*entry, {"justify_invalid", "the justify is not a valid quorum certificate"},
                              is_signed ? RejectionBasis::local_state : RejectionBasis::proposal);
      return;
    }
    entry->justify = *justify;
    adopt_certificate(*justify);
  });
  update_state();
}

void Follower::adopt_join_request(NodeId source, JoinRequest request) {
  context_.links.send_down(encode_consensus_message(request), source);
  aggregator_.set_verification_deferred(false);
  are_relays_bypassed_ = false;
  joins_.add_request(std::move(request), source == context_.self);
  const Hash digest = get_pending_join()->digest;
  verify_certificate(source, QuorumCertificate(joins_.get_pending()->request.base),
                     [this, digest](const QuorumCertificate* base) {
                       if (base == nullptr) return;
                       adopt_certificate(*base);
                       joins_.mark_base_verified(digest);
                     });
  if (joins_.is_base_outdated()) joins_.forward_refusal();
  update_state();
}

void Follower::adopt_quorum(const Hash& digest, const AggregateSignature& aggregate) {
  const Join* join = joins_.find_ballot(digest);
  const auto proposal =
      std::ranges::find(get_proposals(), digest, [](const auto& item) { return item.second->digest; });
  if (join != nullptr) {
    certificate_verifier_.add_verified(digest, aggregate);
    // Several Joins of a view can get a quorum, and the leader proposes on the base of the first that it learns of.
    const ViewCertificate certificate{*join, aggregate};
    if (const NodeId leader = make_producer_id(context_.chain.get_leader(join->view)); leader == context_.self) {
      adopt_view_certificate(context_.self, certificate);
    } else {
      context_.send(leader, certificate);
    }
  } else if (proposal != get_proposals().end()) {
    record_trace_event("quorum_reached", get_trace_key(digest.bytes));
    proposal->second->held_quorum = aggregate;
    adopt_held_quorums();
  }
  update_state();
}

void Follower::adopt_held_quorums() {
  bool has_adopted = false;
  // A certificate removes entries.
  for (const auto& [round, entry] : ProposalPool::Entries(get_proposals())) {
    if (!entry->held_quorum || !listener_.is_acknowledged(*entry)) continue;
    const QuorumCertificate certificate{entry->vote, *std::exchange(entry->held_quorum, std::nullopt)};
    certificate_verifier_.add_verified(entry->digest, certificate.aggregate);
    adopt_certificate(certificate);
    on_certificate_assembled_(certificate);
    has_adopted = true;
  }
  if (has_adopted) update_state();
}

std::optional<Status> Follower::apply_voting_rules(VotingRules& rules, const ProposalPool::Entry& proposal) {
  const BlockReference locked_block = rules.get_record().locked_block;
  Status status = rules.accept_vote(proposal.vote, proposal.signed_proposal.proposal, *proposal.justify,
                                    view_certificate_->join, headers_);
  const VotingRecord& record = rules.get_record();
  if (record.locked_block != locked_block) lock_time_ = context_.get_time();
  if (status || status.error().code != "lock_not_extended") return status;
  const HeaderTree::Key oldest = headers_.find_oldest_link(HeaderTree::get_key(proposal.vote.justify_tip), 0);
  if (oldest.height > std::max(record.locked_block.height, headers_.get_final_header().height)) {
    // The headers between the locked block and this justify have not arrived yet.
    finality_.fetch_header(oldest);
    return std::nullopt;
  }
  context_.links.send_to_upstreams(encode_consensus_message(LockReport{record.lock}));
  if (record.lock_proof) lock_proofs_.add_proof(*record.lock_proof);
  lock_proofs_.request_forwarding();
  return status;
}

void Follower::offer_lock_proofs(const std::optional<VotingRecord>& initial_record, const VotingRecord& record) {
  const TimePoint now = context_.get_time();
  // A restart into a finalizing chain needs no broadcast.
  if (now < get_finality_time() + lock_proof_offer_delay) return;
  if (initial_record && initial_record->lock_proof) lock_proofs_.add_proof(*initial_record->lock_proof);
  // Nor does an idle chain, whose locked block is final, or the round that follows a slow proof.
  if (record.lock_proof && now >= lock_time_ + lock_proof_offer_delay &&
      record.locked_block.height > get_commit_tip(certificates_.get_highest().vote).height) {
    lock_proofs_.add_proof(*record.lock_proof);
  }
}

void Follower::refuse_join(View view) {
  context_.links.send_to_upstreams(encode_consensus_message(JoinRefusal{view, certificates_.get_highest()}));
}

void Follower::publish_proposal(SignedProposal proposal) {
  const Vote vote = make_vote(context_.chain, proposal.proposal);
  adopt_proposal(context_.self, std::move(proposal), vote);
}

void Follower::publish_join_request(JoinRequest request) {
  if (joins_.get_pending_view() > request.join.view) return;
  adopt_join_request(context_.self, std::move(request));
}

void Follower::publish_certificate(const QuorumCertificate& certificate) {
  context_.links.send_to_upstreams(encode_consensus_message(certificate));
  forwarder_.forward_certificate(context_.self, certificate, get_pending_join().has_value());
}

void Follower::forward_heartbeat(NodeId source, const SignedHeartbeat& heartbeat) {
  aggregator_.set_verification_deferred(heartbeat.heartbeat.defers_verification && !get_pending_join());
  are_relays_bypassed_ = heartbeat.heartbeat.bypasses_relays && !get_pending_join();
  // The heartbeat names the certificate, so every validator would request it.
  forwarder_.send_held_certificate();
  context_.links.send_heartbeat_down(encode_consensus_message(heartbeat), source);
}

void Follower::set_on_certificate_assembled(std::function<void(const QuorumCertificate&)> callback) {
  on_certificate_assembled_ = std::move(callback);
}

// The listener may cause another update. It then runs after the current one, not inside it.
void Follower::update_state() {
  needs_update_ = true;
  if (is_updating_) return;
  is_updating_ = true;
  while (std::exchange(needs_update_, false)) {
    linker_.advance();
    restart_.update_recovery(certificates_, headers_, finality_.get_target_height());
    proposals_.advance();
    listener_.on_state_changed();
  }
  is_updating_ = false;
}

SyncState Follower::get_sync_state() const {
  SyncState state{.certified_view = get_certified_view(),
                  .highest_rank = certificates_.get_highest_rank(),
                  .finality_rank = certificates_.get_finality_rank()};
  for (const auto& [round, entry] : get_proposals()) state.ballots.push_back({entry->vote.rank, entry->digest});
  if (joins_.get_pending())
    state.ballots.push_back({{joins_.get_pending()->request.join.view, 0}, joins_.get_pending()->digest});
  return state;
}

void Follower::add_status(NodeStatus& status) const {
  status.numbers["pruned_height"] = headers_.get_pruned_height();
  status.numbers["finalized_height"] = headers_.get_final_header().height;
  status.numbers["last_header_height"] = headers_.get_final_header().height;
  const StoredFinality stored = get_stored_finality(headers_.get_store());
  status.numbers["last_header_epoch"] = stored.epoch;
  status.numbers["stored_final_height"] = stored.height;
  status.numbers["certified_height"] = certificates_.get_highest().vote.tip.height;
  status.numbers["certified_round"] = certificates_.get_highest_rank().round;
  status.numbers["finality_age_ms"] = (context_.get_time() - certificates_.get_finality_time()) / 1ms;
  status.numbers["repaired_headers_total"] = header_repairer_.get_repaired_count();
  status.numbers["subscriber_count"] = context_.links.get_subscriber_count();
  status.numbers["vote_penalties_total"] = aggregator_.get_penalty_count();
  status.numbers["invalid_provisional_quorums_total"] = aggregator_.get_invalid_sum_count();
}

}  // namespace proofledger
