#include "simulator/simulated_transport.hpp"

#include "chain/chain_context.hpp"
#include "simulator/simulator.hpp"

namespace proofledger {
namespace {

constexpr DurationRange redial_backoff{20ms, 1s};
/// TCP and TLS 1.3 take two round trips.
constexpr int handshake_message_count = 4;

size_t get_connection_index(Channel channel) {
  return channel == Channel::bulk || channel == Channel::snapshot ? 1 : 0;
}

}  // namespace

/// The ordered inbound messages of one connection.
struct SimulatedTransport::Connection {
  struct Message {
    TimePoint arrival_time;
    Channel channel{};
    /// Null marks the end of the stream.
    SharedBytes bytes;
    /// See LossRecovery.
    bool has_tail_loss = false;
  };

  std::deque<Message> messages;
  size_t undelivered_size = 0;
  /// When the sender has written all of `messages`, at the link's bandwidth.
  TimePoint write_end_time;
};

/// One end of a link.
struct SimulatedTransport::Socket {
  /// Null once the socket is closed.
  SimulatedTransport* owner = nullptr;
  NodeId peer;
  SimulatedHost* peer_host = nullptr;
  std::weak_ptr<Socket> remote;
  bool is_announced = false;
  bool flushes_on_close = false;
  std::array<Connection, 2> connections;

  SocketPointer get_open_remote() const {
    const SocketPointer socket = remote.lock();
    return socket && socket->owner != nullptr ? socket : nullptr;
  }
};

SimulatedTransport::SimulatedTransport(SimulatedNetwork& network, SimulatedHost& host, Scheduler& scheduler)
    : network_(network), simulator_(network.simulator_), host_(host), scheduler_(scheduler) {}

void SimulatedTransport::start(TransportHandler& handler) {
  PROOFLEDGER_ASSERT(handler_ == nullptr, "the transport of {} is already started", format_node_id(host_.get_id()));
  handler_ = &handler;
}

void SimulatedTransport::connect(NodeId peer) {
  PROOFLEDGER_ASSERT(peer != host_.get_id() && peer.role != NodeRole::client, "{} cannot dial {}",
                     format_node_id(host_.get_id()), format_node_id(peer));
  dialers_[peer].is_enabled = true;
  schedule_dial(peer);
}

void SimulatedTransport::disconnect(NodeId peer) {
  if (dialers_.contains(peer)) dialers_[peer].is_enabled = false;
  if (sockets_.contains(peer)) close_socket(sockets_[peer]);
}

bool SimulatedTransport::send(NodeId peer, Channel channel, SharedBytes message) {
  PROOFLEDGER_ASSERT(message->size() <= message_size_max, "message size {} exceeds message_size_max", message->size());
  const auto entry = sockets_.find(peer);
  if (entry == sockets_.end() || !entry->second->is_announced) return false;
  const Socket& socket = *entry->second;
  const size_t queued_size_max = network_.get_link_settings(host_, *socket.peer_host).queued_size_max;
  if (get_queued_size(peer, channel) + message->size() > queued_size_max) return false;

  simulator_.add_to_trace(*message);
  const SentMessage sent{host_, *socket.peer_host, channel, message};
  for (const auto& observer : network_.observers_) observer(sent);
  const Duration extra_delay = network_.delay_rule_ ? network_.delay_rule_(sent) : Duration();
  if (const SocketPointer remote = socket.get_open_remote()) {
    remote->owner->enqueue(remote, channel, std::move(message), extra_delay);
  }
  return true;
}

size_t SimulatedTransport::get_queued_size(NodeId peer, Channel channel) const {
  const auto entry = sockets_.find(peer);
  const SocketPointer remote = entry == sockets_.end() ? nullptr : entry->second->get_open_remote();
  if (!remote) return 0;
  const LinkSettings& settings = network_.get_link_settings(host_, *entry->second->peer_host);
  const Connection& connection = remote->connections[get_connection_index(channel)];
  const Duration write_duration = std::max(connection.write_end_time - simulator_.get_time(), Duration::zero());
  const size_t unwritten_size = write_duration.count() * settings.bytes_per_second / Duration::period::den;
  const size_t undelivered_size = connection.undelivered_size;
  return std::clamp(unwritten_size, undelivered_size - std::min(undelivered_size, settings.socket_buffer_size),
                    undelivered_size);
}

void SimulatedTransport::set_membership(const std::shared_ptr<const ChainContext>& chain) {
  chain_ = chain;
  for (const auto& [peer, socket] : std::map(sockets_)) {
    if (peer.role >= NodeRole::client || is_known(*socket->peer_host)) continue;
    socket->flushes_on_close = true;
    close_socket(socket);
  }
}

std::optional<PublicKey> SimulatedTransport::find_bootstrap_key() const {
  const auto entry = sockets_.find(bootstrap_peer);
  return entry == sockets_.end() ? std::nullopt : entry->second->peer_host->settings.identity_key;
}

void SimulatedTransport::stop(bool notifies_peers) {
  for (const auto& [peer, socket] : std::exchange(sockets_, {})) {
    socket->owner = nullptr;
    if (notifies_peers) {
      notify_peer_of_close(*socket);
    } else if (const SocketPointer remote = socket->get_open_remote()) {
      simulator_.schedule(network_.get_link_settings(host_, *socket->peer_host).keepalive_timeout, [remote] {
        if (remote->owner != nullptr) remote->owner->close_socket(remote);
      });
    }
  }
}

void SimulatedTransport::close_links_to(const SimulatedHost& peer_host) {
  std::vector<SocketPointer> matching_sockets;
  for (const auto& [peer, socket] : sockets_) {
    if (socket->peer_host == &peer_host) matching_sockets.push_back(socket);
  }
  for (const SocketPointer& socket : matching_sockets) close_socket(socket);
}

void SimulatedTransport::resume_delivery() {
  for (const auto& entry : sockets_) {
    scheduler_.schedule({}, [this, socket = entry.second] { deliver_messages(socket); });
  }
}

void SimulatedTransport::schedule_dial(NodeId peer) {
  const auto entry = dialers_.find(peer);
  if (entry == dialers_.end()) return;
  Dialer& dialer = entry->second;
  if (!dialer.is_enabled || dialer.is_attempt_scheduled || sockets_.contains(peer)) return;
  dialer.is_attempt_scheduled = true;
  const Duration delay = simulator_.get_random().draw_duration({dialer.backoff / 2, dialer.backoff});
  dialer.backoff = std::clamp(2 * dialer.backoff, redial_backoff.minimum, redial_backoff.maximum);
  scheduler_.schedule(delay, [this, peer] { dial(peer); });
}

void SimulatedTransport::dial(NodeId peer) {
  const HostList targets = find_targets(peer);
  if (targets.empty()) {
    dialers_[peer].is_attempt_scheduled = false;
    schedule_dial(peer);
    return;
  }
  SeededRandom& random = simulator_.get_random();
  size_t target_index = random.draw_index(targets.size());
  if (peer == bootstrap_peer) {
    // As the real transport does, it starts with a random endpoint and then dials them in turn.
    bootstrap_target_index_ = bootstrap_target_index_ ? *bootstrap_target_index_ + 1 : target_index;
    target_index = *bootstrap_target_index_ % targets.size();
  }
  SimulatedHost* target = targets[target_index];
  const Duration latency = random.draw_duration(network_.get_link_settings(host_, *target).latency) +
                           network_.wide_area.get_round_trip(host_, *target) / 2;
  scheduler_.schedule(handshake_message_count * latency, [this, peer, target] { complete_handshake(peer, *target); });
}

void SimulatedTransport::complete_handshake(NodeId peer, SimulatedHost& target) {
  Dialer& dialer = dialers_[peer];
  dialer.is_attempt_scheduled = false;
  if (!dialer.is_enabled || sockets_.contains(peer) || !can_link(peer, target)) {
    schedule_dial(peer);
    return;
  }
  dialer.backoff = redial_backoff.minimum;
  NodeId own_id = host_.get_id();
  if (!is_member_role(own_id.role) || peer == bootstrap_peer)
    own_id = {NodeRole::client, network_.next_client_index_++};
  const SocketPointer local = open_socket(peer, target);
  const SocketPointer remote = target.get_transport()->open_socket(own_id, host_);
  local->remote = remote;
  remote->remote = local;
}

// Every producer host stands for a configured bootstrap endpoint.
HostList SimulatedTransport::find_targets(NodeId peer) const {
  const NodeId target_id{host_.settings.dials_replicas ? NodeRole::replica : peer.role, peer.index};
  HostList targets = peer == bootstrap_peer ? simulator_.get_hosts() : simulator_.find_hosts(target_id);
  std::erase_if(targets, [&](const SimulatedHost* target) { return !can_link(peer, *target); });
  return targets;
}

bool SimulatedTransport::is_known(const SimulatedHost& peer_host) const {
  const NodeId peer = peer_host.get_id();
  if (!chain_ || !is_member_role(peer.role)) return true;
  const std::optional<PublicKey>& key = peer_host.settings.identity_key;
  return chain_->is_member(peer) && (!key || chain_->get_identity_key(peer) == *key);
}

bool SimulatedTransport::can_link(NodeId peer, const SimulatedHost& target) const {
  if (peer == bootstrap_peer)
    return target.get_id().role == NodeRole::producer && &target != &host_ && can_reach(target);
  return can_reach(target) && is_known(target) && target.get_transport()->is_known(host_);
}

bool SimulatedTransport::can_reach(const SimulatedHost& target) const {
  return handler_ != nullptr && target.is_running() && !target.is_paused() && target.settings.accepts_connections &&
         target.get_transport()->handler_ != nullptr && !network_.is_blocked(host_, target) &&
         !network_.is_blocked(target, host_);
}

SimulatedTransport::SocketPointer SimulatedTransport::open_socket(NodeId peer, SimulatedHost& peer_host) {
  // A new link replaces one to the peer's previous process or to its twin.
  if (sockets_.contains(peer)) close_socket(sockets_[peer]);
  auto socket = std::make_shared<Socket>(Socket{.owner = this, .peer = peer, .peer_host = &peer_host});
  sockets_[peer] = socket;
  add_link_event({socket, true});
  return socket;
}

void SimulatedTransport::close_socket(SocketPointer socket) {
  socket->owner = nullptr;
  notify_peer_of_close(*socket);
  sockets_.erase(socket->peer);
  schedule_dial(socket->peer);
  add_link_event({std::move(socket), false});
}

void SimulatedTransport::notify_peer_of_close(const Socket& socket) {
  const SocketPointer remote = socket.get_open_remote();
  if (!remote) return;
  // Any suffix of the undelivered messages may still have been in the send queue.
  for (Connection& connection : remote->connections) {
    if (socket.flushes_on_close) break;
    connection.messages.resize(simulator_.get_random().draw_index(connection.messages.size() + 1));
  }
  remote->owner->enqueue(remote, Channel::consensus, nullptr, {});
}

void SimulatedTransport::enqueue(const SocketPointer& socket, Channel channel, SharedBytes message,
                                 Duration extra_delay) {
  const LinkSettings& settings = network_.get_link_settings(host_, *socket->peer_host);
  Connection& connection = socket->connections[get_connection_index(channel)];
  const TimePoint now = simulator_.get_time();
  const size_t size = message ? message->size() : 0;
  connection.undelivered_size += size;
  connection.write_end_time = std::max(connection.write_end_time, now);
  if (settings.bytes_per_second != 0) {
    connection.write_end_time += Duration(size * Duration::period::den / settings.bytes_per_second);
  }
  const auto [transit_delay, recovery] =
      network_.wide_area.transmit_message(*socket->peer_host, host_, size, now, simulator_.get_random());
  const TimePoint lossless_time =
      connection.write_end_time + extra_delay + transit_delay + simulator_.get_random().draw_duration(settings.latency);
  const auto schedule_delivery = [&](TimePoint time) {
    scheduler_.schedule(time - now, [this, socket] { deliver_messages(socket); });
  };
  if (!connection.messages.empty() && connection.messages.back().has_tail_loss) {
    const TimePoint recovery_time =
        lossless_time + get_fast_retransmit_delay(network_.wide_area.get_round_trip(*socket->peer_host, host_));
    connection.messages.back().arrival_time = std::min(connection.messages.back().arrival_time, recovery_time);
    schedule_delivery(recovery_time);
  }
  connection.messages.push_back({lossless_time + recovery.delay, channel, std::move(message), recovery.has_tail_loss});
  schedule_delivery(lossless_time + recovery.delay);
}

void SimulatedTransport::deliver_messages(const SocketPointer& socket) {
  if (network_.is_blocked(*socket->peer_host, host_)) return;
  deliver_link_events();
  for (Connection& connection : socket->connections) {
    while (socket->owner != nullptr && !connection.messages.empty() &&
           connection.messages.front().arrival_time <= simulator_.get_time()) {
      deliver_message(socket, connection);
    }
  }
}

void SimulatedTransport::deliver_message(const SocketPointer& socket, Connection& connection) {
  const Connection::Message message = std::move(connection.messages.front());
  connection.messages.pop_front();
  if (!message.bytes) {
    close_socket(socket);
    return;
  }
  connection.undelivered_size -= message.bytes->size();
  const Status status = handler_->on_message(socket->peer, message.channel, *message.bytes);
  if (status) return;
  host_.get_logger().warn("simulator: closing the link to {}: {}: {}", format_node_id(socket->peer),
                          status.error().code, status.error().message);
  network_.rejected_messages_.push_back({socket->peer_host, &host_, message.channel, status.error()});
  if (socket->owner != nullptr) close_socket(socket);
}

void SimulatedTransport::add_link_event(LinkEvent event) {
  link_events_.push_back(std::move(event));
  scheduler_.schedule({}, [this] { deliver_link_events(); });
}

void SimulatedTransport::deliver_link_events() {
  while (!link_events_.empty()) {
    const LinkEvent event = std::move(link_events_.front());
    link_events_.pop_front();
    event.socket->is_announced = event.is_connected;
    if (event.is_connected) {
      handler_->on_connected(event.socket->peer);
    } else {
      handler_->on_disconnected(event.socket->peer);
    }
  }
}

}  // namespace proofledger
