#pragma once

#include <functional>

#include "overlay/claim_set.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// The fast path of one ballot's votes. Forwarders pass signatures on without verifying them, and the collector checks
/// only the sum of a whole quorum. Nobody is blamed for an invalid sum: the same votes also take the verified path of
/// VoteAggregator, which then completes the ballot.
class ProvisionalVotes : public std::enable_shared_from_this<ProvisionalVotes> {
 public:
  struct Dependencies {
    Scheduler& scheduler;
    const ChainContext& chain;
    const Topology& topology;
    JobQueue& crypto_queue;
    /// Shortest time between two batches of a forwarder.
    Duration send_interval;
    /// A relay takes only each sender's own vote, and sums them. A producer passes all parts on unmerged, because
    /// single votes also join their relays' sums.
    bool is_relay = false;
    std::function<void(VoteBatch)> send_up;
    /// For a collector. Called at most once, with nothing if the sum of a claimed quorum was invalid.
    std::function<void(const std::optional<AggregateSignature>&)> on_checked;
  };

  ProvisionalVotes(Dependencies dependencies, const Hash& digest, bool is_collector);

  /// The groups and members of `parts` must be in range. Keeps only those that name a signer for the first time among
  /// the parts of `sender`, which bounds the work for a sender by the validator count.
  void add_parts(NodeId sender, const std::vector<VotePart>& parts);
  /// For a producer that forwards: sends all parts again, or with `is_collector` starts to collect them.
  void change_collector(bool is_collector);
  /// For a collector: returns the signers of `group` in the selected claims.
  MemberMask get_claimed_members(uint32_t group) const { return claims_ ? claims_->get_selected_members(group) : 0; }

 private:
  /// The single signatures of one group that reached a forwarder from their signers.
  struct GroupSum {
    MemberMask members = 0;
    BlsSignatureSum signature;
    bool is_sent = false;
  };

  void queue_part(NodeId sender, const VotePart& part);
  void send_when_due();
  void check_quorum(ClaimSet& claims);

  Dependencies dependencies_;
  Hash digest_;
  /// By sender and group.
  std::map<std::pair<NodeId, uint32_t>, MemberMask> named_members_;
  /// Empty for a forwarder.
  std::optional<ClaimSet> claims_;
  bool is_checked_ = false;
  std::map<uint32_t, GroupSum> sums_;
  /// The latest unsent part that is not summed, by sender and group.
  std::map<std::pair<NodeId, uint32_t>, VotePart> queued_parts_;
  /// For a producer that forwards: the parts that no later one has superseded, by sender and group.
  std::map<std::pair<NodeId, uint32_t>, std::vector<VotePart>> forwarded_parts_;
  bool is_timer_running_ = false;
};

}  // namespace proofledger
