#include "net/address.hpp"

#include <boost/asio/ip/address.hpp>
#include <charconv>

namespace proofledger {

Result<HostAndPort> parse_host_and_port(std::string_view address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string_view::npos || separator == 0) {
    return make_error("address_invalid", "address \"{}\" does not have the form host:port", address);
  }
  uint16_t port = 0;
  const char* address_end = address.data() + address.size();
  const auto [port_end, error] = std::from_chars(address.data() + separator + 1, address_end, port);
  if (error != std::errc() || port_end != address_end || port == 0) {
    return make_error("address_invalid", "the port of address \"{}\" is not a number from 1 to 65535", address);
  }
  std::string_view host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostAndPort{std::string(host), port};
}

std::string add_default_port(std::string_view authority, uint16_t port) {
  const bool has_port = authority.find(':') != std::string_view::npos && !authority.ends_with(']');
  return has_port ? std::string(authority) : fmt::format("{}:{}", authority, port);
}

bool is_loopback_address(std::string_view address) {
  const auto parsed = parse_host_and_port(address);
  if (!parsed) return false;
  return parsed->host == "localhost" || is_loopback_ip_address(parsed->host);
}

bool is_loopback_ip_address(const std::string& text) {
  boost::system::error_code error;
  const auto ip_address = boost::asio::ip::make_address(text, error);
  if (error) return false;
  // A dual-stack listener sees its IPv4 clients in this form.
  if (ip_address.is_v6() && ip_address.to_v6().is_v4_mapped()) {
    return boost::asio::ip::make_address_v4(boost::asio::ip::v4_mapped, ip_address.to_v6()).is_loopback();
  }
  return ip_address.is_loopback();
}

}  // namespace proofledger
