#include "net/socket.hpp"

#include <sys/resource.h>

#include "net/address.hpp"

namespace proofledger {
namespace {

using asio::ip::tcp;

constexpr Duration accept_retry_delay = 50ms;
constexpr rlim_t reserved_descriptor_count = 512;

}  // namespace

void close_socket(TcpSocket& socket) {
  SystemErrorCode ignored;
  std::ignore = socket.close(ignored);
}

size_t get_inbound_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min(reserved_descriptor_count, limit.rlim_cur / 2);
}

Result<std::unique_ptr<Listener>> Listener::open(EventLoop& loop, const std::string& address) {
  const auto parsed = parse_host_and_port(address);
  PROOFLEDGER_RETURN_IF_ERROR(parsed);
  try {
    tcp::resolver resolver(loop.get_context());
    const auto results = resolver.resolve(parsed->host, std::to_string(parsed->port), tcp::resolver::numeric_service);
    return std::make_unique<Listener>(loop, tcp::acceptor(loop.get_context(), results.begin()->endpoint()));
  } catch (const boost::system::system_error& error) {
    return make_error("listen_failed", "cannot listen on {}: {}", address, error.code().message());
  }
}

void Listener::start(LoopSelector select_loop, Handler handler) {
  select_loop_ = std::move(select_loop);
  handler_ = std::move(handler);
  accept_next();
}

void Listener::accept_next() {
  EventLoop& socket_loop = select_loop_();
  acceptor_.async_accept(socket_loop.get_context(), source_,
                         [this, &socket_loop](SystemErrorCode error, TcpSocket socket) {
                           // Without a free descriptor, an immediate retry would spin.
                           if (error) return loop_.schedule(accept_retry_delay, [this] { accept_next(); });
                           // The kernel assigns the lowest free descriptor, so all lower ones are in use.
                           if (std::cmp_greater_equal(socket.native_handle(), get_inbound_descriptor_limit()))
                             return accept_next();
                           enable_socket_option<tcp::no_delay>(socket);
                           handler_(socket_loop, std::move(socket), source_.address().to_string());
                           accept_next();
                         });
}

}  // namespace proofledger
