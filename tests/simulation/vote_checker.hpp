#pragma once

#include <map>
#include <set>

#include "consensus/messages.hpp"
#include "overlay/topology.hpp"
#include "simulation/cluster_member.hpp"

namespace proofledger {

/// Follows all ballots and signatures of one epoch, and checks each voting rule at the signature that would violate
/// it, long before a fork could show it. It shares no logic with VotingRules.
///
/// A signature may first be sent after a later one, so no check relies on their order.
class VoteChecker {
 public:
  struct ObservedProposal {
    Proposal proposal;
    /// Indexes of the validators that it was sent to.
    std::set<uint32_t> receivers;
    /// Indexes of the honest validators that voted for it.
    std::set<uint32_t> voters;
  };
  /// A vote does not cover the extension, so one vote can match several `variants` that were sent to the validator.
  using VoteHandler = std::function<void(NodeId validator, std::span<const Proposal> variants)>;

  /// `on_vote` runs when an honest validator first sends its vote for a proposal.
  /// `previous` is the checker of the epoch before, or null.
  VoteChecker(const EventQueue& clock, const EpochPlan::PlannedEpoch& epoch, const VoteChecker* previous,
              VoteHandler on_vote)
      : clock_(clock),
        chain_(*epoch.chain),
        topology_(chain_, epoch.layout),
        previous_(previous),
        on_vote_(std::move(on_vote)) {}

  /// `message` must be on Channel::consensus. `honest_sender` is null for a Byzantine one.
  void observe_message(const SentMessage& message, const ClusterMember* honest_sender);
  /// `message` must be on Channel::membership.
  void observe_membership_message(const SentMessage& message);
  /// By the digest that validators sign.
  const std::map<Hash, ObservedProposal>& get_proposals() const { return proposals_; }
  /// Returns the lowest rank of a ballot with a challenge root that was first sent at or after `time`. A Join has round
  /// 0.
  std::optional<Rank> find_challenge_rank(TimePoint time) const;

 private:
  struct ObservedJoin {
    Join join;
    TimePoint send_time;
    std::set<uint32_t> signers;
    /// When it was first sent with a valid endorsement quorum while no vote of its view or a later one was certified.
    TimePoint endorsement_time = TimePoint::min();
  };
  /// What one validator has signed.
  struct History {
    std::map<Rank, Vote> votes;
    /// By the view of the vote, the highest justify.
    std::map<View, Rank> locks;
    /// By the view of the Join, the lowest base. A Join that was lost with a disk binds no later vote.
    std::map<View, Rank> bases;
    /// Of the Joins that it signed before it was ready, the one with the highest base, which became its lock.
    Join adopted_join;
    uint64_t data_loss_count = 0;
    /// The last vote before the last loss of data.
    Rank lost_rank;
    TimePoint data_loss_time = TimePoint::max();
  };
  /// The last process of a validator that has answered a survey.
  struct SurveyedProcess {
    Hash id;
    TimePoint start_time;
    /// The lowest of the valid recoveries that name the process and were sent to it.
    View view_floor = UINT64_MAX;
  };

  /// Returns true if a halt recovery lets the running process of `validator` sign in `view` without a challenge.
  bool is_named_by_recovery(const ClusterMember& validator, View view) const;
  /// Returns true if a proposal of an earlier epoch, for a block that does not end it, can have covered the challenge
  /// of a process that started at `time`.
  bool may_be_covered_earlier(TimePoint time) const;
  void observe_proposal(const SentMessage& message, Proposal proposal);
  void observe_join(const JoinRequest& request);
  void observe_certificate(const QuorumCertificate& certificate);
  void observe_signature(const ClusterMember& validator, const Hash& digest);
  History& get_history(const ClusterMember& validator);
  /// Erases the lost votes without a certificate from the lowest view up to `view` that has started again.
  void erase_forgotten_votes(History& history, View view) const;
  void check_vote(const ClusterMember& validator, const Proposal& proposal);
  void check_join(const ClusterMember& validator, const ObservedJoin& observed);
  /// Returns true if the process of `validator` may have seen a finality certificate that ends its restart, below
  /// `rank`.
  bool may_have_recovered(const ClusterMember& validator, const Rank& rank) const;
  /// Follows `id`, the header hash or the ordering id. Returns false if the observed blocks do not decide it.
  bool are_conflicting(const BlockReference& ancestor, BlockReference descendant, Hash BlockReference::* id) const;

  const EventQueue& clock_;
  const ChainContext& chain_;
  Topology topology_;
  const VoteChecker* previous_;
  VoteHandler on_vote_;
  std::map<Hash, ObservedProposal> proposals_;
  std::map<std::pair<NodeId, Hash>, std::vector<SharedBytes>> variants_by_receiver_;
  std::map<Hash, ObservedJoin> joins_;
  /// The valid certificates that were sent to a validator.
  std::map<Rank, Vote> certified_votes_;
  /// The ballots with a challenge root, by the time of their first message.
  std::multimap<TimePoint, Rank> challenge_ranks_;
  /// When the latest proposal with a challenge root, and a tip that does not end the epoch, was first sent.
  TimePoint ordinary_challenge_time_ = TimePoint::min();
  std::set<Hash> last_header_hashes_;
  /// By header hash, and by ordering id.
  std::map<Hash, Hash> parent_hashes_;
  std::map<NodeId, History> histories_;
  std::map<NodeId, SurveyedProcess> surveyed_processes_;
};

}  // namespace proofledger
