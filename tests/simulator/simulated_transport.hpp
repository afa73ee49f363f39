#pragma once

#include <deque>
#include <map>

#include "chain/bootstrap_link.hpp"
#include "simulator/simulated_network.hpp"

namespace proofledger {

/// The links of one process. All events reach the handler through `scheduler`, so a pause defers them.
class SimulatedTransport final : public Transport, public BootstrapLink {
 public:
  SimulatedTransport(SimulatedNetwork& network, SimulatedHost& host, Scheduler& scheduler);

  void start(TransportHandler& handler) override;
  void connect(NodeId peer) override;
  void disconnect(NodeId peer) override;
  bool send(NodeId peer, Channel channel, SharedBytes message) override;
  size_t get_queued_size(NodeId peer, Channel channel) const override;
  void set_membership(const std::shared_ptr<const ChainContext>& chain) override;
  std::optional<PublicKey> find_bootstrap_key() const override;
  /// Every producer host is an endpoint already.
  void add_bootstrap_address(const std::string& /*address*/) override {}

  /// Ends all links. Unless `notifies_peers`, peers detect it by their keepalive timeout.
  void stop(bool notifies_peers);
  void close_links_to(const SimulatedHost& peer_host);
  /// Delivers the messages that a partition delayed.
  void resume_delivery();

 private:
  struct Connection;
  struct Socket;
  using SocketPointer = std::shared_ptr<Socket>;
  struct LinkEvent {
    SocketPointer socket;
    bool is_connected = false;
  };
  struct Dialer {
    Duration backoff{};
    bool is_enabled = true;
    bool is_attempt_scheduled = false;
  };

  void schedule_dial(NodeId peer);
  void dial(NodeId peer);
  void complete_handshake(NodeId peer, SimulatedHost& target);
  HostList find_targets(NodeId peer) const;
  bool can_reach(const SimulatedHost& target) const;
  /// Returns true if this process accepts the key of `peer_host`, as that of its id.
  bool is_known(const SimulatedHost& peer_host) const;
  bool can_link(NodeId peer, const SimulatedHost& target) const;
  SocketPointer open_socket(NodeId peer, SimulatedHost& peer_host);
  /// Takes `socket` by value because it erases the entry of `sockets_`.
  void close_socket(SocketPointer socket);
  void notify_peer_of_close(const Socket& socket);

  void enqueue(const SocketPointer& socket, Channel channel, SharedBytes message, Duration extra_delay);
  void deliver_messages(const SocketPointer& socket);
  void deliver_message(const SocketPointer& socket, Connection& connection);
  void add_link_event(LinkEvent event);
  void deliver_link_events();

  SimulatedNetwork& network_;
  Simulator& simulator_;
  SimulatedHost& host_;
  Scheduler& scheduler_;
  TransportHandler* handler_ = nullptr;
  /// Null accepts every host.
  std::shared_ptr<const ChainContext> chain_;
  std::map<NodeId, SocketPointer> sockets_;
  std::map<NodeId, Dialer> dialers_;
  std::optional<size_t> bootstrap_target_index_;
  std::deque<LinkEvent> link_events_;
};

}  // namespace proofledger
