#include "overlay/challenge_router.hpp"

#include <algorithm>

#include "crypto/merkle.hpp"

namespace proofledger {
namespace {

constexpr HashDomain challenge_domain("proofledger challenge");

constexpr Duration challenge_lifetime = 1s;
constexpr Duration forward_delay = 5ms;
constexpr Duration forward_interval_min = 100ms;
/// A report that arrives sooner after a root covered its challenge was sent before the certificate could arrive.
constexpr Duration cover_interval_min = 600ms;
/// An honest leader has usually covered a challenge by then. Naming one too early costs only one more path.
constexpr Duration overdue_age = 600ms;

// The challenges of a validator's previous processes stay until they expire.
constexpr size_t member_quota = 3;
constexpr size_t relay_quota = 4 * Topology::group_size_max;

}  // namespace

std::optional<Hash> compute_challenge_root(const ChallengePath& path) {
  const Hash leaf = hash_values(challenge_domain, path.challenge);
  return compute_multiproof_root({.leaf_count = path.leaf_count,
                                  .indexes = {&path.leaf_index, 1},
                                  .leaves = {&leaf, 1},
                                  .siblings = path.siblings});
}

size_t ChallengeRouter::get_quota(NodeId sender) const {
  if (sender.role == NodeRole::producer) {
    return relay_quota + member_quota * dependencies_.chain.membership.validators.size();
  }
  return dependencies_.topology.is_relay(sender) ? relay_quota : member_quota;
}

void ChallengeRouter::add_report(NodeId sender, const ChallengeReport& report) {
  const TimePoint now = dependencies_.scheduler.get_time();
  size_t& challenge_count = challenge_counts_[sender];
  for (const Hash& challenge : report.challenges) {
    const auto known = challenges_.find(challenge);
    if (known == challenges_.end() || !known->second.report_times.contains(sender)) {
      if (challenge_count == get_quota(sender)) continue;
      ++challenge_count;
    }
    Entry& entry = challenges_.try_emplace(challenge, Entry{.wait_start_time = now}).first->second;
    entry.report_times[sender] = now;
    if (entry.cover_time && now >= *entry.cover_time + cover_interval_min) entry.is_due = true;
    if (!entry.forward_time || now >= *entry.forward_time + forward_interval_min) forward_challenge(challenge, entry);
  }
}

void ChallengeRouter::forward_challenge(const Hash& challenge, Entry& entry) {
  entry.forward_time = dependencies_.scheduler.get_time();
  if (outgoing_report_.challenges.empty()) {
    dependencies_.scheduler.schedule(forward_delay,
                                     [this] { dependencies_.send_up(std::exchange(outgoing_report_, {})); });
  }
  outgoing_report_.challenges.push_back(challenge);
}

void ChallengeRouter::send_paths_to_senders(const ChallengePaths& paths, bool is_leader) const {
  std::map<NodeId, ChallengePaths> paths_by_sender;
  for (const ChallengePath& path : paths.paths) {
    const auto entry = challenges_.find(path.challenge);
    if (entry == challenges_.end()) continue;
    for (const auto& [sender, report_time] : entry->second.report_times) {
      if (!is_leader && sender.role == NodeRole::producer) continue;
      std::vector<ChallengePath>& routed_paths = paths_by_sender[sender].paths;
      if (routed_paths.size() < get_quota(sender)) routed_paths.push_back(path);
    }
  }
  for (auto& [sender, routed_paths] : paths_by_sender) dependencies_.send_paths(sender, std::move(routed_paths));
}

void ChallengeRouter::remove_expired() {
  const TimePoint now = dependencies_.scheduler.get_time();
  for (auto& [challenge, entry] : challenges_) {
    std::erase_if(entry.report_times, [&](const auto& report) {
      const bool is_expired = now >= report.second + challenge_lifetime;
      if (is_expired) --challenge_counts_[report.first];
      return is_expired;
    });
  }
  std::erase_if(challenges_, [](const auto& item) { return item.second.report_times.empty(); });
}

void ChallengeRouter::restart_routing() {
  for (auto& [challenge, entry] : challenges_) {
    entry.cover_time.reset();
    entry.is_due = true;
    forward_challenge(challenge, entry);
  }
}

void ChallengeRouter::set_overdue_challenges(NodeId producer, std::vector<Hash> challenges) {
  std::erase(challenges, Hash());
  overdue_challenges_.erase(producer);
  if (!challenges.empty()) overdue_challenges_.emplace(producer, std::move(challenges));
}

Hash ChallengeRouter::take_overdue_challenge() {
  auto oldest = challenges_.end();
  for (auto item = challenges_.begin(); item != challenges_.end(); ++item) {
    const Entry& entry = item->second;
    if (entry.forward_time < entry.wait_start_time + overdue_age) continue;
    if (oldest == challenges_.end() || entry.wait_start_time < oldest->second.wait_start_time) oldest = item;
  }
  if (oldest == challenges_.end()) return {};
  oldest->second.wait_start_time = dependencies_.scheduler.get_time();
  return oldest->first;
}

bool ChallengeRouter::has_due_challenges() const {
  return !overdue_challenges_.empty() ||
         std::ranges::any_of(challenges_, [](const auto& item) { return item.second.is_due; });
}

bool ChallengeRouter::has_repeated_challenges() const {
  const TimePoint time_min = dependencies_.scheduler.get_time() - challenge_lifetime / 2;
  return std::ranges::any_of(challenges_, [&](const auto& item) { return item.second.forward_time > time_min; });
}

Hash ChallengeRouter::cover_challenges() {
  std::map<Hash, uint32_t> leaf_indexes;
  std::vector<Hash> leaves;
  const auto add_leaf = [&](const Hash& challenge) {
    if (leaf_indexes.emplace(challenge, leaves.size()).second)
      leaves.push_back(hash_values(challenge_domain, challenge));
  };
  for (const auto& [challenge, entry] : challenges_) add_leaf(challenge);
  for (const auto& [producer, challenges] : overdue_challenges_) std::ranges::for_each(challenges, add_leaf);
  const MerkleTree tree(std::move(leaves));
  const auto make_path = [&](const Hash& challenge) {
    const uint32_t& leaf_index = leaf_indexes.at(challenge);
    return ChallengePath{challenge, leaf_index, static_cast<uint32_t>(leaf_indexes.size()),
                         tree.create_multiproof({&leaf_index, 1})};
  };

  ChallengePaths paths;
  for (auto& [challenge, entry] : challenges_) {
    paths.paths.push_back(make_path(challenge));
    entry.cover_time = dependencies_.scheduler.get_time();
    entry.is_due = false;
  }
  send_paths_to_senders(paths, true);
  for (const auto& [producer, challenges] : overdue_challenges_) {
    ChallengePaths overdue_paths;
    std::ranges::transform(challenges, std::back_inserter(overdue_paths.paths), make_path);
    dependencies_.send_paths(producer, std::move(overdue_paths));
  }
  return tree.get_root();
}

}  // namespace proofledger
