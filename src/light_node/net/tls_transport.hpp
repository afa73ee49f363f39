#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "chain/bootstrap_link.hpp"
#include "net/client_dispatcher.hpp"
#include "net/connection.hpp"
#include "net/connection_quota.hpp"
#include "net/host.hpp"
#include "net/rate_limited_log.hpp"

namespace proofledger {

/// The Transport over TCP: it combines connections into links, and redials. It runs on the protocol thread.
///
/// Of two peers, the lower NodeId selects which connections form their link. The other sends its hello first, on every
/// connection; the selector answers only on those that it selects. The two hellos' session ids tell a simultaneous dial
/// (equal ids: the newer connection is refused) from a peer that has lost the link (other ids: the link is replaced).
class TlsTransport final : public Transport, public BootstrapLink {
 public:
  struct Dependencies {
    const ChainContext& chain;
    const HostOptions& options;
    EventLoop& protocol_loop;
    ClientDispatcher& client_dispatcher;
    /// Returns the loop for the next connection.
    Listener::LoopSelector select_loop;
    Scheduler& scheduler;
    spdlog::logger& logger;
  };

  /// `listener` is null if the node only dials.
  TlsTransport(const Dependencies& dependencies, std::unique_ptr<Listener> listener);

  void start(TransportHandler& handler) override;
  void connect(NodeId peer) override;
  void disconnect(NodeId peer) override;
  bool send(NodeId peer, Channel channel, SharedBytes message) override;
  size_t get_queued_size(NodeId peer, Channel channel) const override;
  void set_membership(const std::shared_ptr<const ChainContext>& chain) override;
  std::optional<PublicKey> find_bootstrap_key() const override;
  void add_bootstrap_address(const std::string& address) override;

  void add_status(NodeStatus& status) const;
  /// Closes all sockets. The event loops must have stopped.
  void shut_down();

 private:
  struct Slot {
    ConnectionId id = 0;
    std::shared_ptr<Connection> connection;
    /// The dialled address, or the source of an accepted connection.
    std::string address;
    /// Known from the start if dialled, and otherwise once authenticated.
    std::optional<NodeId> peer;
    /// Set by the handshake, unless the peer is a client.
    std::optional<PublicKey> peer_key;
    bool is_dialled = false;
    ConnectionKind kind = ConnectionKind::control;
    /// The session id in this node's hello.
    uint64_t local_session_id = 0;
    /// Messages that arrived before the link's other connection was selected. The receive backlog bounds them.
    std::vector<MessagesReceived> early_messages;
    /// The events that await the client dispatcher, or a member's next time slice. The receive backlog bounds them.
    std::list<ConnectionEvent> queued_events;
    /// The number of delivered frames of the first of them.
    size_t delivered_frame_count = 0;
    /// The time by which a member's events have exceeded its slices.
    std::chrono::nanoseconds excess_duration{};
    /// True once HostOptions::is_client_authenticated has returned true.
    bool has_client_grant = false;
    bool is_removed = false;
  };
  using SlotPtr = std::shared_ptr<Slot>;

  /// One slot or null for each ConnectionKind.
  struct SlotsByKind : std::array<SlotPtr, 2> {
    SlotPtr& operator[](ConnectionKind kind) { return at(static_cast<size_t>(kind)); }
    const SlotPtr& operator[](ConnectionKind kind) const { return at(static_cast<size_t>(kind)); }
  };

  struct Link {
    SlotsByKind selected;
    SlotsByKind dialling;
    uint64_t local_session_id = 0;
    uint64_t remote_session_id = 0;
    /// Set while the link is up.
    std::optional<TimePoint> up_time;
    /// True between connect() and disconnect().
    bool is_requested = false;
    bool is_redial_scheduled = false;
    unsigned redial_count = 0;
    /// Repeats of a failed dial are logged only if their cause changes.
    ErrorCode last_dial_error_code;
  };

  Link& get_link(NodeId peer);
  Connection* find_connection(NodeId peer, Channel channel) const;
  std::span<const ConnectionKind> get_connection_kinds(NodeId peer) const;
  bool is_selector(NodeId peer) const { return environment_.self < peer && peer != bootstrap_peer; }

  SlotPtr add_slot(EventLoop& loop, std::string address);
  void accept_socket(EventLoop& loop, TcpSocket socket, const std::string& source);
  /// Returns an empty string if `peer` cannot be dialled.
  std::string select_address(NodeId peer);
  std::string select_bootstrap_address(const ChainContext& chain);
  std::vector<std::string> list_holder_addresses(const ChainContext& chain) const;
  SlotPtr dial_address(NodeId peer, ConnectionKind kind, const std::string& address);
  void dial_missing_connections(NodeId peer);
  /// Dials all bootstrap endpoints outside `answered_addresses_` in parallel. The first that answers becomes the link.
  void dial_bootstrap_candidates(bool dials_current_holders);
  /// Closes the pending dials of `bootstrap_peer`, except for `selected_slot`, which may be null.
  void finish_bootstrap_dials(const SlotPtr& selected_slot);
  void schedule_redial(NodeId peer);

  /// Queues the messages of a link that is up, and any event behind them. It handles the others at once.
  void receive_event(ConnectionId id, ConnectionEvent event);
  /// Handles a member's queued events for one time slice, and continues after the loop's other events.
  void run_member_slice(ConnectionId id);
  /// Handles one message or other event. Returns true if the connection has more.
  bool handle_next_event(ConnectionId id);
  void handle_event(const SlotPtr& slot, ConnectionEvent event);
  void handle_authentication(const SlotPtr& slot, PeerAuthenticated authenticated);
  Status select_connection(const SlotPtr& slot, const Hello& hello);
  void admit_client(const Slot& slot);
  void record_client_activity(Slot& slot);
  /// Closes the clients with the longest send queues until all queues together fit client_queued_size_max.
  void limit_client_queues();
  /// The same for received messages. It repeats while there are clients, because an incomplete frame causes no event.
  void schedule_client_input_check();
  std::vector<SlotPtr> list_client_slots() const;
  /// Returns the largest clients by `get_size`, without which the sizes add up to at most `total_size_max`.
  std::vector<SlotPtr> list_excess_clients(size_t (Connection::*get_size)() const, size_t total_size_max) const;
  void send_hello(Slot& slot);
  void report_link_up(NodeId peer);
  void deliver_frame(const SlotPtr& slot, const Frame& frame);

  void refuse_connection(const SlotPtr& slot, const Error& error);
  void handle_failure(const SlotPtr& slot, const ConnectionFailed& failure);
  void log_failure(const Slot& slot, const ConnectionFailed& failure);
  void close_link(NodeId peer, const Error& reason);
  void end_session(NodeId peer, const Error& reason);
  void close_slots(SlotsByKind& slots, const Error& reason);
  void remove_slot(const SlotPtr& slot);
  void report_disconnections();
  void record_replacement();
  bool is_key_in_use_twice() const;

  HostOptions options_;
  const ConnectionEnvironment environment_;
  EventLoop& protocol_loop_;
  ClientDispatcher& client_dispatcher_;
  const Listener::LoopSelector select_loop_;
  Scheduler& scheduler_;
  RateLimitedLog info_log_;
  RateLimitedLog warning_log_;
  std::unique_ptr<Listener> listener_;
  /// Null before start() and after shut_down().
  TransportHandler* handler_ = nullptr;

  std::map<ConnectionId, SlotPtr> slots_;
  std::map<NodeId, Link> links_;
  /// Accepted connections that are not yet part of a link.
  ConnectionQuota handshake_quota_;
  /// The connections of clients. A message counts as activity, and a keepalive does not.
  ConnectionQuota client_quota_;
  /// Connections that may still be sending their error frame.
  std::deque<std::weak_ptr<Connection>> closing_connections_;
  std::deque<NodeId> unreported_disconnections_;
  /// When a peer last replaced a link of this process by that of another with its key.
  std::deque<TimePoint> replacement_times_;
  ConnectionId next_connection_id_ = 0;
  uint32_t next_client_index_ = 0;
  uint64_t bootstrap_attempt_count_ = get_native_random_source().draw_uint64() >> 1;
  uint64_t bootstrap_request_count_ = 0;
  /// Incremented to cancel a scheduled dial_bootstrap_candidates().
  uint64_t bootstrap_generation_ = 0;
  std::vector<SlotPtr> bootstrap_candidates_;
  /// The bootstrap endpoints that have answered since a parallel dial last found none, so that a fast endpoint cannot
  /// starve a slow one.
  std::set<std::string> answered_addresses_;
  /// Bytes queued for clients since the last limit_client_queues().
  size_t unchecked_client_size_ = 0;
  bool is_input_check_scheduled_ = false;
};

}  // namespace proofledger
