#pragma once

#include "consensus/follower.hpp"
#include "leadership/producer_consensus.hpp"
#include "leadership/proposal_deferral.hpp"

namespace proofledger {

/// Leads one view: collects its certificate, then proposes. It exists only for a view that this process started.
class Leader {
 public:
  struct Dependencies {
    ConsensusContext& context;
    Follower& follower;
    ConsensusHost& host;
    const SigningKey& identity_key;
    Hash incarnation;
  };

  /// For the implicit view, `view_requests` is empty and the incarnation is zero.
  Leader(const Dependencies& dependencies, View view, std::vector<ViewRequest> view_requests);

  View get_view() const { return view_; }
  /// Returns false if the view turns out to have started without this process.
  bool is_valid() const;
  /// Returns true if validators with a rolled-back record may vote in this view.
  bool has_endorsed_join() const { return has_endorsed_join_; }
  /// Queues `certificate` for the next call of advance(), which sends it unless a proposal carries it.
  void add_certificate(const QuorumCertificate& certificate);
  /// Ignores an endorsement of any Join but the latest. Fails if the signature is invalid.
  Status add_endorsement(const EndorsedJoin& endorsed_join);
  /// Replaces the holder's earlier one. Its signature is checked only when a heartbeat needs it.
  void set_confirmation(uint32_t holder_index, const FinalityConfirmation& confirmation);
  /// Sends whatever is due. Returns when to call again, if that is before the next periodic call.
  std::optional<TimePoint> advance();

 private:
  void request_joins();
  void publish_join(std::vector<JoinEndorsement> endorsements);
  bool needs_empty_proposal() const;
  Duration get_proposal_interval(bool has_open_proposal) const;
  /// Returns how long after the proposal of an order tip its proof is still awaited.
  Duration get_proof_delay_max() const;
  /// Adds the blocks to commit to `proposal`, or moves it to the round that drops ordered blocks. Returns false if the
  /// voting rules allow no proposal yet.
  bool select_commit_tip(Proposal& proposal) const;
  /// Sets the links of `proposal`.
  void select_order_tip(Proposal& proposal) const;
  std::optional<TimePoint> propose();
  void send_heartbeat();

  Dependencies dependencies_;
  View view_;
  std::vector<ViewRequest> view_requests_;

  uint64_t join_attempt_ = 0;
  /// Distinct Joins, each of which takes one or two attempts.
  uint64_t join_count_ = 0;
  /// The latest Join, and its endorsements in ascending order of holder_index.
  Join join_;
  std::vector<JoinEndorsement> endorsements_;
  bool has_published_endorsements_ = false;
  /// The same, for any Join of the view.
  bool has_endorsed_join_ = false;
  TimePoint join_time_;
  /// The base of each attempt; the view certificate may be for any of them.
  std::map<Rank, QuorumCertificate> bases_;

  /// The vote of the latest proposal.
  std::optional<Vote> last_vote_;
  TimePoint proposal_time_ = TimePoint::min();
  /// When the relays have pushed the proofs of the latest extension. No other extension or tally leaves before then.
  TimePoint push_end_ = TimePoint::min();
  TimePoint challenge_time_ = TimePoint::min();
  /// The restart rule needs a finality certificate of this round or above.
  uint64_t required_round_ = 0;
  /// Moving average of the time from a proposal to its certificate.
  Duration round_duration_{};
  ProposalDeferral deferral_;
  std::vector<QuorumCertificate> unsent_certificates_;

  /// When each open ballot was sent.
  std::map<Hash, TimePoint> ballot_times_;
  uint64_t heartbeat_sequence_ = 0;
  AggregationFaults sent_faults_;
  TimePoint heartbeat_time_ = TimePoint::min();
  /// By the holder that sent it.
  std::map<uint32_t, FinalityConfirmation> confirmations_;
  TimePoint confirmation_time_ = TimePoint::min();
};

}  // namespace proofledger
