#pragma once

#include <functional>
#include <map>

#include "consensus/finality_tracker.hpp"

namespace proofledger {

enum class RejectionBasis : uint8_t {
  /// Every node rejects the signed proposal, so its leader is faulty.
  proposal,
  /// It does not fit this node's view certificate or headers, which can differ from an honest leader's.
  local_state,
};

/// The recent proposals of the active view. It verifies their extensions, and links their tips to their justifies.
class ProposalPool {
 public:
  enum class Stage : uint8_t { waiting, verifying_extension, extension_verified, verified, rejected };

  struct Entry {
    SignedProposal signed_proposal;
    /// The encoded ConsensusMessage.
    SharedBytes message;
    Vote vote;
    Hash digest;
    /// Set once verified.
    std::optional<QuorumCertificate> justify;
    Stage stage = Stage::waiting;
    /// A quorum that this node has collected, and that its listener has not admitted yet.
    std::optional<AggregateSignature> held_quorum;
    TimePoint arrival_time;
    /// It came from an aggregator during a bypass of the relays; see Heartbeat::bypasses_relays.
    bool bypasses_relays = false;
  };
  using Entries = std::map<uint64_t, std::shared_ptr<Entry>>;

  struct Dependencies {
    ConsensusContext& context;
    const ProofVerifier& verifier;
    HeaderTree& headers;
    FinalityTracker& finality;
    /// Called when a verification job has finished, so that advance() can make progress.
    std::function<void()> on_job_finished;
    std::function<void(View, const Error&, RejectionBasis)> on_rejected;
  };

  explicit ProposalPool(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  /// By round.
  const Entries& get_entries() const { return entries_; }
  bool is_full() const;
  /// `entry` must be signed by the leader, for a round that has no entry.
  void add_entry(const std::shared_ptr<Entry>& entry);
  void reject_entry(Entry& entry, const Error& error, RejectionBasis basis);
  /// Removes the entries below `round`.
  void remove_below(uint64_t round) { entries_.erase(entries_.begin(), entries_.lower_bound(round)); }
  void clear() { entries_.clear(); }
  /// Moves every entry as far towards Stage::verified as it can go now.
  void advance();

 private:
  void verify_entry_extension(const std::shared_ptr<Entry>& entry);
  void link_entry(Entry& entry);

  Dependencies dependencies_;
  Entries entries_;
};

/// The checks that need no state but the view's Join, and precede forwarding.
Status check_proposal_shape(const Proposal& proposal, const Vote& vote, const Join& view_join);

}  // namespace proofledger
