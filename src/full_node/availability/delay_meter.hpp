#pragma once

#include "availability/peer_table.hpp"
#include "availability/response_timer.hpp"
#include "base/round_trip_estimator.hpp"

namespace proofledger {

/// Measures the distance of each holder, and by how much each leader candidate is slower than its distance explains and
/// than its peers are. A probe on Channel::bulk waits for the same links and threads as a batch does. The finalized
/// height waits for execution and the disk too. See journal/decisions/faults/degraded-producers.md and
/// link-estimates.md.
class DelayMeter {
 public:
  explicit DelayMeter(const HolderContext& context);

  void handle_probe(uint32_t sender_index, const DelayProbe& probe);
  /// Call it periodically, with the highest height that is known to be final.
  void update(Height final_height);

  /// Sets excess_delays_ms and base_round_trips_ms. Call it once for each status.
  void add_measurements(HolderStatus& status);
  /// Returns the time within which two-thirds of the candidates answer a probe.
  Duration get_usual_round_trip() const;
  /// Returns the same without the links' base round trips.
  Duration get_usual_queue_delay() const { return get_usual_queue_delay(probe_timer_); }
  /// Returns the same without queues, as of the last status.
  Duration get_usual_base_round_trip() const { return usual_base_round_trip_; }
  /// Returns the longer of that and the base round trip to `leader_index`.
  Duration get_base_round_trip(uint32_t leader_index) const {
    return std::max(usual_base_round_trip_, links_[leader_index].get_base());
  }

 private:
  void send_probe();
  /// Considers the live candidates that have the current state.
  Duration compute_usual_value(const std::function<Duration(uint32_t index)>& get_value) const;
  Duration get_usual_queue_delay(const ResponseTimer& timer) const;
  std::vector<uint16_t> measure_excess_delays();

  const HolderContext& context_;
  ResponseTimer probe_timer_{producer_count_max};
  ResponseTimer finalization_timer_{producer_count_max};
  /// By holder index.
  std::vector<RoundTripEstimator> links_{producer_count_max};
  Duration usual_base_round_trip_{};
  /// The decaying peaks of the usual queue delays.
  Duration probe_reference_{};
  Duration finalization_reference_{};
  uint64_t probe_id_ = 0;
};

}  // namespace proofledger
