#pragma once

#include <memory>

#include "ordering/resource_weight.hpp"

namespace proofledger {

/// Also the limit of the sum of their weights.
inline constexpr uint32_t batch_transaction_count_max = 1024;

/// A batch's position in the lane of the producer that received its transactions.
struct LanePosition {
  uint32_t producer_index = 0;
  /// Random for each start of the producer, so that a lane needs no durable state.
  uint64_t incarnation = 0;
  uint64_t sequence = 0;
  /// Hash of the preceding batch of this incarnation; zero for the first.
  Hash previous_hash;
};

/// Transactions whose signatures a producer claims, with its own signature, to have verified.
struct Batch {
  LanePosition position;
  std::vector<Transaction> transactions;
  Signature signature;
};

size_t count_governance_changes(std::span<const Transaction> transactions);

/// A batch with its hashes, which are computed once.
struct HashedBatch {
  Batch batch;
  /// Covers all fields, so a batch fetched by hash needs no other check.
  Hash hash;
  std::vector<Hash> transaction_hashes;
  uint64_t weight = sum_weights(batch.transactions);
  uint64_t resource_weight = sum_resource_weights(batch.transactions);
  /// A block has at most one governance change, which bounds its size.
  size_t governance_change_count = count_governance_changes(batch.transactions);
};
using BatchPtr = std::shared_ptr<const HashedBatch>;

BatchPtr seal_batch(const Hash& chain_id, const SigningKey& key, const LanePosition& position,
                    std::vector<Transaction> transactions);

BatchPtr hash_batch(Batch batch);

/// Checks the size of the batch and its producer's signature, but not the signatures of its transactions.
Status verify_batch(const ChainContext& chain, const HashedBatch& batch);

}  // namespace proofledger
