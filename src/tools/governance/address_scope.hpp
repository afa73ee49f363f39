#pragma once

#include <cstdint>
#include <string_view>

namespace proofledger {

/// From where a member's address can be dialled.
enum class AddressScope : uint8_t {
  /// The unspecified address, such as 0.0.0.0, or a multicast or broadcast address.
  none,
  /// A loopback, link-local, private (RFC 1918, RFC 4193) or carrier-grade NAT (RFC 6598) address.
  local,
  /// Any other address, and every DNS name but "localhost".
  global,
};

/// `address` has the form "host:port"; any other has the scope `none`. No name is resolved.
AddressScope get_address_scope(std::string_view address);

}  // namespace proofledger
