#include "leadership/stall_detector.hpp"

namespace proofledger {
namespace {

bool has_open_proposal(const Follower& follower) {
  return !follower.get_proposals().empty() &&
         follower.get_proposals().rbegin()->second->vote.rank > follower.get_highest_certificate().vote.rank;
}

}  // namespace

std::optional<TimePoint> StallDetector::measure_stall(Follower& follower, ConsensusHost& host, TimePoint now) {
  const Join join = follower.get_view_certificate()->join;
  const Vote highest = follower.get_highest_certificate().vote;
  const bool has_view_certificate = highest.rank.view == join.view;
  if (!has_view_certificate && host.is_proving_inherited_blocks()) {
    *this = {};
    return std::nullopt;
  }
  const BlockReference certified_tip = has_view_certificate ? get_commit_tip(highest) : join.base_tip;
  // Ordering counts as progress only once for each commit tip, because a leader can drop what it has ordered.
  if (has_view_certificate && highest.tip.height > certified_tip.height) ordered_parent_height_ = certified_tip.height;
  const std::optional<QuorumCertificate>& finality = follower.get_finality_certificate();
  const bool has_view_finality = finality && finality->vote.rank.view == join.view;
  const Height final_height = finality ? finality->vote.justify_tip.height : 0;
  const bool owes_round =
      !has_view_finality || has_open_proposal(follower) || follower.get_challenge_router().has_repeated_challenges();

  std::optional<TimePoint> earliest;
  for (const std::optional<TimePoint>& start_time : {
           round_stopwatch_.update(owes_round, highest.rank, now),
           certified_stopwatch_.update(host.has_extension(certified_tip, std::nullopt),
                                       {certified_tip.height, ordered_parent_height_}, now),
           final_stopwatch_.update(certified_tip.height > final_height, final_height, now),
       }) {
    if (start_time && (!earliest || *start_time < *earliest)) earliest = start_time;
  }
  return earliest;
}

std::optional<TimePoint> StallDetector::measure_omission(const Follower& follower, const ConsensusHost& host,
                                                         TimePoint now) {
  const Vote& highest = follower.get_highest_certificate().vote;
  const BlockReference& commit_tip = get_commit_tip(highest);
  const auto order_tip =
      highest.tip.height > commit_tip.height ? std::optional(get_block_key(highest.tip)) : std::nullopt;
  const bool owes_proposal = highest.rank.view == follower.get_certified_view() && !has_open_proposal(follower) &&
                             host.has_extension(commit_tip, order_tip);
  return proposal_stopwatch_.update(owes_proposal, highest.rank, now);
}

}  // namespace proofledger
