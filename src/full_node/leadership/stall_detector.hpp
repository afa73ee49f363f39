#pragma once

#include "consensus/follower.hpp"
#include "leadership/producer_consensus.hpp"

namespace proofledger {

/// Measures for how long the leader of a certified view has left work undone. Waiting for a proof is not work.
class StallDetector {
 public:
  /// Returns since when the leader owes a certificate, if it does. Call it periodically while a view is certified.
  std::optional<TimePoint> measure_stall(Follower& follower, ConsensusHost& host, TimePoint now);
  /// Returns since when the leader could have proposed proven blocks while no ballot is open, if it can. That depends
  /// on no validator, so it needs a much shorter timeout than a certificate. Call it as often as measure_stall().
  std::optional<TimePoint> measure_omission(const Follower& follower, const ConsensusHost& host, TimePoint now);

 private:
  /// Runs while there is work, and restarts when `Milestone` changes.
  template <typename Milestone>
  struct Stopwatch {
    std::optional<TimePoint> update(bool has_work, const Milestone& reached, TimePoint now) {
      if (!has_work) {
        start_time.reset();
      } else if (!start_time || reached != milestone) {
        start_time = now;
      }
      milestone = reached;
      return start_time;
    }

    Milestone milestone{};
    std::optional<TimePoint> start_time;
  };

  // Separate stopwatches, so that empty proposals do not excuse a leader that leaves blocks out.
  Stopwatch<Rank> round_stopwatch_;
  Stopwatch<std::pair<Height, std::optional<Height>>> certified_stopwatch_;
  Stopwatch<Height> final_stopwatch_;
  Stopwatch<Rank> proposal_stopwatch_;
  /// The last commit tip above which a certificate has ordered blocks.
  std::optional<Height> ordered_parent_height_;
};

}  // namespace proofledger
