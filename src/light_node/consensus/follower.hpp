#pragma once

// What validators, aggregators and producers have in common: they follow the leader's ballots and certificates, push
// them down the overlay, carry votes and challenges up, and track finality. A follower signs nothing.

#include <deque>

#include "consensus/certificate_forwarder.hpp"
#include "consensus/certificate_linker.hpp"
#include "consensus/certificate_verifier.hpp"
#include "consensus/earlier_epoch_verifier.hpp"
#include "consensus/header_repairer.hpp"
#include "consensus/join_tracker.hpp"
#include "consensus/lock_claim_pool.hpp"
#include "consensus/lock_proof_pool.hpp"
#include "consensus/peer_guard.hpp"
#include "consensus/proposal_pool.hpp"
#include "consensus/restart_tracker.hpp"
#include "consensus/view_limiter.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Listeners may call back into the follower.
class FollowerListener {
 public:
  virtual ~FollowerListener() = default;

  /// Something that the follower's getters return may have changed.
  virtual void on_state_changed() = 0;
  virtual void on_finalized(const FinalityProof& /*proof*/) {}
  /// Two headers are final at one height. Returns false to keep the chain. It can run in the constructor of the
  /// Follower.
  virtual bool try_discard_chain() { return false; }
  /// This node cannot vote for a proposal that the leader of `view` has signed.
  virtual void on_proposal_rejected(View view, const Error& error, RejectionBasis basis) = 0;
  /// Both are signed by the leader, for one rank.
  virtual void on_equivocation(const SignedProposal& /*first*/, const SignedProposal& /*second*/) {}
  /// Called once for each authentic heartbeat.
  virtual void on_heartbeat(const Heartbeat& /*heartbeat*/) {}
  /// Called for each copy of the latest heartbeat, with the time when its first copy arrived.
  virtual void on_heartbeat_delivered(NodeId /*peer*/, TimePoint /*first_arrival_time*/) {}
  virtual void on_proposal_announced(NodeId /*peer*/, const BallotId& /*ballot*/) {}
  /// Called for each copy of a recent, authentic proposal.
  virtual void on_proposal_delivered(NodeId /*peer*/, bool /*is_first_copy*/) {}
  virtual void on_pong(NodeId /*peer*/, const Pong& /*pong*/) {}
  virtual void on_slow_notice(NodeId /*peer*/, const SlowNotice& /*notice*/) {}
  /// For an aggregator, with the votes of a subscriber.
  virtual Status on_votes(NodeId /*peer*/, const VoteBatch& /*batch*/) { return {}; }
  /// A path of this node's own challenge has arrived.
  virtual void on_challenge_path() {}
  virtual void on_challenge_paths(NodeId /*peer*/, const ChallengePaths& /*paths*/) {}
  /// A validator has joined `view` or below, and no longer votes in the certified view. `view_requests` are verified.
  virtual void on_view_reported(View /*view*/, const std::vector<ViewRequest>& /*view_requests*/) {}
  virtual Status on_acknowledgement(NodeId /*peer*/, const Acknowledgement& /*acknowledgement*/) { return {}; }
  /// Returns true if the quorum that this node has collected for `proposal` may become a certificate.
  virtual bool is_acknowledged(const ProposalPool::Entry& /*proposal*/) const { return true; }
  virtual Status on_producer_status(NodeId peer, const ProducerStatus& status);
};

class Follower {
 public:
  Follower(ConsensusContext& context, const ProofVerifier& verifier, HeaderStore& header_store,
           FollowerListener& listener);

  Status handle_message(NodeId peer, Channel channel, ByteSpan bytes);
  void remove_peer(NodeId peer);
  /// Retries and expires. Call it every 50 to 100 ms.
  void run_maintenance();

  /// Takes over the headers and the result of the restart challenge from the follower of an earlier epoch.
  void inherit_state(const Follower& previous);
  /// Adopts what this node read from its own disk, unless it is from another epoch.
  void restore_state(View view, const QuorumCertificate& certificate);
  void add_header(const BlockHeader& header);
  /// See ProducerConsensus.
  void add_finality_proof(FinalityProof proof);
  /// Returns the result of VotingRules::accept_vote() for the verified `proposal`, and reports a lock that refuses it.
  /// Returns nothing while it fetches the headers that decide it; repeat the call then.
  std::optional<Status> apply_voting_rules(VotingRules& rules, const ProposalPool::Entry& proposal);
  /// Adopts the collected quorums that the listener admits now.
  void adopt_held_quorums();
  /// Returns true if a peer with `state` has something that this node needs.
  bool is_behind(const SyncState& state) const;
  void request_sync(NodeId peer) const;
  /// Tells the leader that this validator, which has entered `view`, cannot sign the pending Join.
  void refuse_join(View view);
  /// Reports this node's challenge and those below it to a new leader.
  void restart_challenge_routing();

  // For the leader, whose own ballots take the same path as received ones.
  void publish_proposal(SignedProposal proposal);
  void publish_join_request(JoinRequest request);
  void publish_certificate(const QuorumCertificate& certificate);
  void publish_heartbeat(const SignedHeartbeat& heartbeat) { forward_heartbeat(context_.self, heartbeat); }
  /// Called with each quorum certificate that this node assembles, before on_state_changed(). It is not sent.
  void set_on_certificate_assembled(std::function<void(const QuorumCertificate&)> callback);

  const QuorumCertificate& get_highest_certificate() const { return certificates_.get_highest(); }
  const std::optional<QuorumCertificate>& get_finality_certificate() const { return certificates_.get_finality(); }
  const std::optional<QuorumCertificate>& get_previous_certificate() const { return certificates_.get_previous(); }
  const std::optional<ViewCertificate>& get_view_certificate() const { return view_certificate_; }
  /// Returns 0 if there is no view certificate.
  View get_certified_view() const { return view_certificate_ ? view_certificate_->join.view : 0; }
  const std::optional<PendingJoin>& get_pending_join() const { return joins_.get_pending(); }
  View get_refused_view() const { return joins_.get_refused_view(); }
  /// Returns when the highest finality certificate was verified, or when the node started.
  TimePoint get_finality_time() const { return certificates_.get_finality_time(); }
  const HeaderRepairer& get_header_repairer() const { return header_repairer_; }
  const ProposalPool::Entries& get_proposals() const { return proposals_.get_entries(); }
  LockClaimPool& get_lock_claims() { return lock_claims_; }
  const LockClaimPool& get_lock_claims() const { return lock_claims_; }
  const LockProofPool& get_lock_proofs() const { return lock_proofs_; }
  /// Adds the current lock proofs of the node's `initial_record` and latest `record` to the pool, once finality stalls.
  void offer_lock_proofs(const std::optional<VotingRecord>& initial_record, const VotingRecord& record);
  const HeaderTree& get_headers() const { return headers_; }
  const RestartChallenge& get_challenge() const { return restart_.get_challenge(); }
  /// Returns a recent quorum certificate with `challenge_root`, or null.
  const QuorumCertificate* find_challenge_certificate(const Hash& challenge_root) const {
    return certificates_.find_challenge_certificate(challenge_root);
  }
  /// Returns a height at or above every block that was final before this process started, once one is known.
  std::optional<Height> get_recovery_height() const { return restart_.get_recovery_height(); }
  /// Returns true if an earlier epoch has shown that no previous process of this node ran the current one.
  bool is_first_process() const { return restart_.is_first_process(); }
  const RestartTracker& get_restart_tracker() const { return restart_; }
  /// See Heartbeat::bypasses_relays. A view change ends the bypass.
  bool are_relays_bypassed() const { return are_relays_bypassed_; }
  SyncState get_sync_state() const;
  VoteAggregator& get_aggregator() { return aggregator_; }
  const VoteAggregator& get_aggregator() const { return aggregator_; }
  ChallengeRouter& get_challenge_router() { return challenge_router_; }
  void add_status(NodeStatus& status) const;

 private:
  struct HeartbeatCursor {
    View view = 0;
    uint64_t sequence = 0;
    TimePoint arrival_time;
  };

  // follower_messages.cpp
  Status dispatch_message(NodeId peer, ByteSpan bytes);
  Status handle_proposal(NodeId peer, SignedProposal proposal);
  Status handle_certificate(NodeId peer, const QuorumCertificate& certificate);
  Status handle_join_request(NodeId peer, JoinRequest request);
  Status handle_join_refusal(NodeId peer, const JoinRefusal& refusal);
  Status handle_lock_report(NodeId peer, const LockReport& report);
  Status handle_lock_claim(NodeId peer, const LockClaim& claim);
  Status handle_lock_proof(NodeId peer, const LockProof& proof);
  Status handle_view_report(NodeId peer, const ViewReport& report);
  Status handle_view_certificate(NodeId peer, const ViewCertificate& certificate);
  Status handle_heartbeat(NodeId peer, const SignedHeartbeat& signed_heartbeat);
  Status handle_sync_request(NodeId peer, const SyncRequest& request);
  Status handle_challenge_paths(NodeId peer, const ChallengePaths& paths);
  Status handle_header_response(NodeId peer, const HeaderResponse& response);
  Status handle_finality_proof(NodeId peer, FinalityProof proof);
  bool is_useful(const Vote& vote) const;

  // follower.cpp
  void adopt_epoch_base();
  void verify_certificate_of_any_epoch(const QuorumCertificate& certificate,
                                       std::function<void(const QuorumCertificate*)> on_verified);
  void verify_signature(const QuorumCertificate& certificate,
                        std::function<void(const QuorumCertificate*)> on_verified);
  /// Also links `certificate` to the final chain; see CertificateLinker.
  void verify_certificate(NodeId sender, const QuorumCertificate& certificate,
                          std::function<void(const QuorumCertificate*)> on_verified);
  bool adopt_certificate(const QuorumCertificate& certificate);
  void adopt_view_certificate(NodeId source, const ViewCertificate& certificate);
  void adopt_proposal(NodeId source, SignedProposal proposal, const Vote& vote);
  void adopt_join_request(NodeId source, JoinRequest request);
  void adopt_quorum(const Hash& digest, const AggregateSignature& aggregate);
  void forward_heartbeat(NodeId source, const SignedHeartbeat& heartbeat);
  void update_state();

  ConsensusContext& context_;
  FollowerListener& listener_;
  PeerGuard guard_;
  HeaderTree headers_;
  FinalityTracker finality_;
  HeaderRepairer header_repairer_;
  CertificateVerifier certificate_verifier_;
  ProposalPool proposals_;
  VoteAggregator aggregator_;
  ChallengeRouter challenge_router_;
  RestartTracker restart_{context_, challenge_router_};
  CertificateTracker certificates_{context_};
  CertificateLinker linker_{{context_, headers_, finality_, certificates_, restart_}};
  LockClaimPool lock_claims_{context_, certificates_};
  LockProofPool lock_proofs_{context_, certificates_};
  CertificateForwarder forwarder_{context_};
  JoinTracker joins_{context_, certificates_, aggregator_};
  EarlierEpochVerifier earlier_epochs_{context_};
  ViewLimiter view_limiter_;
  std::function<void(const QuorumCertificate&)> on_certificate_assembled_;

  std::optional<ViewCertificate> view_certificate_;
  /// Proposals that arrived ahead of their view's certificate.
  std::map<NodeId, std::deque<SignedProposal>> early_proposals_;
  /// The last rank for which the leader is known to have signed two proposals.
  Rank equivocation_rank_;
  HeartbeatCursor certified_heartbeat_;
  HeartbeatCursor pending_heartbeat_;
  /// When apply_voting_rules() last changed the locked block.
  TimePoint lock_time_ = TimePoint::min();
  TimePoint next_lock_report_time_ = TimePoint::min();
  /// Reports up to this view are ignored until next_view_report_time_.
  View reported_view_ = 0;
  TimePoint next_view_report_time_ = TimePoint::min();
  bool are_relays_bypassed_ = false;
  bool is_updating_ = false;
  bool needs_update_ = false;
};

}  // namespace proofledger
