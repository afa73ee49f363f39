#include "leadership/challenge_monitor.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration omission_timeout = 1500ms;
/// Slow rounds are not an omission, so the leader must also have certified this many without the challenge.
constexpr uint64_t omission_round_count = 3 * pipeline_depth;
/// After this long, the next overdue challenge takes the slot even if the leader served only the other producers.
constexpr Duration slot_timeout = 10s;
constexpr size_t path_count_max = 2 * pipeline_depth;

}  // namespace

ChallengeMonitor::ChallengeMonitor(ConsensusContext& context, Follower& follower)
    : context_(context), follower_(follower), slots_(context.chain.membership.producers.size()) {}

ChallengeMonitor::Slot ChallengeMonitor::make_slot(const Hash& challenge) const {
  return {challenge, context_.get_time(), follower_.get_highest_certificate().vote.rank.round, {}};
}

void ChallengeMonitor::set_challenge(uint32_t producer_index, const Hash& challenge) {
  if (slots_[producer_index].challenge != challenge) slots_[producer_index] = make_slot(challenge);
}

void ChallengeMonitor::add_paths(const ChallengePaths& paths) {
  for (Slot& slot : slots_) {
    if (slot.challenge == Hash()) continue;
    const auto path = std::ranges::find(paths.paths, slot.challenge, &ChallengePath::challenge);
    const std::optional<Hash> root = path == paths.paths.end() ? std::nullopt : compute_challenge_root(*path);
    if (!root || (!slot.paths.empty() && slot.paths.back().first == *root)) continue;
    if (slot.paths.size() == path_count_max) slot.paths.pop_front();
    slot.paths.emplace_back(*root, *path);
  }
}

void ChallengeMonitor::reset_slots() {
  slots_[context_.self.index] = {};
  is_leader_omitting_ = false;
  for (Slot& slot : slots_) slot = make_slot(slot.challenge);
}

void ChallengeMonitor::update() {
  for (uint32_t index = 0; index < slots_.size(); ++index) forward_certified_path(index);
  Slot& own_slot = slots_[context_.self.index];
  if (own_slot.challenge == Hash() || context_.get_time() >= own_slot.start_time + slot_timeout) {
    own_slot = make_slot(follower_.get_challenge_router().take_overdue_challenge());
  }
  // The pacemaker's backoff can exceed slot_timeout, so the verdict outlasts the replacement of a challenge.
  is_leader_omitting_ = has_omitted_challenge() || (is_leader_omitting_ && !list_challenges().empty());
}

// The leader may have served every producer but the one that reaches the challenge's owner.
void ChallengeMonitor::forward_certified_path(uint32_t producer_index) {
  Slot& slot = slots_[producer_index];
  for (const auto& [root, path] : slot.paths) {
    const QuorumCertificate* certificate = follower_.find_challenge_certificate(root);
    if (certificate == nullptr) continue;
    const bool is_own = producer_index == context_.self.index;
    if (!is_own) {
      context_.send(make_producer_id(producer_index), ChallengePaths{{path}});
      context_.send(make_producer_id(producer_index), *certificate);
    }
    slot = make_slot(is_own ? Hash() : slot.challenge);
    return;
  }
}

std::vector<Hash> ChallengeMonitor::list_challenges() const {
  std::vector<Hash> challenges;
  if (std::ranges::all_of(slots_, [](const Slot& slot) { return slot.challenge == Hash(); })) return challenges;
  std::ranges::transform(slots_, std::back_inserter(challenges), &Slot::challenge);
  return challenges;
}

bool ChallengeMonitor::has_omitted_challenge() const {
  const uint64_t round = follower_.get_highest_certificate().vote.rank.round;
  return std::ranges::any_of(slots_, [&](const Slot& slot) {
    return slot.challenge != Hash() && context_.get_time() >= slot.start_time + omission_timeout &&
           round >= slot.start_round + omission_round_count;
  });
}

}  // namespace proofledger
