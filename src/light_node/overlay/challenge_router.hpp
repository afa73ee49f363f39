#pragma once

#include <functional>
#include <map>
#include <optional>

#include "overlay/topology.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Returns the challenge root that `path` leads to, or nothing if it is malformed.
std::optional<Hash> compute_challenge_root(const ChallengePath& path);

/// Carries restart challenges up to the leader, and their Merkle paths back along the same route.
///
/// Challenges are anonymous, and each sender has its own quota, so a lying sender cannot displace another's challenge.
class ChallengeRouter {
 public:
  struct Dependencies {
    Scheduler& scheduler;
    const ChainContext& chain;
    const Topology& topology;
    std::function<void(ChallengeReport)> send_up;
    std::function<void(NodeId, ChallengePaths)> send_paths;
  };

  explicit ChallengeRouter(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  void add_report(NodeId sender, const ChallengeReport& report);
  /// Passes each path to the validators that sent its challenge. Not to producers: the leader serves those itself, and
  /// after a view change two producers can have reported a challenge to each other.
  void route_paths(const ChallengePaths& paths) const { send_paths_to_senders(paths, false); }
  /// Forgets the challenges that are no longer reported.
  void remove_expired();
  /// Sends all challenges to a new parent, and treats them as never covered.
  void restart_routing();

  /// Replaces the challenges that a producer waits for; zeros are ignored. They are due, and exempt from its quota.
  void set_overdue_challenges(NodeId producer, std::vector<Hash> challenges);
  /// Returns the overdue challenge that has been repeated for longest, and restarts its wait; zero if there is none.
  Hash take_overdue_challenge();

  /// Returns true if a challenge is reported that cover_challenges() has not covered recently.
  bool has_due_challenges() const;
  /// Returns true if the owner of a challenge is still repeating it.
  bool has_repeated_challenges() const;
  /// For the leader: builds the tree of all challenges, sends the paths, and returns the root; zero if there are none.
  Hash cover_challenges();

 private:
  struct Entry {
    /// When each sender last reported the challenge.
    std::map<NodeId, TimePoint> report_times;
    TimePoint wait_start_time;
    std::optional<TimePoint> forward_time;
    std::optional<TimePoint> cover_time;
    bool is_due = true;
  };

  size_t get_quota(NodeId sender) const;
  void send_paths_to_senders(const ChallengePaths& paths, bool is_leader) const;
  void forward_challenge(const Hash& challenge, Entry& entry);

  Dependencies dependencies_;
  std::map<Hash, Entry> challenges_;
  std::map<NodeId, size_t> challenge_counts_;
  std::map<NodeId, std::vector<Hash>> overdue_challenges_;
  ChallengeReport outgoing_report_;
};

}  // namespace proofledger
