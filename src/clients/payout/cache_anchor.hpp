#pragma once

// A restored cluster, or a copy of one, has the same chain id and other transactions at the same nonces. Each cache
// file therefore names a final block at or above all its transactions, and is used only on a chain with that block.
// The block has a transaction of the wallet, because a receipt costs a hundredth of a query for headers under a quota.

#include <map>

#include "payout/chain_monitor.hpp"

namespace proofledger {

struct CacheAnchor {
  Height height = 0;
  Hash header_hash;
  /// Of a transaction of the wallet in the block.
  Nonce nonce = 0;
};

/// Returns whether the chain has the anchor's block.
using AnchorVerifier = std::function<Result<bool>(const CacheAnchor&)>;

/// Creates and verifies anchors by the receipts and final headers of `client`.
class AnchorSource {
 public:
  AnchorSource(Wallet& wallet, Client& client, ChainMonitor& monitor)
      : wallet_(wallet), client_(client), monitor_(monitor) {}

  /// Takes the transaction of a verified receipt.
  void observe_transaction(Nonce nonce, Height height);
  /// Returns an anchor at the highest of the observed transactions and the verified anchors. Fails unless
  /// ChainMonitor::confirm_chain() shows that they are on the chain of its header.
  Result<CacheAnchor> create_anchor();
  Result<bool> verify_anchor(const CacheAnchor& anchor);
  AnchorVerifier get_verifier() { return std::bind_front(&AnchorSource::verify_anchor, this); }

 private:
  Result<Hash> fetch_header_hash(Height height, Nonce nonce);

  Wallet& wallet_;
  Client& client_;
  ChainMonitor& monitor_;
  Height latest_height_ = 0;
  Nonce latest_nonce_ = 0;
  std::map<Height, Hash> header_hashes_;
};

}  // namespace proofledger
