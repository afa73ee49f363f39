#pragma once

#include "consensus/certificate_tracker.hpp"
#include "overlay/vote_aggregator.hpp"

namespace proofledger {

/// The latest request for a view that has no certificate yet.
struct PendingJoin {
  JoinRequest request;
  Hash digest;
  bool is_base_verified = false;
};

/// The Joins that are in progress: it opens and closes their ballots, and carries refusals toward the leader.
class JoinTracker {
 public:
  JoinTracker(ConsensusContext& context, const CertificateTracker& certificates, VoteAggregator& aggregator)
      : context_(context), certificates_(certificates), aggregator_(aggregator) {}

  /// Makes `request` the pending Join. With `is_own`, this node assembles its certificate.
  void add_request(JoinRequest request, bool is_own);
  void mark_base_verified(const Hash& digest);
  void close_ballots(View view_max);
  /// Records the view of a refusal, and forwards it if it is the highest so far.
  void raise_refused_view(View view);
  void forward_refusal();

  const std::optional<PendingJoin>& get_pending() const { return pending_; }
  /// Returns 0 if no Join is pending.
  View get_pending_view() const { return pending_ ? pending_->request.join.view : 0; }
  View get_refused_view() const { return refused_view_; }
  /// Returns true if a Join is pending, and this node has a certificate above its base.
  bool is_base_outdated() const;
  /// Returns the Join of an open ballot, or null.
  const Join* find_ballot(const Hash& digest) const;

 private:
  ConsensusContext& context_;
  const CertificateTracker& certificates_;
  VoteAggregator& aggregator_;
  std::optional<PendingJoin> pending_;
  /// The Joins whose votes are collected. An earlier attempt may still complete.
  std::deque<Join> ballots_;
  View refused_view_ = 0;
  TimePoint next_refusal_time_ = TimePoint::min();
};

}  // namespace proofledger
