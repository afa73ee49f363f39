#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/time.hpp"

namespace proofledger {

/// What a producer has measured about the leader candidates.
struct LeaderPreference {
  /// No view of these is requested. Only the first f count, so that honest candidates always remain.
  std::vector<uint32_t> skipped_indexes;
  /// These are replaced if they lead.
  std::vector<uint32_t> slow_indexes;
  /// By the index of a serving candidate: the latency that its distance would add to a transfer if it led.
  std::map<uint32_t, Duration> predicted_latencies;
  /// The base round trip within which this producer reaches two-thirds of the candidates.
  Duration round_trip{};
  /// The longest time that this producer has recently taken to commit one block.
  Duration commit_duration{};
  /// True while this producer is catching up, commits much slower than the others, or reaches no prover. It then leads
  /// only if no other candidate can.
  bool is_unable_to_lead = false;
};

}  // namespace proofledger
