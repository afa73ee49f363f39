#pragma once

// The parts of look-ups that run on reader threads.

#include <deque>

#include "queries/final_blocks.hpp"

namespace proofledger {

using PendingBlocks = std::deque<ExecutedBlockPtr>;

struct LookupRequest {
  TransactionKey key;
  /// The hash of a submitted transaction, or the request id of a LookupQuery.
  std::variant<Hash, uint64_t> origin;
  /// The finalized height when the request was made.
  Height finalized_height = 0;
  /// The key was used above finalized_height. Only for a query.
  bool is_pending = false;
};

struct LookupJobResult {
  ResponseBatch responses;
  /// Unanswered, because the index may be about to get their outcomes.
  std::vector<LookupRequest> deferred_requests;
};

/// Answers one client's requests. `pending_blocks` were copied after the requests were made.
LookupJobResult answer_lookups(const FinalBlockReader& reader, HistoryReader& history,
                               std::vector<LookupRequest> requests, const PendingBlocks& pending_blocks,
                               bool may_defer);

/// The used keys of a query, and the state in which they were classified.
struct BulkLookupInput {
  Height finalized_height = 0;
  std::vector<TransactionKey> final_keys;
  std::vector<TransactionKey> pending_keys;
  PendingBlocks pending_blocks;
  /// Also adds the originals that the imports of final_keys name, where the importing wallet is a signer.
  bool includes_originals = false;
};

/// Fails like HistoryReader, or with "answer_too_large".
Result<BulkLookupAnswer> answer_bulk_lookup(HistoryReader& history, BulkLookupInput input);

}  // namespace proofledger
