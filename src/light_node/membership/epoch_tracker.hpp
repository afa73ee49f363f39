#pragma once

#include <deque>
#include <map>

#include "chain/bootstrap_link.hpp"
#include "membership/bootstrap_dialler.hpp"
#include "membership/handover_candidates.hpp"
#include "membership/handover_store.hpp"
#include "membership/member_slot.hpp"
#include "membership/messages.hpp"
#include "runtime/node.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Exchanges hand-overs with the peers of a node of any role, and verifies and stores them. The node passes on all link
/// events and the messages of Channel::membership.
///
/// A peer's hand-over is never stored if it conflicts with the node's final headers. Otherwise it stays a candidate in
/// memory until the node's own chain includes it, enough holders or trusted peers have sent it, or a recovery surveys
/// a node that has seen no running chain. spec/adoption.pml models this.
class EpochTracker final : public TransportHandler {
 public:
  struct Dependencies {
    Runtime runtime;
    HandoverStore& store;
    NodeRole role;
    PublicKey identity_key;
    /// Null if the node stores no headers.
    const HeaderStore* headers = nullptr;
    /// Receives new hand-overs once they are durable, unless they remove the node from its index or activate another
    /// release. The node then calls start_epoch(), at once or later.
    std::function<void(std::span<const Handover>)> on_handovers;
    /// Optional. Called when `peer` has sent a status.
    std::function<void(NodeId peer)> on_peer_epoch;
    /// Optional.
    std::function<Status(NodeId peer, const HaltMessage&)> on_halt_message;
    /// Optional. The node rejects a peer's hand-over that this certificate contradicts.
    std::function<std::optional<QuorumCertificate>()> find_highest_certificate;
    /// Optional. Returns true once the node's chain has finalized a block during this process. From then on, a holder
    /// answers such a hand-over with the certificate. Before, the node may itself be restored from a backup.
    std::function<bool()> is_chain_running;
    /// For a holder. Returns true if the block is on the chain that it executes.
    std::function<bool(const BlockKey&)> is_on_chain;
    /// Optional. See ConsensusEngine.
    std::function<std::vector<uint32_t>()> list_empty_holders;
    /// For a node that cannot ask many holders. Returns true for the peers of which any two may send it a hand-over.
    std::function<bool(NodeId peer)> is_trusted_peer;
    /// Optional. Returns true if hashes link the header to the last final one. One trusted peer then suffices.
    std::function<bool(const BlockHeader&)> is_header_linked;
    /// Optional. Gets the finality proof of a stored hand-over that holders have refuted, or of one that the node would
    /// have stored but for a conflict with its final headers.
    std::function<void(const FinalityProof&)> on_handover_refuted;
    /// For a replica, whose chain may be a lost one. A holder that it can dial then gets hand-overs only from
    /// send_handover(), unless this returns true for its index.
    std::function<bool(uint32_t)> is_holder_current;
  };

  explicit EpochTracker(Dependencies dependencies);

  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

  /// Submits a hand-over that this node has assembled.
  void add_handover(Handover handover) { queue_batch(std::nullopt, {std::move(handover)}); }
  /// Sends the hand-over that ends `epoch`, if `peer` has reported that epoch and no batch is on its way.
  void send_handover(NodeId peer, Epoch epoch);
  /// Gives the transport the members of the latest epoch, and tells the peers that the node runs it.
  void start_epoch();
  void note_progress();

  /// Returns the context of the last epoch that on_handovers led to, or the store's at construction.
  const std::shared_ptr<const ChainContext>& get_chain() const { return chain_; }
  /// Returns true if `peer` is a connected member that runs the epoch of this node.
  bool is_in_same_epoch(NodeId peer) const;
  std::vector<NodeId> list_peers() const;
  /// Returns true once the node's MemberSlot or release has changed, and its peers have had time to get the hand-over
  /// from it.
  bool is_slot_outdated() const;
  void add_status(NodeStatus& status) const;

 private:
  struct Peer {
    /// Nothing until it is known.
    std::optional<Epoch> epoch;
    /// A batch is on its way, or was not followed by a status.
    bool has_batch = false;
    bool has_own_status = false;
    bool has_sent_batch = false;
    /// It sent an invalid hand-over on this link.
    bool is_ignored = false;
    /// The statuses that it was sent and has not answered with a batch.
    uint32_t unanswered_status_count = 0;
    /// The encoded HandoverRefutation that it has yet to get.
    SharedBytes refutation;
    bool has_sent_refutation = false;
  };

  struct Batch {
    /// Nothing for this node's own hand-over, and for the accepted prefix of a candidate.
    std::optional<NodeId> sender;
    std::vector<Handover> handovers;
  };

  Status handle_status(NodeId peer, const EpochStatus& status);
  Status handle_batch(NodeId peer, std::vector<Handover> handovers);
  Status handle_refutation(NodeId peer, QuorumCertificate certificate);
  void handle_survey(const SignedSurvey& signed_survey);
  /// Returns false, and rejects the batch of each sender, if the node's highest certificate contradicts `handover`.
  bool accept_unrefuted_handover(const std::set<NodeId>& senders, const Handover& handover);
  /// Returns the number of `handovers` that the node's own chain includes, or their conflict with its final headers.
  Result<size_t> count_own_handovers(std::span<const Handover> handovers) const;
  bool is_trusted_peer(NodeId peer) const;
  /// Returns the number of `handovers` that need no other sender than one of `senders`.
  size_t count_trusted_handovers(const std::set<NodeId>& senders, std::span<const Handover> handovers) const;
  std::set<PublicKey> list_empty_holder_keys() const;
  /// Returns true if `batch` can be stored without becoming a candidate.
  bool is_batch_accepted(const Batch& batch) const;
  void add_candidate(NodeId sender, std::vector<Handover> handovers);
  /// Queues the accepted hand-overs of the candidates, and drops the conflicting ones.
  void update_candidates();
  /// Returns false if `candidate` must be dropped.
  bool update_candidate(const HandoverCandidates::Candidate& candidate);
  void add_bootstrap_addresses(const ChainContext& chain);
  /// Returns true while a stalled replica asks bootstrap endpoints for the hand-overs that it has stored.
  bool is_comparing() const;
  void postpone_comparison();
  /// Calls on_handover_refuted once enough holders have sent another hand-over than a stored one.
  void compare_handovers(const std::vector<Handover>& handovers);
  void send_status(NodeId peer);
  void queue_batch(std::optional<NodeId> sender, std::vector<Handover> handovers);
  void append_next_batch();
  void reject_batch(std::optional<NodeId> sender, const Error& error);
  void adopt_handovers(std::span<const Handover> handovers);
  void push_handovers();
  void read_and_send_batch(NodeId peer, Peer& state, size_t size_max);
  /// Restores a deleted file, updates the spare copy, and reads one record, in the background.
  void scrub_handovers();
  void run_tick();
  bool is_handover_delivery_in_doubt() const;
  bool have_peers_stored_epoch() const;

  Dependencies dependencies_;
  std::shared_ptr<const ChainContext> chain_;
  const std::optional<MemberSlot> slot_;
  BootstrapDialler bootstrap_;
  /// Null if the transport has none.
  BootstrapLink* const bootstrap_link_;
  HandoverCandidates candidates_;
  JobQueue& append_queue_;
  JobQueue& read_queue_;
  /// The epoch that the peers are told of.
  Epoch running_epoch_;
  Epoch stored_epoch_;
  /// Members, the bootstrap peer, and the clients that have sent a status.
  std::map<NodeId, Peer> peers_;
  /// At most one of each sender.
  std::deque<Batch> batches_;
  /// The encoded batch of the hand-over that leads to stored_epoch_; null until this process has stored one.
  SharedBytes latest_batch_;
  /// A job of `append_queue_` verifies or stores a batch.
  bool is_appending_ = false;
  /// A verified survey has arrived before the chain ran.
  bool is_surveyed_ = false;
  /// The jobs of read_and_send_batch().
  uint32_t read_count_ = 0;
  std::optional<TimePoint> slot_change_time_;
  std::optional<TimePoint> release_change_time_;
  /// When a block last became final, or the node started.
  TimePoint progress_time_;
  /// Since then, the node has had a candidate, no link to a member, and answers only from `bootstrap_key_`.
  TimePoint sole_sender_time_ = dependencies_.runtime.scheduler.get_time();
  std::optional<PublicKey> bootstrap_key_;
  /// From then on, is_comparing() continues at `compared_epoch_`.
  TimePoint comparison_time_;
  Epoch compared_epoch_ = 0;
  bool has_comparison_job_ = false;
  uint64_t rejected_count_ = 0;
};

}  // namespace proofledger
