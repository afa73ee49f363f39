#pragma once

#include "queries/index_writer.hpp"
#include "queries/lookup_job.hpp"
#include "sessions/client_sessions.hpp"
#include "sessions/fair_queue.hpp"

namespace proofledger {

inline QueryError make_unreadable_ids_error() {
  return make_retryable_error("not_ready", "the producer cannot read its stored payment ids, and is restoring them");
}

struct PaymentsLookupInput {
  BulkLookupInput transactions;
  /// The ids in the query's proof_scope.
  std::vector<PaymentId> proven_ids;
};

/// Finds the outcomes of used nonces and attempts: final ones through the index, pending ones in the pending blocks.
///
/// The executor, not the index, decides whether a key is used. A final key that the index lacks is therefore
/// reported as an error to retry, never as unknown.
class ReceiptLookup {
 public:
  ReceiptLookup(const ClientService::Dependencies& dependencies, ClientSessions& sessions, FinalBlockReader& reader,
                IndexWriter& index_writer);

  /// Answers with a receipt notice or a retryable refusal. The transaction's key must be final.
  void find_receipt(NodeId client, const SubmittedTransaction& transaction);
  void answer_query(NodeId client, uint64_t request_id, const TransactionKey& key);
  /// Classifies the keys, for answer_bulk_lookup() once the index has the blocks finalized so far.
  BulkLookupInput prepare_bulk_lookup(std::span<const TransactionKey> keys) const;
  /// The same for the last used and the open attempt of each id.
  PaymentsLookupInput prepare_payments_lookup(const PaymentsQuery& query) const;
  /// Calls `on_done`, possibly at once, when the index has the blocks finalized so far or a timeout has passed.
  void wait_for_index(Callback on_done);

  void add_pending_block(const ExecutedBlockPtr& block) { pending_blocks_.push_back(block); }
  /// Keeps only the pending blocks with heights from `first` to `last` inclusive.
  void retain_pending_blocks(Height first, Height last);

  size_t get_request_count() const { return queue_.get_quota().get_total_count(); }

 private:
  bool enqueue_request(NodeId client, const LookupRequest& request);
  void start_batch(NodeId client, std::vector<LookupRequest> requests);
  /// `batch_size` is the number of requests with which the batch started.
  void run_batch(NodeId client, std::vector<LookupRequest> requests, size_t batch_size, bool may_defer);

  ClientService::Dependencies dependencies_;
  ClientSessions& sessions_;
  FinalBlockReader& reader_;
  IndexWriter& index_writer_;
  JobQueue& job_queue_;
  FairQueue<LookupRequest> queue_;
  bool is_start_scheduled_ = false;
  PendingBlocks pending_blocks_;
};

}  // namespace proofledger
