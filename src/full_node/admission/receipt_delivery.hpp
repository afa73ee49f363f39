#pragma once

#include <set>

#include "admission/subscription_table.hpp"
#include "queries/receipt_lookup.hpp"
#include "sessions/nonce_state.hpp"

namespace proofledger {

/// An accepted transaction that a final block has skipped, and whose key is unused.
struct SkippedSubmission {
  NodeId client;
  Transaction transaction;
  Hash hash;
  bool reports_pending = false;
  SkipReason reason{};
};

/// Holds the subscriptions of accepted transactions, and ends each with a receipt or a refusal.
///
/// The subscription of a closed session receives nothing. Its entry stays until the transaction is in a final block or
/// the timeout passes, because it also records that the transaction is in the lane.
class ReceiptDelivery {
 public:
  ReceiptDelivery(const ClientService::Dependencies& dependencies, ClientSessions& sessions, ReceiptLookup& lookup);

  size_t get_available_count(NodeId client) const;
  /// Call it some time before a subscription to `key`.
  void prefetch_key(const TransactionKey& key) const { table_.prefetch_filter(key); }
  const FairQuota& get_quota() const { return table_.get_quota(); }

  /// Subscribes to a transaction that the next block would execute, or refuses it as overloaded. Returns true if the
  /// caller must append it to the lane, and false if it was refused or is in the lane already.
  bool subscribe_to_unused_key(NodeId client, const SubmittedTransaction& transaction, bool reports_pending,
                               bool has_lane_capacity, TimePoint now);
  /// Answers a transaction that was skipped as nonce_used or attempt_used with the receipt for its key, once that is
  /// final.
  void subscribe_to_used_key(NodeId client, const SubmittedTransaction& transaction, bool reports_pending,
                             NonceStateReader& nonces);

  void handle_pending_block(const ExecutedBlock& executed);
  void handle_rollback();
  void refuse_all_subscriptions();
  void refuse_subscriptions(const SubmittedTransaction& transaction, RefusalReason reason);
  bool has_subscription(const TransactionKey& key) { return !table_.find_subscriptions(key).empty(); }
  /// Returns the submissions that the caller must refuse or admit again.
  std::vector<SkippedSubmission> handle_final_block(const CommittedBlockPtr& committed);

  bool has_unsent_receipts() const { return table_.get_quota().get_total_count() + unsent_receipt_count_ > 0; }
  void add_status(NodeStatus& status) const;

 private:
  using RequestsByClient = std::map<NodeId, std::vector<ReceiptRequest>>;

  /// Renews or inserts a subscription. Refuses the transaction and returns null if a limit is reached.
  Subscription* subscribe(NodeId client, const SubmittedTransaction& transaction, bool reports_pending, TimePoint now);
  RequestsByClient take_consumed_subscriptions(const CommittedBlock& committed);
  std::vector<SkippedSubmission> answer_skipped_transactions(const ExecutedBlock& executed);
  void send_receipts(const FinalBlock& block, RequestsByClient requests);
  void refuse_dropped_keys();
  void expire_next_shard();

  ClientService::Dependencies dependencies_;
  ClientSessions& sessions_;
  ReceiptLookup& lookup_;
  JobQueue& job_queue_;
  SubscriptionTable table_;
  /// Keys that were subscribed to while a pending block had used them. No transaction of this lane need name them
  /// again, so cancelled ranges and rollbacks are matched against this set.
  std::set<TransactionKey> pending_keys_;
  TimePoint last_rollback_time_ = TimePoint::min();
  /// Pending blocks are scanned until this time.
  TimePoint pending_report_deadline_ = TimePoint::min();
  size_t next_shard_index_ = 0;
  /// Receipts in running delivery jobs.
  size_t unsent_receipt_count_ = 0;
  uint64_t sent_receipt_count_ = 0;
  DurationHistogram delivery_times_;
};

}  // namespace proofledger
