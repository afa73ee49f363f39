#pragma once

// The links of the reference deployment, for the simulator: an uplink that all of a node's connections share, round
// trips by pair of nodes, protocol overhead and packet loss. Congestion windows are not modelled.

#include <map>

#include "faults/forwarding_transport.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

struct NodeLink {
  /// To the producers; zero for a producer or aggregator.
  Duration round_trip{};
  int64_t up_mbit_per_second = 1000;
  int64_t down_mbit_per_second = 1000;
  /// Including frames, TLS, TCP, IP and acknowledgements, and without the traffic between producers.
  uint64_t sent_size = 0;
  uint64_t received_size = 0;
};

struct NetworkModel {
  std::map<NodeId, NodeLink> links;
  double loss_percent = 0;
  /// Links that validators have opened or accepted.
  uint64_t validator_link_count = 0;

  Duration get_round_trip(NodeId first, NodeId second) const {
    constexpr uint32_t failure_domain_count = 4;
    const Duration sum = links.at(first).round_trip + links.at(second).round_trip;
    if ((first.role == NodeRole::validator) != (second.role == NodeRole::validator)) return sum;
    if (first.role == NodeRole::validator) return sum / 2;
    return first.index % failure_domain_count == second.index % failure_domain_count ? 1ms : 20ms;
  }
};

/// Delays each message by the model, and then hands it to a simulated link without latency.
class ModelledTransport final : public ForwardingTransport {
 public:
  ModelledTransport(const Runtime& runtime, NetworkModel& model, NodeId self)
      : ForwardingTransport(runtime.transport), runtime_(runtime), model_(model), self_(self) {}

  void on_connected(NodeId peer) override {
    if (self_.role == NodeRole::validator) ++model_.validator_link_count;
    ForwardingTransport::on_connected(peer);
  }

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (!model_.links.contains(peer)) return ForwardingTransport::send(peer, channel, std::move(message));
    constexpr size_t frame_and_tls_size = 5 + 22;
    constexpr size_t segment_payload_size = 1448;
    constexpr size_t packet_header_size = 52;
    const size_t segment_count = (message->size() + frame_and_tls_size - 1) / segment_payload_size + 1;
    const auto size = static_cast<int64_t>(message->size() + frame_and_tls_size + segment_count * packet_header_size);
    NodeLink& sender = model_.links.at(self_);
    NodeLink& receiver = model_.links.at(peer);
    if (self_.role != NodeRole::producer || peer.role != NodeRole::producer) {
      const size_t acknowledgement_size = (segment_count + 1) / 2 * packet_header_size;
      sender.sent_size += size;
      receiver.received_size += size;
      receiver.sent_size += acknowledgement_size;
      sender.received_size += acknowledgement_size;
    }
    const TimePoint now = runtime_.scheduler.get_time();
    const TimePoint start_time = std::max(now, uplink_idle_time_);
    uplink_idle_time_ = start_time + Duration(8 * size / sender.up_mbit_per_second);
    const Duration round_trip = model_.get_round_trip(self_, peer);
    TimePoint arrival_time =
        std::max(uplink_idle_time_, start_time + Duration(8 * size / receiver.down_mbit_per_second)) + round_trip / 2;
    const double loss_percent = model_.loss_percent * static_cast<double>(segment_count);
    if (static_cast<double>(runtime_.random.draw_uint64() % 1'000'000) < loss_percent * 10'000)
      arrival_time += 2 * round_trip;
    arrival_time = arrival_times_[peer] = std::max(arrival_time, arrival_times_.try_emplace(peer, now).first->second);
    runtime_.scheduler.schedule(arrival_time - now, [this, peer, channel, message = std::move(message)] {
      ForwardingTransport::send(peer, channel, message);
    });
    return true;
  }

 private:
  Runtime runtime_;
  NetworkModel& model_;
  NodeId self_;
  TimePoint uplink_idle_time_ = TimePoint::min();
  /// Of the latest message to each peer, which later ones must not overtake.
  std::map<NodeId, TimePoint> arrival_times_;
};

}  // namespace proofledger
