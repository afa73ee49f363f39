#include "net/connection.hpp"

#include <netinet/tcp.h>

namespace proofledger {
namespace {

/// Reading stops while the protocol thread has this many bytes of the connection left to handle.
constexpr size_t backlog_size_max = size_t{512} << 10;
/// The allocator's minimum size and rounding for the payload of a received frame.
constexpr size_t payload_overhead_size = 16;
/// Keepalives bypass the backlog, so they have their own limit. A correct peer sends one in each tick.
constexpr unsigned keepalives_per_tick_max = 1024;

constexpr unsigned connect_timeout_ticks = 3;
constexpr unsigned handshake_timeout_ticks = 6;
constexpr unsigned read_timeout_ticks = 5;
constexpr unsigned write_timeout_ticks = 30;
constexpr unsigned close_timeout_ticks = 2;

/// CUBIC takes every lost packet for congestion, and so cannot carry a lane between continents. The socket keeps the
/// default if the kernel does not permit BBR. Buffer sizes are left to the kernel, because setting one ends its
/// auto-tuning and is capped lower. See journal/decisions/faults/link-estimates.md.
void select_bbr(TcpSocket& socket) {
  constexpr std::string_view name = "bbr";
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

}  // namespace

Connection::Connection(const ConnectionEnvironment& environment, EventLoop& loop, EventHandler on_event)
    : environment_(environment), loop_(loop), on_event_(std::move(on_event)), tick_timer_(loop.get_context()) {}

void Connection::start_dialled(NodeId peer, std::string address) {
  post_to_loop([this, peer, address = std::move(address)] {
    schedule_tick();
    dialled_peer_ = peer;
    dialler_ = std::make_shared<Dialler>(loop_.get_context());
    dialler_->dial(address, [this](Result<TcpSocket> socket) {
      if (!socket) return fail(socket.error(), FailureOrigin::network);
      start_stream(std::move(*socket));
    });
  });
}

void Connection::start_accepted(TcpSocket socket) {
  post_to_loop([this, accepted_socket = std::make_shared<TcpSocket>(std::move(socket))] {
    schedule_tick();
    start_stream(std::move(*accepted_socket));
  });
}

void Connection::send_hello(Hello hello) {
  hello.version = protocol_version_;
  send_queue_.push_control_frame(FrameType::hello, encode(hello));
  has_sent_hello_ = true;
  request_write();
}

bool Connection::send_message(Channel channel, SharedBytes message, size_t queued_size_max) {
  if (!send_queue_.try_push_frame(get_frame_type(channel), std::move(message), queued_size_max)) return false;
  request_write();
  return true;
}

void Connection::release_backlog(size_t size) {
  if (backlog_size_.fetch_sub(size) >= backlog_size_max) post_to_loop([this] { read_next(); });
}

void Connection::close(Error reason, bool is_flushing) {
  post_to_loop([this, reason = std::move(reason), is_flushing] { begin_close(reason, is_flushing); });
}

void Connection::abort() {
  post_to_loop([this] { close_stream(); });
}

void Connection::post_to_loop(Callback callback) {
  loop_.post([self = shared_from_this(), callback = std::move(callback)] { callback(); });
}

void Connection::set_state(State state) {
  state_ = state;
  state_tick_count_ = 0;
}

void Connection::start_stream(TcpSocket socket) {
  LinkEmulator& emulator = environment_.link_emulator;
  const Duration site_round_trip =
      dialled_peer_ ? emulator.get_site_round_trip(*environment_.membership.get_chain(), *dialled_peer_) : 0s;
  select_bbr(socket);
  stream_ = emulator.create_stream(loop_, std::move(socket), site_round_trip);
  if (dialled_peer_) stream_->set_peer_role(dialled_peer_->role);
  const bool is_anonymous =
      dialled_peer_ == bootstrap_peer || (dialled_peer_ && environment_.self.role == NodeRole::replica);
  tls_.emplace(is_anonymous ? environment_.anonymous_tls : environment_.tls, dialled_peer_.has_value());
  set_state(State::tls_handshake);
  handle_ciphertext({});
  read_next();
}

void Connection::read_next() {
  if (is_reading_ || state_ == State::closed) return;
  if (state_ != State::closing && backlog_size_ >= backlog_size_max) return;
  is_reading_ = true;
  read_tick_count_ = 0;
  // The stream may store its handlers, so they must not own the connection.
  stream_->read([this, weak_self = weak_from_this()](SystemErrorCode error, ByteSpan ciphertext) {
    const auto self = weak_self.lock();
    if (!self) return;
    is_reading_ = false;
    if (error) return fail({"connection_lost", error.message()}, FailureOrigin::network);
    if (state_ < State::closing) handle_ciphertext(ciphertext);
    read_next();
  });
}

void Connection::handle_ciphertext(ByteSpan ciphertext) {
  std::vector<Frame> frames;
  size_t incomplete_size = incomplete_frame_size_;
  const Status status = tls_->decrypt(
      ciphertext, [this] { return authenticate_peer(); },
      [&](ByteSpan plaintext) {
        incomplete_size += plaintext.size();
        return decoder_->decode_frames(plaintext, frames);
      });
  for (const Frame& frame : frames) incomplete_size -= sizeof(FrameHeader) + frame.payload.size();
  incomplete_frame_size_ = incomplete_size;
  if (traffic_ != nullptr) traffic_->received_size += ciphertext.size();
  handle_frames(std::move(frames));
  if (!status) fail(status.error(), FailureOrigin::local);
  if (!tls_->get_output().empty()) write_next();
}

Status Connection::authenticate_peer() {
  set_state(State::awaiting_hello);
  const auto key = tls_->get_peer_key();
  PROOFLEDGER_RETURN_IF_ERROR(key);
  const std::shared_ptr<const ChainContext> chain = environment_.membership.get_chain();
  const Authenticator authenticator(*chain, environment_.self);
  const auto peer =
      dialled_peer_ ? authenticator.identify_acceptor(*dialled_peer_, *key) : authenticator.identify_dialler(*key);
  PROOFLEDGER_RETURN_IF_ERROR(peer);
  stream_->set_peer_role(peer->role);
  protocol_version_ = get_protocol_version(environment_.self.role, peer->role);
  traffic_ = &environment_.traffic.at(static_cast<size_t>(peer->role));
  decoder_.emplace(get_message_policy(environment_.chain, peer->role, environment_.self.role));
  on_event_(PeerAuthenticated{*peer, *key});
  return {};
}

void Connection::handle_frames(std::vector<Frame> frames) {
  MessagesReceived messages;
  messages.frames.reserve(frames.size());
  messages.backlog_size = frames.size() * (sizeof(Frame) + payload_overhead_size);
  for (Frame& frame : frames) {
    if (frame.type == FrameType::hello) {
      const auto hello = decode_hello(frame.payload, environment_.chain.chain_id, protocol_version_);
      if (!hello) return fail(hello.error(), FailureOrigin::local);
      set_state(State::open);
      on_event_(*hello);
    } else if (frame.type == FrameType::error) {
      emit_messages(std::move(messages));
      return fail(decode_error(frame.payload), FailureOrigin::peer);
    } else if (frame.type != FrameType::keepalive) {
      messages.backlog_size += frame.payload.size();
      messages.frames.push_back(std::move(frame));
    } else if (++keepalive_count_ > keepalives_per_tick_max) {
      return fail({"frame_malformed", fmt::format("over {} keepalives in one interval", keepalives_per_tick_max)},
                  FailureOrigin::local);
    }
  }
  emit_messages(std::move(messages));
}

void Connection::emit_messages(MessagesReceived messages) {
  if (messages.frames.empty()) return;
  backlog_size_ += messages.backlog_size;
  on_event_(std::move(messages));
}

// The flag stays set while a write is in progress, whose completion takes the frames that were added meanwhile.
void Connection::request_write() {
  if (!is_write_requested_.exchange(true)) post_to_loop([this] { write_next(); });
}

void Connection::write_next() {
  if (is_writing_ || state_ == State::closed) return;
  is_write_requested_.exchange(false);
  const Status status = encrypt_queued_frames();
  if (tls_->get_output().empty()) {
    if (!status) fail(status.error(), FailureOrigin::network);
    return;
  }
  if (traffic_ != nullptr) traffic_->sent_size += tls_->get_output().size();
  is_writing_ = true;
  write_tick_count_ = 0;
  stream_->write(std::exchange(tls_->get_output(), {}), [this, weak_self = weak_from_this()](SystemErrorCode error) {
    const auto self = weak_self.lock();
    // The read side reports a broken connection, after the error frame that may explain it.
    if (!self || error) return;
    is_writing_ = false;
    write_next();
  });
}

Status Connection::encrypt_queued_frames() {
  const size_t chunk_size = stream_->get_chunk_size();
  const size_t expected_size = std::min(send_queue_.get_size(), chunk_size);
  tls_->get_output().reserve(expected_size + expected_size / 16);
  std::array<uint8_t, tls_record_size_max> record;
  while (tls_->get_output().size() < chunk_size) {
    const size_t size = send_queue_.take_bytes(record);
    if (size == 0) break;
    PROOFLEDGER_RETURN_IF_ERROR(tls_->encrypt({record.data(), size}));
    has_sent_since_tick_ = true;
  }
  return {};
}

void Connection::schedule_tick() {
  const Duration interval = environment_.tick_interval;
  const auto elapsed_tick_count = (std::chrono::steady_clock::now() - environment_.tick_origin) / interval;
  tick_timer_.expires_at(environment_.tick_origin + (elapsed_tick_count + 1) * interval);
  tick_timer_.async_wait([this, self = shared_from_this()](SystemErrorCode) { handle_tick(); });
}

void Connection::handle_tick() {
  if (state_ == State::closed) return;
  ++state_tick_count_;
  ++read_tick_count_;
  ++write_tick_count_;
  keepalive_count_ = 0;
  if (const auto timeout = find_expired_timeout()) {
    return fail({"timeout", std::string(*timeout)}, FailureOrigin::network);
  }
  if (state_ == State::open && has_sent_hello_ && !has_sent_since_tick_ && !is_writing_) {
    send_queue_.push_control_frame(FrameType::keepalive, {});
    write_next();
  }
  has_sent_since_tick_ = false;
  schedule_tick();
}

std::optional<std::string_view> Connection::find_expired_timeout() const {
  if (state_ == State::connecting && state_tick_count_ > connect_timeout_ticks) return "the TCP connect timed out";
  if (state_ < State::open && state_tick_count_ > handshake_timeout_ticks) return "the handshake timed out";
  if (state_ == State::closing && state_tick_count_ > close_timeout_ticks) return "the peer did not close";
  if (state_ == State::open && is_reading_ && read_tick_count_ > read_timeout_ticks) return "the peer sends nothing";
  if (is_writing_ && write_tick_count_ > write_timeout_ticks) return "the peer reads nothing";
  return std::nullopt;
}

void Connection::fail(Error error, FailureOrigin origin) {
  const bool is_first_failure = state_ < State::closing;
  origin == FailureOrigin::local ? begin_close(error, false) : close_stream();
  if (is_first_failure) on_event_(ConnectionFailed{std::move(error), origin});
}

// The socket stays open until the peer closes it: closing with unread input would reset the connection, which can
// discard the error frame.
void Connection::begin_close(const Error& reason, bool is_flushing) {
  if (state_ >= State::closing) return;
  if (state_ < State::awaiting_hello) {
    // Sends the TLS alert, if there is one.
    if (state_ == State::tls_handshake) write_next();
    return close_stream();
  }
  set_state(State::closing);
  if (!is_flushing) send_queue_.discard_frames();
  send_queue_.push_control_frame(FrameType::error, encode_error(reason));
  write_next();
  if (!is_reading_) post_to_loop([this] { read_next(); });
}

void Connection::close_stream() {
  set_state(State::closed);
  tick_timer_.cancel();
  send_queue_.discard_frames();
  if (dialler_) dialler_->cancel();
  if (stream_) stream_->close();
}

}  // namespace proofledger
