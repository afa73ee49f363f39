#pragma once

#include <map>

#include "net/site_profile.hpp"
#include "net/tcp_model.hpp"
#include "simulator/seeded_random.hpp"

namespace proofledger {

class SimulatedHost;

/// These conditions add to the LinkSettings of each pair of hosts. They may be changed at any time.
struct WideAreaSettings {
  SiteProfile site_profile = SiteProfile::none;
  /// What all hosts of one site together can send to each other site; 0 is unlimited.
  uint64_t site_bits_per_second = 0;
  /// The share of TCP segments that are lost between two sites, below 1.
  double site_loss_probability = 0;
  /// Gives each host with a HostSettings::home_round_trip that delay, and the rates of a home link.
  bool has_home_links = false;
  /// The share of TCP segments that each home link loses, below 1.
  double home_loss_probability = 0;
};

/// The links that several connections share: those between sites, and the home links. Congestion control is not
/// modelled, so packet loss adds retransmission delays but lowers no rate.
class WideAreaNetwork {
 public:
  struct Transit {
    /// Queueing, transmission and propagation.
    Duration delay{};
    LossRecovery recovery;
  };

  Duration get_round_trip(const SimulatedHost& first, const SimulatedHost& second) const;
  /// Reserves the shared links for a message of `size` bytes that leaves `sender` at `send_time`.
  Transit transmit_message(const SimulatedHost& sender, const SimulatedHost& receiver, size_t size, TimePoint send_time,
                           SeededRandom& random);

  WideAreaSettings settings;

 private:
  Duration get_home_round_trip(const SimulatedHost& host) const;

  // The times at which each link has transmitted all earlier messages.
  std::array<std::array<TimePoint, site_count>, site_count> site_idle_times_{};
  std::map<const SimulatedHost*, TimePoint> uplink_idle_times_;
  std::map<const SimulatedHost*, TimePoint> downlink_idle_times_;
};

}  // namespace proofledger
