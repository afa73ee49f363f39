#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/result.hpp"
#include "net/event_loop.hpp"

namespace proofledger {

using TcpSocket = asio::ip::tcp::socket;

/// Cancels the socket's operations and closes it, ignoring errors.
void close_socket(TcpSocket& socket);

/// Fails only on a socket that the peer has reset, which the next read reports.
template <typename Option>
void enable_socket_option(TcpSocket& socket) {
  SystemErrorCode ignored;
  std::ignore = socket.set_option(Option(true), ignored);
}

/// Returns how many of the process's descriptors accepted connections may reach. The rest are for files and for
/// outbound connections.
size_t get_inbound_descriptor_limit();

/// A listening socket that accepts on one event loop.
class Listener {
 public:
  /// Returns the loop that will use the next accepted socket.
  using LoopSelector = std::function<EventLoop&()>;
  /// `source` is the peer's IP address.
  using Handler = std::function<void(EventLoop& socket_loop, TcpSocket socket, const std::string& source)>;

  /// Binds `address`, blocking to resolve it. Fails with "address_invalid" or "listen_failed".
  static Result<std::unique_ptr<Listener>> open(EventLoop& loop, const std::string& address);
  Listener(EventLoop& loop, asio::ip::tcp::acceptor acceptor) : loop_(loop), acceptor_(std::move(acceptor)) {}

  /// Accepts until the loop stops. The listener must not be destroyed before that.
  void start(LoopSelector select_loop, Handler handler);

 private:
  void accept_next();

  EventLoop& loop_;
  asio::ip::tcp::acceptor acceptor_;
  asio::ip::tcp::endpoint source_;
  LoopSelector select_loop_;
  Handler handler_;
};

}  // namespace proofledger
