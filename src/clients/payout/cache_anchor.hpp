#pragma once

// A restored cluster, or a copy of one, has the same chain id and other transactions at the same nonces. Each cache
// file therefore names a final block at or above all its transactions, and is used only on a chain with that block.

#include <map>

#include "wallet/wallet.hpp"

namespace proofledger {

struct CacheAnchor {
  Height height = 0;
  Hash header_hash;
};

/// Returns whether the chain has the anchor's block.
using AnchorVerifier = std::function<Result<bool>(const CacheAnchor&)>;

/// Creates and verifies anchors by the final headers of `client`.
class AnchorSource {
 public:
  AnchorSource(Wallet& wallet, Client& client) : wallet_(wallet), client_(client) {}

  /// Returns an anchor at or above every nonce that the wallet has proven to be used.
  Result<CacheAnchor> create_anchor();
  Result<bool> verify_anchor(const CacheAnchor& anchor);
  AnchorVerifier get_verifier() { return std::bind_front(&AnchorSource::verify_anchor, this); }

 private:
  Result<Hash> fetch_header_hash(Height height);

  Wallet& wallet_;
  Client& client_;
  std::map<Height, Hash> header_hashes_;
};

}  // namespace proofledger
