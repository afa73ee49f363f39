#pragma once

#include <deque>
#include <functional>
#include <map>

#include "overlay/topology.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// A producer's measurements of the relays' round trips, and the choice of hubs from those of all producers.
///
/// A vote's path to the leader is shortest through the relay with the shortest round trip. So the fastest relay of
/// each supergroup, its hub, also sums the votes of the other groups. A hub is only an additional path: a faulty one,
/// or a false report, costs the time that it would have saved.
class HubSelector {
 public:
  struct Dependencies {
    Runtime runtime;
    const Topology& topology;
    NodeId self;
    std::function<void(NodeId relay, Ping)> send_ping;
    std::function<void(RoundTripReport)> send_to_producers;
  };

  explicit HubSelector(Dependencies dependencies);

  /// Pings this producer's relays and reports to the other producers, when due. Call it periodically.
  void measure_round_trips();
  void handle_pong(NodeId peer, const Pong& pong);
  /// Ignores the relays that the topology does not assign to `producer`.
  void handle_report(NodeId producer, const RoundTripReport& report);
  /// Returns the hub of each supergroup. Keeps those of `previous` that no other relay clearly beats.
  HubList select_hubs(const HubList& previous) const;

 private:
  static constexpr uint16_t unknown_round_trip_ms = UINT16_MAX;

  struct Probe {
    /// Of the unanswered ping.
    std::optional<uint64_t> nonce;
    /// Newest first.
    std::deque<uint16_t> samples_ms;

    uint16_t estimate_round_trip_ms() const;
  };
  struct ReportedRoundTrip {
    uint16_t milliseconds = 0;
    TimePoint expiry_time;
  };

  uint16_t get_round_trip_ms(NodeId relay) const;

  Dependencies dependencies_;
  std::map<NodeId, Probe> probes_;
  TimePoint ping_time_ = TimePoint::min();
  std::map<NodeId, ReportedRoundTrip> round_trips_;
};

}  // namespace proofledger
