#pragma once

#include <map>
#include <vector>

#include "runtime/transport.hpp"
#include "simulator/wide_area_network.hpp"

namespace proofledger {

class SimulatedHost;
class Simulator;

using HostList = std::vector<SimulatedHost*>;

struct LinkSettings {
  /// One-way delay of a message. The width of the range is the jitter.
  DurationRange latency{500us, 1500us};
  /// Rate of each connection in each direction; 0 is unlimited.
  uint64_t bytes_per_second = 0;
  /// Undelivered bytes that a connection holds outside its send queue.
  size_t socket_buffer_size = size_t{1} << 20;
  size_t queued_size_max = size_t{32} << 20;
  /// Time after which a partition or a peer's power loss closes a link.
  Duration keepalive_timeout = 3s;
};

/// A message that Transport::send() accepted.
struct SentMessage {
  const SimulatedHost& sender;
  const SimulatedHost& receiver;
  Channel channel;
  const SharedBytes& bytes;
};

/// An error that TransportHandler::on_message() returned.
struct RejectedMessage {
  const SimulatedHost* sender = nullptr;
  const SimulatedHost* receiver = nullptr;
  Channel channel{};
  Error error;
};

/// The conditions between hosts. SimulatedTransport holds each process's links.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  /// Overrides `default_link_settings` for both directions.
  void set_link_settings(const SimulatedHost& first, const SimulatedHost& second, LinkSettings settings);
  const LinkSettings& get_link_settings(const SimulatedHost& first, const SimulatedHost& second) const;

  /// Delays all traffic from `senders` to `receivers` until heal(), and closes their links if that takes longer than
  /// the keepalive timeout. Partitions accumulate.
  void partition_one_way(const HostList& senders, const HostList& receivers);
  void partition(const HostList& first_side, const HostList& second_side);
  /// Partitions `side` from all other hosts.
  void isolate(const HostList& side);
  void heal();
  bool is_blocked(const SimulatedHost& sender, const SimulatedHost& receiver) const;
  /// Closes the links between two hosts at both ends and loses their undelivered messages. Dialers reconnect.
  void break_link(SimulatedHost& first, SimulatedHost& second);

  /// `observer` runs inside Transport::send(), so it must use Simulator::schedule() to inject a fault.
  void add_observer(std::function<void(const SentMessage&)> observer) { observers_.push_back(std::move(observer)); }
  /// `rule` returns an extra delay for each message. Later messages of its connection wait behind it.
  void set_delay_rule(std::function<Duration(const SentMessage&)> rule) { delay_rule_ = std::move(rule); }
  const std::vector<RejectedMessage>& get_rejected_messages() const { return rejected_messages_; }

  LinkSettings default_link_settings;
  WideAreaNetwork wide_area;

 private:
  friend class SimulatedTransport;
  using HostPair = std::pair<size_t, size_t>;

  void block_direction(SimulatedHost& sender, SimulatedHost& receiver);

  Simulator& simulator_;
  std::map<HostPair, LinkSettings> link_settings_;
  /// The time at which each blocked direction was blocked.
  std::map<HostPair, TimePoint> block_times_;
  std::vector<std::function<void(const SentMessage&)>> observers_;
  std::function<Duration(const SentMessage&)> delay_rule_;
  std::vector<RejectedMessage> rejected_messages_;
  uint32_t next_client_index_ = 0;
};

}  // namespace proofledger
