#pragma once

#include <boost/asio/steady_timer.hpp>
#include <variant>

#include "net/authenticator.hpp"
#include "net/dialler.hpp"
#include "net/link_emulator.hpp"
#include "net/send_queue.hpp"
#include "net/tls.hpp"

namespace proofledger {

/// Bytes of TLS records, without the headers of TCP and IP.
struct TrafficCounters {
  std::atomic<uint64_t> sent_size = 0;
  std::atomic<uint64_t> received_size = 0;
};

/// The context whose keys and addresses are in force. Thread-safe.
class CurrentMembership {
 public:
  /// `chain` must outlive it.
  explicit CurrentMembership(const ChainContext& chain) : chain_(std::shared_ptr<void>(), &chain) {}

  std::shared_ptr<const ChainContext> get_chain() const {
    const std::lock_guard lock(mutex_);
    return chain_;
  }
  /// Returns the previous context.
  std::shared_ptr<const ChainContext> replace_chain(std::shared_ptr<const ChainContext> chain) {
    const std::lock_guard lock(mutex_);
    return std::exchange(chain_, std::move(chain));
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const ChainContext> chain_;
};

/// What all connections of a process share. Thread-safe.
struct ConnectionEnvironment {
  const ChainContext& chain;
  NodeId self;
  TlsContext tls;
  /// For dialling `bootstrap_peer`, and for every dial of a replica.
  TlsContext anonymous_tls{std::nullopt};
  mutable CurrentMembership membership{chain};
  mutable LinkEmulator link_emulator;
  Duration tick_interval;
  /// All connections tick at this time plus multiples of tick_interval, so the process wakes up once for all of them.
  std::chrono::steady_clock::time_point tick_origin = std::chrono::steady_clock::now();
  /// By the peer's role. Bytes count from the peer's authentication on.
  mutable std::array<TrafficCounters, node_role_count> traffic{};
};

/// The TLS handshake is complete. A client's index is not assigned yet.
struct PeerAuthenticated {
  NodeId peer;
  /// The key of a member, or of a bootstrap endpoint.
  std::optional<PublicKey> key;
};

struct MessagesReceived {
  std::vector<Frame> frames;
  /// The argument for Connection::release_backlog() once the frames are handled.
  size_t backlog_size = 0;
};

enum class FailureOrigin : uint8_t {
  /// The connection could not be made, broke or timed out.
  network,
  /// This node refused what the peer sent.
  local,
  /// The peer sent an error frame.
  peer,
};

/// The last event of a connection.
struct ConnectionFailed {
  Error error;
  FailureOrigin origin = FailureOrigin::network;
};

/// Events come in the order of the alternatives, with any number of MessagesReceived.
using ConnectionEvent = std::variant<PeerAuthenticated, Hello, MessagesReceived, ConnectionFailed>;

/// One TCP connection: TLS, framing, keepalives and flow control. It works on the thread of its event loop, which also
/// calls the event handler. Its public methods are thread-safe.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using EventHandler = std::function<void(ConnectionEvent)>;

  Connection(const ConnectionEnvironment& environment, EventLoop& loop, EventHandler on_event);

  void start_dialled(NodeId peer, std::string address);
  /// `socket` must belong to the connection's event loop.
  void start_accepted(TcpSocket socket);

  /// Sets the version of `hello`.
  void send_hello(Hello hello);
  /// Returns false if the queue would exceed `queued_size_max`.
  bool send_message(Channel channel, SharedBytes message, size_t queued_size_max);
  size_t get_queued_size() const { return send_queue_.get_size(); }
  size_t get_output_memory_size() const { return send_queue_.get_memory_size(); }
  /// Returns the memory of the received messages that are incomplete or not yet released.
  size_t get_input_memory_size() const { return backlog_size_ + incomplete_frame_size_; }
  void release_backlog(size_t size);

  /// Sends the queued messages if `is_flushing`, then an error frame with `reason`, and closes.
  void close(Error reason, bool is_flushing);
  /// Closes the socket without sending anything more.
  void abort();

 private:
  enum class State : uint8_t { connecting, tls_handshake, awaiting_hello, open, closing, closed };

  void post_to_loop(Callback callback);
  void set_state(State state);
  void start_stream(TcpSocket socket);

  void read_next();
  void handle_ciphertext(ByteSpan ciphertext);
  Status authenticate_peer();
  void handle_frames(std::vector<Frame> frames);
  void emit_messages(MessagesReceived messages);

  void request_write();
  void write_next();
  Status encrypt_queued_frames();

  void schedule_tick();
  void handle_tick();
  std::optional<std::string_view> find_expired_timeout() const;

  void fail(Error error, FailureOrigin origin);
  void begin_close(const Error& reason, bool is_flushing);
  void close_stream();

  const ConnectionEnvironment& environment_;
  EventLoop& loop_;
  const EventHandler on_event_;

  SendQueue send_queue_;
  std::atomic<bool> is_write_requested_ = false;
  std::atomic<bool> has_sent_hello_ = false;
  /// Set before PeerAuthenticated is emitted.
  std::atomic<uint32_t> protocol_version_ = protocol_version;
  /// Bytes of the messages that were emitted and not yet released.
  std::atomic<size_t> backlog_size_ = 0;
  /// Received bytes of the frame that is being decoded.
  std::atomic<size_t> incomplete_frame_size_ = 0;

  // Used only on the loop's thread.
  State state_ = State::connecting;
  std::optional<NodeId> dialled_peer_;
  std::shared_ptr<Dialler> dialler_;
  std::shared_ptr<ByteStream> stream_;
  std::optional<TlsSession> tls_;
  /// Present once the peer is authenticated.
  std::optional<FrameDecoder> decoder_;
  /// Null until the peer is authenticated.
  TrafficCounters* traffic_ = nullptr;
  /// Its pending wait keeps the connection alive until it is closed.
  asio::steady_timer tick_timer_;
  bool is_reading_ = false;
  bool is_writing_ = false;
  bool has_sent_since_tick_ = false;
  /// Received since the last tick.
  unsigned keepalive_count_ = 0;
  // Timeouts count ticks rather than time, so that a pause of this process does not expire them.
  unsigned state_tick_count_ = 0;
  unsigned read_tick_count_ = 0;
  unsigned write_tick_count_ = 0;
};

}  // namespace proofledger
