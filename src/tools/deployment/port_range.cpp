#include "deployment/port_range.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <fstream>

#include "net/host.hpp"

namespace proofledger {
namespace {

namespace asio = boost::asio;
using LockProtocol = asio::local::datagram_protocol;

/// Ports are reserved and probed in aligned blocks, so the port of a running cluster's stopped node is not taken.
constexpr uint32_t block_size = 64;
constexpr uint32_t first_port = 10240;
constexpr uint32_t default_ephemeral_port_min = 32768;

struct BlockLocks {
  asio::io_context context;
  std::vector<LockProtocol::socket> sockets;
};

uint32_t read_ephemeral_port_min() {
  uint32_t port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> port;
  // If the ephemeral range covers nearly all ports, it cannot be avoided.
  return port > 2 * first_port ? port : default_ephemeral_port_min;
}

bool is_port_free(asio::io_context& context, uint32_t port) {
  asio::ip::tcp::acceptor probe(context, asio::ip::tcp::v4());
  probe.set_option(asio::socket_base::reuse_address(true));
  boost::system::error_code error;
  std::ignore = probe.bind({asio::ip::address_v4::loopback(), static_cast<uint16_t>(port)}, error);
  return !error;
}

/// The lock is an abstract socket name: it has the scope of the ports, and the kernel releases it on any exit.
bool acquire_block(BlockLocks& locks, uint32_t block_port) {
  LockProtocol::socket& lock = locks.sockets.emplace_back(locks.context, LockProtocol());
  boost::system::error_code error;
  std::ignore = lock.bind(LockProtocol::endpoint(fmt::format("{}proofledger-ports-{}", '\0', block_port)), error);
  if (error) return false;
  for (uint32_t port = block_port; port < block_port + block_size; ++port) {
    if (!is_port_free(locks.context, port)) return false;
  }
  return true;
}

}  // namespace

Result<PortReservation> reserve_port_range(uint32_t port_count) {
  const uint32_t end_port = read_ephemeral_port_min();
  const uint32_t block_count = (end_port - first_port) / block_size;
  const uint32_t needed_count = (port_count + block_size - 1) / block_size;
  const uint32_t candidate_count = needed_count <= block_count ? block_count - needed_count + 1 : 0;
  const uint64_t random_offset = get_native_random_source().draw_uint64() >> 1;

  auto locks = std::make_shared<BlockLocks>();
  for (uint32_t attempt = 0; attempt < candidate_count; ++attempt) {
    const uint32_t base_port =
        first_port + static_cast<uint32_t>((random_offset + attempt) % candidate_count) * block_size;
    uint32_t acquired_count = 0;
    while (acquired_count < needed_count && acquire_block(*locks, base_port + acquired_count * block_size)) {
      ++acquired_count;
    }
    if (acquired_count == needed_count) return PortReservation{static_cast<uint16_t>(base_port), std::move(locks)};
    locks->sockets.clear();
  }
  return make_error("ports_unavailable", "no {} consecutive free ports from {} to {}; pass --base-port", port_count,
                    first_port, end_port - 1);
}

}  // namespace proofledger
