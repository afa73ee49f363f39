#pragma once

#include "proving/proving_context.hpp"

namespace proofledger {

/// Merges the range proofs of a block into the block's proof. If two ranges do not meet in the same checkpoint, it
/// computes the true one and drops the proofs that contradict it.
class BlockMerger {
 public:
  explicit BlockMerger(const ProvingContext& context) : context_(context) {}

  /// Makes a prover merge the proofs of the block's lessees, which then need not pass this producer. Returns nothing if
  /// merges are too cheap or too slow for that, or if a collection has failed recently.
  std::optional<CollectionId> start_collection(const BlockKey& key);
  std::optional<CollectionId> find_collection(const BlockKey& key) const;
  /// `pieces` cover the executed block in order. Does nothing while an earlier call for the block is in progress,
  /// or until its collection is overdue.
  void merge_block(const BlockKey& key, const std::vector<const Proof*>& pieces);
  /// Starts to merge adjacent `pieces` of a block that still waits for `missing_count` ranges, so that few merges
  /// follow the last range.
  void merge_early(const BlockKey& key, const std::vector<const Proof*>& pieces, size_t missing_count);
  /// Cancels the merges of blocks that were dropped, or are proven up to `proven_height`.
  void update(Height proven_height);

 private:
  struct EarlyMerge {
    Checkpoint begin;
    Checkpoint end;
    TaskId task = 0;
    /// Nothing while the task runs.
    std::optional<Proof> proof;
  };

  struct Collection {
    CollectionId id;
    TaskId task = 0;
    /// Set when this producer has all parts.
    std::optional<TimePoint> due_time;
    std::optional<Proof> proof;
  };

  bool wait_for_collection(const BlockKey& key);
  /// Publishes the proof of a collection if it fits the chain. Returns true if the collection has ended.
  bool publish_collected_proof(const BlockKey& key, Collection& collection);
  void suspend_collections();
  /// Replaces runs of `pieces` by their longest early merges; by null if those are running.
  std::vector<const Proof*> apply_early_merges(const BlockKey& key, const std::vector<const Proof*>& pieces) const;
  void start_early_merge(const BlockKey& key, std::vector<Proof> children);
  void resolve_conflict(const BlockKey& key, uint32_t transaction_index);

  const ProvingContext& context_;
  std::map<BlockKey, TaskId> tasks_;
  std::map<BlockKey, std::vector<EarlyMerge>> early_merges_;
  std::map<BlockKey, Collection> collections_;
  TimePoint collection_resume_time_;
  Duration collection_backoff_{};
};

}  // namespace proofledger
