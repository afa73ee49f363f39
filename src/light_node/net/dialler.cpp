#include "net/dialler.hpp"

namespace proofledger {
namespace {

/// How long a look-up or a connection attempt runs before the next alternative is tried.
constexpr Duration fallback_delay = 250ms;

}  // namespace

void Dialler::dial(const std::string& address, Handler handler) {
  const auto parsed = parse_host_and_port(address);
  if (!parsed) return handler(tl::unexpected(parsed.error()));
  address_ = address;
  target_ = *parsed;
  handler_ = std::move(handler);
  // A look-up starts a thread, which a numeric address does not need.
  SystemErrorCode parse_error;
  ip_addresses_ = {asio::ip::make_address(target_.host, parse_error)};
  parse_error ? poll_lookup(start_name_lookup(target_.host), 0s) : connect_to_next_address();
}

void Dialler::cancel() {
  handler_ = nullptr;
  timer_.cancel();
  for (TcpSocket& socket : sockets_) close_socket(socket);
}

// The look-up's thread cannot post its result, because it may outlive the context.
void Dialler::poll_lookup(const NameLookup& lookup, Duration elapsed) {
  const bool is_finished = lookup.wait_for(0s) == std::future_status::ready;
  ip_addresses_ = is_finished && lookup.get() ? *lookup.get() : get_cached_addresses(target_.host);
  if (!ip_addresses_.empty() && (is_finished || elapsed >= fallback_delay)) return connect_to_next_address();
  if (is_finished) return fail(lookup.get() ? "the name has no address" : lookup.get().error().message);
  const Duration delay = std::clamp<Duration>(elapsed / 4, 1ms, 50ms);
  schedule_step(delay, [this, lookup, elapsed, delay] { poll_lookup(lookup, elapsed + delay); });
}

// The socket is never bound, so the kernel takes its port from the ephemeral range.
void Dialler::connect_to_next_address() {
  if (sockets_.size() == ip_addresses_.size()) return;
  const asio::ip::tcp::endpoint endpoint(ip_addresses_[sockets_.size()], target_.port);
  TcpSocket& socket = sockets_.emplace_back(context_);
  socket.async_connect(endpoint, [this, self = shared_from_this(), &socket](SystemErrorCode error) {
    if (handler_) handle_connection(socket, error);
  });
  schedule_step(fallback_delay, [this] { connect_to_next_address(); });
}

void Dialler::handle_connection(TcpSocket& socket, SystemErrorCode error) {
  if (error) return ++failure_count_ == ip_addresses_.size() ? fail(error.message()) : connect_to_next_address();
  enable_socket_option<asio::ip::tcp::no_delay>(socket);
  // Lets a node listen on this socket's port, should it be configured inside the ephemeral range.
  enable_socket_option<TcpSocket::reuse_address>(socket);
  finish(std::move(socket));
}

void Dialler::schedule_step(Duration delay, Callback step) {
  timer_.expires_after(delay);
  timer_.async_wait([this, self = shared_from_this(), step = std::move(step)](SystemErrorCode error) {
    if (!error && handler_) step();
  });
}

void Dialler::fail(const std::string& reason) {
  finish(make_error("connect_failed", "cannot connect to {}: {}", address_, reason));
}

void Dialler::finish(Result<TcpSocket> result) {
  const Handler handler = std::move(handler_);
  cancel();
  handler(std::move(result));
}

}  // namespace proofledger
