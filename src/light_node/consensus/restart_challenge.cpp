#include "consensus/restart_challenge.hpp"

#include <algorithm>

#include "overlay/challenge_router.hpp"

namespace proofledger {
namespace {

constexpr size_t root_count_max = 16;

}  // namespace

bool RestartChallenge::add_path(NodeId sender, const ChallengePath& path) {
  if (path.challenge != value_) return false;
  const std::optional<Hash> root = compute_challenge_root(path);
  if (!root) return false;
  std::deque<Hash>& roots = roots_[sender];
  std::erase(roots, *root);
  if (roots.size() == root_count_max) roots.pop_front();
  roots.push_back(*root);
  return true;
}

bool RestartChallenge::is_covered_by(const Hash& challenge_root) const {
  return std::ranges::any_of(roots_,
                             [&](const auto& item) { return std::ranges::count(item.second, challenge_root) != 0; });
}

void RestartChallenge::observe_certificate(const QuorumCertificate& certificate) {
  if (covering_rank_ || !is_covered_by(certificate.vote.challenge_root)) return;
  covering_rank_ = certificate.vote.rank;
  covering_tip_ = get_commit_tip(certificate.vote);
}

bool RestartChallenge::is_confirmed_by(const QuorumCertificate& certificate) const {
  return covering_rank_ && certificate.is_finalizing() &&
         (is_tip_ordinary_ || certificate.vote.justify_tip != covering_tip_) &&
         certificate.vote.rank > Rank{covering_rank_->view, covering_rank_->round + pipeline_depth};
}

}  // namespace proofledger
