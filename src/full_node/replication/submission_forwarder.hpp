#pragma once

#include <list>

#include "replication/holder_chains.hpp"
#include "replication/holder_links.hpp"
#include "runtime/node.hpp"
#include "sessions/responses.hpp"

namespace proofledger {

/// Submits a replica's admitted transactions to the nearest holders in batches, and again to another holder if one
/// fails or loses them. Receipts come from the replica's own blocks.
///
/// A transaction goes only over links that were open when it was admitted. So, as with RecoveryFence, none outlives a
/// restore of the holders, after which its sender may no longer intend it.
class SubmissionForwarder {
 public:
  struct Dependencies {
    const HolderContext& context;
    const HolderLinks& links;
    const HolderChains& chains;
    std::function<Height()> get_finalized_height;
    /// Returns true if a client awaits the outcome of the key.
    std::function<bool(const TransactionKey&)> is_awaited;
    /// Returns true if the final state has used the key.
    std::function<bool(const TransactionKey&)> is_final;
    std::function<void(const SubmittedTransaction&, RefusalReason)> refuse_submission;
  };

  explicit SubmissionForwarder(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  /// Returns how many more transactions fit in its memory.
  size_t get_capacity() const;
  void add_transactions(std::vector<Transaction> transactions);
  /// Resends or forgets the batches that are due. Call it periodically.
  void update();
  /// `message` is from Channel::client.
  Status handle_response(uint32_t sender_index, ByteSpan message);
  void add_status(NodeStatus& status) const;

 private:
  struct Batch {
    std::vector<Transaction> transactions;
    /// The last link that had opened when the first transaction was admitted.
    uint64_t link_number_max = 0;
    uint32_t holder_index = 0;
    uint32_t attempt_count = 0;
    /// An honest holder has had the batch ordered by then, unless it has refused it.
    TimePoint order_deadline;
    /// The chain's ordered height at that time. The batch is lost if it is in no final block up to there.
    std::optional<Height> ordered_height;
  };

  bool is_usable(uint32_t index, const Batch& batch) const;
  std::optional<uint32_t> select_holder(const Batch& batch);
  /// Sends `batch` in as many requests as it needs, or refuses it.
  void send_batch(Batch batch);
  /// Removes the transactions that need no further attempt.
  void remove_answered_transactions(Batch& batch) const;
  void refuse_transactions(std::span<const Transaction> transactions) const;
  Height estimate_ordered_height() const;

  const Dependencies dependencies_;
  const HolderContext& context_ = dependencies_.context;
  Batch unsent_batch_;
  std::list<Batch> sent_batches_;
  size_t sent_transaction_count_ = 0;
  /// By holder index. Until then, a holder gets a batch only if no other is usable.
  std::vector<TimePoint> penalty_end_times_ = std::vector(producer_count_max, TimePoint::min());
  uint64_t batch_total_ = 0;
  uint64_t transaction_total_ = 0;
  uint64_t resent_total_ = 0;
  uint64_t refused_total_ = 0;
  bool has_logged_token_refusal_ = false;
};

}  // namespace proofledger
