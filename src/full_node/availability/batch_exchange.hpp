#pragma once

#include <bitset>
#include <set>

#include "availability/batch_router.hpp"
#include "availability/evidence_store.hpp"
#include "availability/fair_job_queue.hpp"
#include "availability/peer_table.hpp"
#include "availability/recovery_fence.hpp"
#include "ordering/batch_pool.hpp"

namespace proofledger {

/// Sends and receives on Channel::bulk, and decides which batches enter the pool. A producer vouches for the signatures
/// in its batches; after one invalid signature, all transactions in its batches are verified here.
class BatchExchange {
 public:
  struct Dependencies {
    const HolderContext& context;
    BatchPool& pool;
    EvidenceStore& evidence_store;
    const RecoveryFence& fence;
    /// Batches from a holder are dropped while the pool has this many transactions from it.
    size_t pooled_transaction_count_max = 0;
    /// A batch of at least this weight crosses to each other failure domain once.
    uint32_t relayed_batch_size_min = UINT32_MAX;
    std::function<void(const Manifest&, const std::vector<BatchPtr>&)> on_block_response;
    std::function<void(uint32_t sender_index, const DelayProbe&)> on_probe;
  };

  explicit BatchExchange(Dependencies dependencies);

  /// Drops the lanes of the producers that have left since `previous`, and the evidence against them.
  void start_epoch(const ChainContext& previous);
  void set_leader(uint32_t leader_index) { router_.set_leader(leader_index); }
  /// Adds a batch of this producer's lane to the pool and sends it to all holders.
  void publish_batch(BatchPtr batch);
  /// Sends this producer's unordered batches and all evidence to a holder that has connected.
  void resend_to(uint32_t peer_index) const;
  /// Sends the oldest batches that `source_index` supplied to a leader that has not ordered them.
  void forward_batches(uint32_t source_index, uint32_t leader_index) const;
  /// Returns the valid batches of a dropped block to the pool.
  void restore_batches(OrderedBlockPtr block);
  /// Empties the pool, and discards the batches that are about to return to it.
  void drop_batches();
  /// Finds the batches with an invalid transaction signature among the transactions [begin, end) of `block`, and sends
  /// them to all holders as evidence.
  void report_invalid_batches(OrderedBlockPtr block, uint32_t begin, uint32_t end);

  /// Decodes in the background, and disconnects the sender of a malformed message.
  void handle_message(uint32_t sender_index, ByteSpan message);

  /// Returns the hashes of the batches in the executed tail that make their blocks unprovable.
  const std::set<Hash>& get_invalid_batches() const { return invalid_batches_; }

 private:
  /// The result of the checks that need no state.
  struct CheckedBatch {
    BatchPtr batch;
    /// The key that signed the batch, if it is that of the producer which the batch names.
    std::optional<PublicKey> signer;
    bool are_transactions_checked = false;
    /// A transaction with an invalid signature.
    std::optional<uint32_t> invalid_index;
  };
  /// What a job knows about the producers.
  struct Signers {
    std::shared_ptr<const ChainContext> chain;
    std::bitset<producer_count_max> is_distrusted;
  };
  using Continuation = Result<Callback>;

  void reset_signers();
  SharedBytes encode_lane_batch(const HashedBatch& batch, bool is_forwarded = false) const;
  Continuation check_lane_batch(uint32_t sender_index, LaneBatch lane_batch, const Signers& signers);
  void handle_fetched_batches(const Manifest& manifest, const std::vector<BatchPtr>& batches);
  static CheckedBatch check_transactions(BatchPtr batch, const Signers& signers);
  static CheckedBatch check_batch(BatchPtr batch, const Signers& signers);
  Continuation check_message(uint32_t sender_index, ByteSpan bytes, const Signers& signers);
  void recheck_batches(std::function<std::vector<BatchPtr>()> get_batches);
  /// Returns true if the batch is signed by a producer of the current epoch, which may be later than its job's.
  bool is_signed(const CheckedBatch& checked) const;
  void admit_batch(uint32_t source_index, const CheckedBatch& checked);
  void record_evidence(const CheckedBatch& checked);

  const HolderContext& context_;
  BatchPool& pool_;
  EvidenceStore& evidence_store_;
  const RecoveryFence& fence_;
  size_t pooled_transaction_count_max_;
  std::function<void(const Manifest&, const std::vector<BatchPtr>&)> on_block_response_;
  std::function<void(uint32_t sender_index, const DelayProbe&)> on_probe_;
  BatchRouter router_;
  FairJobQueue check_queue_;
  /// For each holder, the bytes of its messages in check_queue_.
  std::vector<size_t> queued_sizes_;
  Signers signers_;
  std::set<Hash> invalid_batches_;
  /// The number of calls of drop_batches().
  uint64_t drop_count_ = 0;
};

}  // namespace proofledger
