#pragma once

#include "simulator/simulator.hpp"

namespace proofledger {

/// Limits the rate of all bulk connections of a host together, in each direction. The simulated load is a fraction of
/// the peak, so the limit is a percentage of the rate that was measured before it. Other messages wait only for the
/// bottleneck's buffer.
class LinkBottleneck {
 public:
  /// Starts measuring the rates.
  explicit LinkBottleneck(Simulator& simulator) : simulator_(simulator), start_time_(simulator.get_time()) {
    simulator.get_network().set_delay_rule([this](const SentMessage& message) {
      return std::max(enqueue_message(uplinks_[&message.sender], message),
                      enqueue_message(downlinks_[&message.receiver], message));
    });
  }
  LinkBottleneck(const LinkBottleneck&) = delete;
  LinkBottleneck& operator=(const LinkBottleneck&) = delete;
  ~LinkBottleneck() { simulator_.get_network().set_delay_rule({}); }

  void limit_uplink(const SimulatedHost& host, int percent) { limit_rate(uplinks_[&host], percent); }
  void limit_downlink(const SimulatedHost& host, int percent) { limit_rate(downlinks_[&host], percent); }
  /// Adds a backlog of `duration` to a limited downlink.
  void add_downlink_backlog(const SimulatedHost& host, Duration duration) {
    downlinks_[&host].idle_time = std::max(downlinks_[&host].idle_time, simulator_.get_time()) + duration;
  }

 private:
  static constexpr Duration buffer_duration = 100ms;

  struct Direction {
    int64_t total_size = 0;
    /// 0 is unlimited.
    int64_t bytes_per_second = 0;
    TimePoint idle_time;
  };

  void limit_rate(Direction& direction, int percent) const {
    direction.bytes_per_second = direction.total_size * percent * 10ms / (simulator_.get_time() - start_time_);
  }

  Duration enqueue_message(Direction& direction, const SentMessage& message) const {
    const int64_t size = message.channel == Channel::bulk ? std::ssize(*message.bytes) : 0;
    direction.total_size += size;
    if (direction.bytes_per_second == 0) return 0s;
    const TimePoint now = simulator_.get_time();
    direction.idle_time = std::max(direction.idle_time, now) + size * Duration(1s) / direction.bytes_per_second;
    return std::min(direction.idle_time - now, size == 0 ? buffer_duration : Duration::max());
  }

  Simulator& simulator_;
  TimePoint start_time_;
  std::map<const SimulatedHost*, Direction> uplinks_;
  std::map<const SimulatedHost*, Direction> downlinks_;
};

}  // namespace proofledger
