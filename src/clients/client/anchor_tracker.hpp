#pragma once

#include <map>

#include "api/messages.hpp"

namespace proofledger {

/// A final block that the client has verified.
struct ChainAnchor {
  Height height = 0;
  Hash header_hash;
  /// Of a transaction in the block. Unset if the client has verified only the header.
  std::optional<TransactionKey> key;
  /// Of the connection that delivered the block.
  uint64_t connection_id = 0;
};

/// Keeps the highest block of the receipts that each connection has delivered, and that of its account proofs and
/// headers if it is higher. A restore of the cluster closes every connection, so the blocks of one connection are on
/// one chain, and the highest commits to the others.
class AnchorTracker {
 public:
  /// Nothing is recorded before this call.
  void start_tracking() { is_tracking_ = true; }
  /// Records the first header of the verified `proof`.
  void record_block(uint64_t connection_id, const FinalityProof& proof, std::optional<TransactionKey> key);
  /// Records the verified `answer` to a look-up or to a query for headers or an account proof, and ignores any other.
  void record_answer(uint64_t connection_id, const Query& query, const Answer& answer);
  /// Returns the anchors since the previous call.
  std::vector<ChainAnchor> take_anchors();

 private:
  struct ConnectionAnchors {
    ChainAnchor receipt;
    ChainAnchor header;
  };

  bool is_tracking_ = false;
  /// By connection id.
  std::map<uint64_t, ConnectionAnchors> anchors_;
};

}  // namespace proofledger
