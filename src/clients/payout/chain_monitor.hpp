#pragma once

// A signed transaction names no block, and a receipt stays valid after a restore of the cluster has replaced its block.
// A restore closes every connection, however. So a run submits on a connection only after a verification that started
// once the connection existed has found the blocks of all receipts and account proofs of the run on the chain.

#include <condition_variable>
#include <mutex>
#include <thread>

#include "wallet/wallet.hpp"

namespace proofledger {

/// Verifies the chain after each new connection, on its own thread, and stops the submissions if the chain differs.
class ChainMonitor {
 public:
  /// Covers the receipts, account proofs and headers that the client of `wallet` and `anchor_client` verify from now
  /// on. The former never submits on a connection that it establishes after the monitor's destruction.
  ChainMonitor(const Wallet& wallet, Client& anchor_client);

  /// Also requires `nonces`, which a proof at `height` showed to be used. Replaces those of the previous call.
  void require_used_nonces(NonceSet nonces, Height height);
  /// Succeeds if the chain of the newest connection has everything that the monitor covers. Sends no query unless a
  /// connection is newer than the last successful call. No submission or query of the caller may be in flight.
  ///
  /// "chain_mismatch" and "timeout", for proofs that stay below the receipts' height, are permanent errors.
  Status confirm_chain();
  /// Returns whether the last confirm_chain() found a permanent error, or a connection that no verification covers.
  bool is_restore_suspected() const { return is_restore_suspected_; }

 private:
  /// By height and header hash.
  using AnchorMap = std::map<std::pair<Height, Hash>, ChainAnchor>;

  struct UsedNonces {
    NonceSet nonces;
    Height height = 0;
  };

  void poll_connections(const std::stop_token& stop_token);
  /// Allows submissions on the first `connection_count` connections if verify_chain() holds.
  Status verify_connections(uint64_t connection_count);
  Result<bool> verify_chain();
  /// Returns true if a connection that is verified, or older than all header_anchors_, still delivers an account proof.
  /// No restore has then followed those anchors.
  bool has_uninterrupted_connection();
  Result<bool> verify_used_nonces(const UsedNonces& expected);
  Result<bool> verify_anchor(const ChainAnchor& anchor, std::vector<BlockHeader>& fetched_headers);

  Client& client_;
  Client& anchor_client_;
  uint64_t confirmed_connection_count_;
  uint64_t confirmed_anchor_connection_count_;
  bool is_restore_suspected_ = false;

  std::mutex used_nonces_mutex_;
  UsedNonces used_nonces_;

  /// Held during a verification. Guards the members below.
  std::mutex verification_mutex_;
  Wallet wallet_;
  uint64_t verified_connection_count_;
  /// The anchors of client_ that have no key.
  AnchorMap header_anchors_;
  /// All other anchors.
  AnchorMap anchors_;
  Status permanent_status_;
  std::condition_variable_any stop_condition_;
  /// Last, so that it ends before the other members are destroyed.
  std::jthread thread_;
};

/// Returns the hash of the final header at `height`. Prefers the receipt of `key`, which costs less under a quota.
Result<Hash> fetch_block_hash(Client& client, Height height, const std::optional<TransactionKey>& key);

}  // namespace proofledger
