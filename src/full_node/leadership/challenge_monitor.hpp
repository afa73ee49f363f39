#pragma once

#include "consensus/follower.hpp"

namespace proofledger {

/// Detects a leader that keeps finalizing, but leaves a restart challenge out.
///
/// A challenge passes through only one or two producers, too few for a view change. So each producer names one overdue
/// challenge in its status, and every producer repeats those to the leader and waits for a certificate that covers
/// them. They bypass the leader's quotas, so no flood of challenges makes an honest leader fail this check.
class ChallengeMonitor {
 public:
  ChallengeMonitor(ConsensusContext& context, Follower& follower);

  /// Records the challenge that another producer names; zero if it names none.
  void set_challenge(uint32_t producer_index, const Hash& challenge);
  /// `paths` must come from the leader, because they displace earlier ones.
  void add_paths(const ChallengePaths& paths);
  /// Withdraws this producer's challenge and restarts all timeouts. Call it while no other producer leads an active
  /// view.
  void reset_slots();
  /// Selects this producer's overdue challenge, and passes on the paths that are certified.
  void update();

  /// Returns the value of ProducerStatus::overdue_challenges.
  std::vector<Hash> list_challenges() const;
  bool is_leader_omitting() const { return is_leader_omitting_; }

 private:
  struct Slot {
    Hash challenge;
    TimePoint start_time;
    uint64_t start_round = 0;
    /// The leader's latest paths, with their roots.
    std::deque<std::pair<Hash, ChallengePath>> paths;
  };

  Slot make_slot(const Hash& challenge) const;
  void forward_certified_path(uint32_t producer_index);
  bool has_omitted_challenge() const;

  ConsensusContext& context_;
  Follower& follower_;
  /// By the index of the producer that named the challenge.
  std::vector<Slot> slots_;
  bool is_leader_omitting_ = false;
};

}  // namespace proofledger
