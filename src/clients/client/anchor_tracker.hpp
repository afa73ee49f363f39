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
};

/// Keeps the highest block of the receipts and headers that each connection has delivered. A restore of the cluster
/// closes every connection, so the blocks of one connection are on one chain, and the highest commits to the others.
class AnchorTracker {
 public:
  /// Nothing is recorded before this call.
  void start_tracking() { is_tracking_ = true; }
  /// Records the first header of the verified `proof`.
  void record_block(uint64_t connection_id, const FinalityProof& proof, std::optional<TransactionKey> key);
  /// Records the verified `answer` to a look-up or to a query for headers, and ignores any other.
  void record_answer(uint64_t connection_id, const Query& query, const Answer& answer);
  /// Returns the anchors since the previous call.
  std::vector<ChainAnchor> take_anchors();

 private:
  bool is_tracking_ = false;
  /// By connection id.
  std::map<uint64_t, ChainAnchor> anchors_;
};

}  // namespace proofledger
