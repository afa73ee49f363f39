#include "governance/address_scope.hpp"

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>

#include "net/address.hpp"

namespace proofledger {
namespace {

namespace ip = boost::asio::ip;

AddressScope get_ipv4_scope(const ip::address_v4& address) {
  if (address.is_unspecified() || address.is_multicast() || address == ip::address_v4::broadcast())
    return AddressScope::none;
  for (const char* text : {"10.0.0.0/8", "100.64.0.0/10", "169.254.0.0/16", "172.16.0.0/12", "192.168.0.0/16"}) {
    const ip::network_v4 network = ip::make_network_v4(text);
    if (ip::network_v4(address, network.prefix_length()).network() == network.network()) return AddressScope::local;
  }
  return AddressScope::global;
}

AddressScope get_ipv6_scope(const ip::address_v6& address) {
  if (address.is_v4_mapped()) return get_ipv4_scope(ip::make_address_v4(ip::v4_mapped, address));
  if (address.is_unspecified() || address.is_multicast()) return AddressScope::none;
  const bool is_unique_local = (address.to_bytes()[0] & 0xFE) == 0xFC;
  return is_unique_local || address.is_link_local() ? AddressScope::local : AddressScope::global;
}

}  // namespace

AddressScope get_address_scope(std::string_view address) {
  const Result<HostAndPort> parsed = parse_host_and_port(address);
  if (!parsed) return AddressScope::none;
  if (is_loopback_address(address)) return AddressScope::local;
  boost::system::error_code error;
  const ip::address host = ip::make_address(parsed->host, error);
  if (error) return AddressScope::global;
  return host.is_v4() ? get_ipv4_scope(host.to_v4()) : get_ipv6_scope(host.to_v6());
}

}  // namespace proofledger
