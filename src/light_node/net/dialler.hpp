#pragma once

#include <boost/asio/steady_timer.hpp>
#include <list>

#include "net/address.hpp"
#include "net/name_resolver.hpp"
#include "net/socket.hpp"

namespace proofledger {

/// Resolves "host:port" without blocking the loop, and connects to it. A slow or failed look-up falls back to the
/// name's last addresses, and the attempts on several addresses overlap, as in RFC 8305. All calls are on the loop's
/// thread.
class Dialler : public std::enable_shared_from_this<Dialler> {
 public:
  using Handler = std::function<void(Result<TcpSocket>)>;

  explicit Dialler(asio::io_context& context) : context_(context), timer_(context) {}

  /// Calls `handler` once, unless cancel() comes first. Fails with "address_invalid" or "connect_failed".
  void dial(const std::string& address, Handler handler);
  void cancel();

 private:
  void poll_lookup(const NameLookup& lookup, Duration elapsed);
  void connect_to_next_address();
  void handle_connection(TcpSocket& socket, SystemErrorCode error);
  /// Replaces the pending step.
  void schedule_step(Duration delay, Callback step);
  void fail(const std::string& reason);
  void finish(Result<TcpSocket> result);

  asio::io_context& context_;
  asio::steady_timer timer_;
  std::string address_;
  HostAndPort target_;
  IpAddresses ip_addresses_;
  /// One for each address that was tried.
  std::list<TcpSocket> sockets_;
  size_t failure_count_ = 0;
  Handler handler_;
};

}  // namespace proofledger
