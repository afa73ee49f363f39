#pragma once

#include <optional>
#include <string>

#include "crypto/ed25519.hpp"

namespace proofledger {

/// The operations of a Transport on its link to `bootstrap_peer`, whose endpoint changes with each attempt. A transport
/// that cannot dial that peer does not implement them.
class BootstrapLink {
 public:
  virtual ~BootstrapLink() = default;

  /// Returns the identity key that the endpoint of the current link has proven in its handshake.
  virtual std::optional<PublicKey> find_bootstrap_key() const = 0;
  /// Includes `address` in later attempts.
  virtual void add_bootstrap_address(const std::string& address) = 0;
};

}  // namespace proofledger
