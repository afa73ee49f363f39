#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.hpp"

namespace proofledger {

struct HostAndPort {
  /// A DNS name, or an IP address without brackets.
  std::string host;
  uint16_t port = 0;
};

/// Parses "host:port" or "[IPv6 address]:port". The port is 1 to 65535.
Result<HostAndPort> parse_host_and_port(std::string_view address);

/// Returns the authority of a URL as "host:port".
std::string add_default_port(std::string_view authority, uint16_t port);

/// Returns true if the host of "host:port" is "localhost" or a loopback IP address. It resolves no name.
bool is_loopback_address(std::string_view address);

/// Returns true for 127.0.0.0/8, also in its IPv4-mapped form, and for ::1.
bool is_loopback_ip_address(const std::string& text);

}  // namespace proofledger
