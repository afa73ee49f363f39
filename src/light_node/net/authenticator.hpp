#pragma once

#include <optional>

#include "chain/chain_context.hpp"

namespace proofledger {

/// Decides from the key of its TLS certificate who a peer is, and whether it may connect. Thread-safe.
class Authenticator {
 public:
  /// `chain` must outlive it.
  Authenticator(const ChainContext& chain, NodeId self) : chain_(chain), self_(self) {}

  /// Returns `expected_peer` if `key` is its identity key or it is `bootstrap_peer`. Fails with "peer_key_mismatch".
  Result<NodeId> identify_acceptor(NodeId expected_peer, const std::optional<PublicKey>& key) const;
  /// Returns the member with `key`, or the role `client` without a key. Fails with "peer_unknown" or "role_forbidden".
  Result<NodeId> identify_dialler(const std::optional<PublicKey>& key) const;

 private:
  const ChainContext& chain_;
  NodeId self_;
};

}  // namespace proofledger
