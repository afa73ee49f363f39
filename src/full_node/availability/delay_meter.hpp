#pragma once

#include "availability/peer_table.hpp"
#include "availability/response_timer.hpp"

namespace proofledger {

/// Measures by how much each leader candidate is slower than its peers, as this holder sees it. A probe on
/// Channel::bulk waits for the same links and threads as a batch does. The finalized height waits for execution and
/// the disk too. See journal/decisions/faults/degraded-producers.md.
class DelayMeter {
 public:
  explicit DelayMeter(const HolderContext& context);

  void handle_probe(uint32_t sender_index, const DelayProbe& probe);
  /// Call it periodically, with the highest height that is known to be final.
  void update(Height final_height);

  /// Returns the value for HolderStatus::excess_delays_ms. Call it once for each status.
  std::vector<uint16_t> measure_excess_delays();
  /// Returns the time within which two-thirds of the candidates answer a probe.
  Duration get_usual_round_trip() const { return get_usual_latency(probe_timer_); }
  /// Returns the same without any queue, or the shortest round trip to `leader_index` if that is longer.
  Duration get_base_round_trip(uint32_t leader_index) const {
    return std::max(base_round_trip_, shortest_round_trips_[leader_index].value_or(0s));
  }

 private:
  void send_probe();
  Duration get_usual_latency(const ResponseTimer& timer) const;

  const HolderContext& context_;
  ResponseTimer probe_timer_{producer_count_max};
  ResponseTimer finalization_timer_{producer_count_max};
  /// The decaying peaks of the usual latencies.
  Duration probe_reference_{};
  Duration finalization_reference_{};
  uint64_t probe_id_ = 0;
  /// By probe id, modulo the size.
  std::array<TimePoint, 64> probe_times_{};
  /// By producer index, since that producer last lacked the current state.
  std::vector<std::optional<Duration>> shortest_round_trips_{producer_count_max};
  Duration base_round_trip_{};
};

}  // namespace proofledger
