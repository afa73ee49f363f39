#pragma once

// The messages of Channel::consensus. docs/internals/consensus.md says who sends which to whom.

#include <optional>
#include <variant>

#include "chain/block_link.hpp"
#include "chain/lock_proof.hpp"
#include "chain/vote_tips.hpp"
#include "consensus/finality_confirmation.hpp"
#include "consensus/join_endorsement.hpp"
#include "overlay/messages.hpp"
#include "proof/proof.hpp"

namespace proofledger {

/// K: the most rounds between a proposal and its justify. The restart rule is safe only if all validators use the same
/// value, so it is not a setting.
inline constexpr uint64_t pipeline_depth = 2;

struct Proposal {
  Rank rank;
  BlockReference commit_tip;
  QuorumCertificate justify;
  Hash challenge_root;
  /// The blocks from the commit tip of the leader's previous proposal, or from the view's base, to `commit_tip`. If the
  /// justify is from this view, the custody certificate is for the justify's order tip.
  std::optional<ChainExtension> extension;
  /// The blocks after `commit_tip` up to the order tip; at most extension_header_count_max.
  std::vector<BlockLink> links;
};

struct SignedProposal {
  Proposal proposal;
  /// By the leader of proposal.rank.view, over hash_proposal().
  Signature signature;
};

/// What a validator signs, together with the chain id, to enter a view.
struct Join {
  Epoch epoch = 0;
  View view = 0;
  /// Rank and commit tip of the quorum certificate that the view builds on.
  Rank base_rank;
  BlockReference base_tip;
  Hash challenge_root;
  /// Random for each process of the leader. Validators sign for one incarnation per view, so a restarted producer
  /// cannot lead a view again, whatever its disk holds.
  Hash leader_incarnation;

  bool operator==(const Join&) const = default;
};

/// A leader candidate's request to leave all views below `view`.
struct ViewRequest {
  uint32_t producer_index = 0;
  View view = 0;
  Signature signature;

  bool operator==(const ViewRequest&) const = default;
};

struct JoinRequest {
  Join join;
  /// Orders the leader's requests within one view.
  uint64_t attempt = 0;
  QuorumCertificate base;
  /// Exactly get_view_request_threshold() requests for join.view or above, in ascending order of producer_index.
  std::vector<ViewRequest> view_requests;
  /// Empty, or a quorum for `join`. The leader repeats a Join that covers challenges once it has them.
  std::vector<JoinEndorsement> endorsements;
  /// By the leader of join.view, over hash_join_request().
  Signature signature;
};

/// Tells the leader why a Join was not signed.
struct JoinRefusal {
  /// An unverifiable claim: the highest view that the sender, or a validator below it, has entered.
  View view = 0;
  /// At least the sender's lock.
  QuorumCertificate certificate;
};

/// From a validator that refused a vote because of its locked block, which `lock` orders. The leader needs it if the
/// order tip of the next certificate is withheld.
struct LockReport {
  QuorumCertificate lock;
};

/// From a validator whose lock has no LockProof, and is not released by the certificate of `highest_rank`.
struct LockClaim {
  Rank highest_rank;
  uint32_t validator_index = 0;
  LinkedBlock block;
  /// By the validator's identity key, over hash_lock_claim().
  Signature signature;
};

/// From a validator that has joined a view which never started, and so refuses the proposals of the running one. The
/// requests of that Join prove that an honest candidate has asked for the lowest view among them.
struct ViewReport {
  std::vector<ViewRequest> view_requests;
};

/// A Join signed by over two-thirds of the stake.
struct ViewCertificate {
  Join join;
  AggregateSignature aggregate;
};

/// A proposal or, with round 0, a Join.
struct BallotId {
  Rank rank;
  Hash digest;

  bool operator==(const BallotId&) const = default;
};

inline constexpr size_t sync_ballot_count_max = 16;

/// What a node has, so that a peer can tell what it lacks.
struct SyncState {
  /// View of the highest view certificate.
  View certified_view = 0;
  Rank highest_rank;
  /// Rank of the highest finality certificate.
  Rank finality_rank;
  std::vector<BallotId> ballots;
};

/// Asks for the certificates and ballots that `state` lacks. From a validator or aggregator, it also subscribes to
/// later ones.
struct SyncRequest {
  SyncState state;
  SubscriptionMode mode = SubscriptionMode::push;
};

/// Replaces a proposal for a subscriber in SubscriptionMode::standby. It is unsigned, and at most causes a SyncRequest.
struct ProposalAnnouncement {
  BallotId ballot;
};

/// The validators that the leader has counted for a ballot that is slow to reach a quorum.
struct Tally {
  Hash digest;
  SignerSet counted;
};

struct Heartbeat {
  View view = 0;
  uint64_t sequence = 0;
  SyncState state;
  std::vector<Tally> tallies;
  AggregationFaults aggregation_faults;
  std::optional<SumSample> sum_sample;
  /// Provisional sums suffice, so forwarders need not verify votes. See VoteAggregator::set_verification_deferred().
  bool defers_verification = false;
  /// The aggregators' sums suffice, so the relays need neither announce proposals nor carry votes.
  bool bypasses_relays = false;
  /// Of a release quorum, about once a second, and otherwise empty.
  std::vector<FinalityConfirmation> confirmations;
};

struct SignedHeartbeat {
  Heartbeat heartbeat;
  /// By the leader of heartbeat.view, over hash_heartbeat().
  Signature signature;
};

struct EndorsedJoin {
  Hash join_digest;
  JoinEndorsement endorsement;
};

inline constexpr size_t acknowledged_ballot_count_max = 2 * pipeline_depth;

/// From a holder to the collectors: the proposals that its durable voting record covers. See Acknowledger.
struct Acknowledgement {
  /// At most acknowledged_ballot_count_max.
  std::vector<Hash> digests;
  /// As in JoinEndorsement.
  bool is_recovered = false;
};

/// Every producer sends this to every other producer, periodically and when it changes.
struct ProducerStatus {
  /// The highest view that the sender knows to be requested or certified.
  View view = 0;
  /// True if the sender's process leads `view` or collects Joins for it.
  bool is_leading = false;
  /// The highest JoinRefusal::view that the sender has heard of.
  View refused_view = 0;
  /// A status without a request withdraws the previous one.
  std::optional<ViewRequest> view_request;
  SyncState state;
  /// Empty, or for each producer the restart challenge that it names as overdue, or zero. See ChallengeMonitor.
  std::vector<Hash> overdue_challenges;
  /// The sender is about to stop or is catching up, and is to lead only if no other candidate can.
  bool is_draining = false;
  /// About once a second: the validators whose votes passed through the sender. See VoteParticipation.
  std::optional<SignerSet> voters;
  /// The pending Join, if it covers challenges and the sender endorses it.
  std::optional<EndorsedJoin> endorsed_join;
  /// The latest one, for a producer that has just become the leader or has missed it.
  Acknowledgement acknowledgement;
  /// Of the sender's final height, in `view`.
  FinalityConfirmation confirmation;
};

inline constexpr size_t header_response_count_max = 256;

/// Asks for the header with `header_hash` at `last_height`, and its ancestors down to `first_height`.
struct HeaderRequest {
  Height first_height = 0;
  Height last_height = 0;
  Hash header_hash;
};

/// Consecutive headers that end with the requested one; empty if the sender does not have it.
struct HeaderResponse {
  std::vector<BlockHeader> headers;
};

/// Asks for a FinalityProof that begins at `first_height`. A node that has none replies with an empty HeaderResponse.
struct FinalityRequest {
  Height first_height = 0;
};

using ConsensusMessage =
    std::variant<SignedProposal, QuorumCertificate, VoteBatch, JoinRequest, JoinRefusal, ViewCertificate,
                 SignedHeartbeat, ProducerStatus, SyncRequest, ChallengeReport, ChallengePaths, HeaderRequest,
                 HeaderResponse, FinalityRequest, FinalityProof, ProposalAnnouncement, Ping, Pong, VoteSum, LockReport,
                 ViewReport, Acknowledgement, LockProof, LockClaim, SlowNotice>;

inline SharedBytes encode_consensus_message(const ConsensusMessage& message) {
  return encode_shared(message);
}

/// Returns the commit tip and the blocks of the links.
std::vector<BlockKey> list_ordered_keys(const Proposal& proposal);
/// Returns what a validator signs, through hash_vote(), to vote for `proposal`.
Vote make_vote(const ChainContext& chain, const Proposal& proposal);

/// Covers every byte of the proposal, so that whatever is wrong with a signed proposal is the leader's fault. Ranks
/// restart in each epoch, so this hash and that of a heartbeat also cover the epoch of `chain`.
Hash hash_proposal(const ChainContext& chain, const Proposal& proposal);
SignedProposal sign_proposal(const ChainContext& chain, const SigningKey& leader_key, Proposal proposal);

/// Returns the message that validators sign.
Hash hash_join(const Hash& chain_id, const Join& join);
/// Covers every field but the signature.
Hash hash_join_request(const Hash& chain_id, const JoinRequest& request);
Hash hash_heartbeat(const ChainContext& chain, const Heartbeat& heartbeat);
Hash hash_lock_claim(const ChainContext& chain, const LockClaim& claim);

/// Checks that the leader of `view` signed `digest`.
Status verify_leader_signature(const ChainContext& chain, View view, const Hash& digest, const Signature& signature);

/// Returns f + 1, where f = (leader candidates - 1) / 3.
size_t get_view_request_threshold(const ChainContext& chain);
ViewRequest sign_view_request(const ChainContext& chain, uint32_t producer_index, const SigningKey& key, View view);
Status verify_view_request(const ChainContext& chain, const ViewRequest& request);
/// Checks that `requests` are get_view_request_threshold() distinct candidates' requests for `view` or above.
Status verify_view_requests(const ChainContext& chain, View view, std::span<const ViewRequest> requests);

/// Checks everything but the aggregate signature of request.base.
Status verify_join_request(const ChainContext& chain, const JoinRequest& request);

}  // namespace proofledger
