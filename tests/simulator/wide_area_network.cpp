#include "simulator/wide_area_network.hpp"

#include "net/home_round_trip.hpp"
#include "simulator/simulated_host.hpp"

namespace proofledger {

Duration WideAreaNetwork::get_home_round_trip(const SimulatedHost& host) const {
  return settings.has_home_links ? host.settings.home_round_trip : 0s;
}

Duration WideAreaNetwork::get_round_trip(const SimulatedHost& first, const SimulatedHost& second) const {
  Duration home_round_trip = get_home_round_trip(first) + get_home_round_trip(second);
  if (get_home_round_trip(first) > 0s && get_home_round_trip(second) > 0s) home_round_trip /= 2;
  return home_round_trip + get_site_round_trip(settings.site_profile, first.settings.site, second.settings.site);
}

WideAreaNetwork::Transit WideAreaNetwork::transmit_message(const SimulatedHost& sender, const SimulatedHost& receiver,
                                                           size_t size, TimePoint send_time, SeededRandom& random) {
  const Duration round_trip = get_round_trip(sender, receiver);
  Duration link_delay{};
  double delivery_probability = 1;
  // All links are reserved as of send_time, so that a distant sender's message does not hold up a later one that
  // arrives before it.
  const auto cross_link = [&](TimePoint& idle_time, uint64_t bits_per_second, double loss_probability) {
    delivery_probability *= 1 - loss_probability;
    if (bits_per_second == 0) return;
    idle_time =
        std::max(idle_time, send_time) + std::chrono::round<Duration>(compute_transmission_time(size, bits_per_second));
    link_delay = std::max(link_delay, idle_time - send_time);
  };
  if (get_home_round_trip(sender) > 0s)
    cross_link(uplink_idle_times_[&sender], home_uplink_bits_per_second, settings.home_loss_probability);
  if (sender.settings.site != receiver.settings.site) {
    cross_link(site_idle_times_.at(sender.settings.site).at(receiver.settings.site), settings.site_bits_per_second,
               settings.site_loss_probability);
    delivery_probability *= (1 - sender.settings.site_loss_probability) * (1 - receiver.settings.site_loss_probability);
  }
  if (get_home_round_trip(receiver) > 0s)
    cross_link(downlink_idle_times_[&receiver], home_downlink_bits_per_second, settings.home_loss_probability);

  Transit transit{.delay = link_delay + round_trip / 2};
  if (delivery_probability < 1) {
    transit.recovery =
        draw_loss_recovery(size, round_trip, [&] { return random.draw_fraction() >= delivery_probability; });
  }
  return transit;
}

}  // namespace proofledger
