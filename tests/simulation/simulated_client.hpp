#pragma once

#include <deque>
#include <map>
#include <set>

#include "api/messages.hpp"
#include "simulation/epoch_plan.hpp"

namespace proofledger {

// The fuzz programs also link the client library, which has a Submission of its own.
inline namespace simulation {

/// One transaction that a client submitted, and what it learned of it.
struct Submission {
  Transaction transaction;
  Hash transaction_hash;
  TimePoint submit_time;
  TimePoint retry_time;
  /// From the verified receipt of whichever transaction consumed the nonce or attempt.
  std::optional<OutcomeRecord> record;
  Height height = 0;
  Duration latency{};

  TransactionKey get_key() const { return get_transaction_key(transaction); }
};

}  // namespace simulation

/// Returns the generation of the last final block.
using GenerationReader = std::function<uint64_t()>;

/// Submits valid transactions to random producers until each has a receipt. A receipt that does not verify, or a
/// refusal that is not retryable, is a CheckFailure: no fault alters client messages. After a final
/// start of a generation, it signs a transaction of an earlier one again.
class SimulatedClient final : public TransportHandler {
 public:
  SimulatedClient(const Runtime& runtime, const EpochPlan& plan, GenerationReader get_generation);

  /// Dials the producers of the last planned epoch too.
  void connect_producers() const;
  /// The result stays valid for the life of the client.
  const Submission& submit(const Transaction& transaction);

  const std::deque<Submission>& get_submissions() const { return submissions_; }
  size_t get_unresolved_count() const { return unresolved_.size(); }
  uint64_t get_refusal_count(RefusalReason reason) const;

  void on_connected(NodeId peer) override { producers_.insert(peer); }
  void on_disconnected(NodeId peer) override { producers_.erase(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

 private:
  void send_due_submissions();
  void sign_again(NodeId peer, const Refusal& refusal);
  void handle_refusal(NodeId peer, const Refusal& refusal);
  void handle_receipt(NodeId peer, const ReceiptNotice& receipt);
  /// Returns null unless the transaction of `record` has format 2 and is this client's, or is in `receipt`.
  const Transaction* find_transaction(const ReceiptNotice& receipt, const OutcomeRecord& record) const;
  /// Gives the unresolved submissions from `first_key` to `last_key` their receipt.
  void resolve_submissions(const TransactionKey& first_key, const TransactionKey& last_key, const OutcomeRecord& record,
                           Height height);

  Runtime runtime_;
  const EpochPlan& plan_;
  GenerationReader get_generation_;
  std::set<NodeId> producers_;
  /// Until when a producer that refused as not_ready gets no submissions. As in the real client, the others do.
  std::map<NodeId, TimePoint> throttle_ends_;
  std::deque<Submission> submissions_;
  std::multimap<TransactionKey, Submission*> unresolved_;
  /// The submitted transactions of format 2.
  std::map<Hash, const Transaction*> transactions_by_hash_;
  std::map<RefusalReason, uint64_t> refusal_counts_;
};

}  // namespace proofledger
