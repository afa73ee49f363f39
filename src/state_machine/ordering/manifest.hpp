#pragma once

#include "ledger/block.hpp"
#include "ordering/batch.hpp"

namespace proofledger {

inline constexpr uint32_t block_batch_count_max = 1024;

/// A block without its data: what the leader orders.
struct Manifest {
  BlockDescriptor descriptor;
  std::vector<Hash> batch_hashes;

  BlockKey compute_key() const { return {descriptor.height, compute_ordering_id(descriptor)}; }
  BlockKey get_parent_key() const { return {descriptor.height - 1, descriptor.parent_ordering_id}; }
};

/// Checks the limits, and that the descriptor commits to the batch hashes.
Status validate_manifest(const Manifest& manifest);

/// A block with its data, in the form that holders store and serve.
struct BlockData {
  BlockDescriptor descriptor;
  std::vector<Batch> batches;
};

/// A block whose data was checked against its descriptor.
struct OrderedBlock {
  BlockPtr block;
  /// The block's batches without their transactions, which are consecutive in block->transactions.
  struct BatchEntry {
    Hash hash;
    LanePosition position;
    Signature signature;
    uint32_t transaction_count = 0;
  };
  std::vector<BatchEntry> batches;
  /// The sums of the batches' values, so that nobody reads the transactions for them.
  uint64_t weight = 0;
  uint64_t resource_weight = 0;
  size_t governance_change_count = 0;

  Manifest get_manifest() const;
  /// Returns copies of the batches.
  std::vector<BatchPtr> extract_batches() const;
  /// Writes the encoding of the equivalent BlockData.
  void encode_to(Writer& writer) const;
};
using OrderedBlockPtr = std::shared_ptr<const OrderedBlock>;

/// Creates the child of `parent` from `batches`, which must be within the block limits. The last three arguments
/// are the fields of BlockDescriptor; a version before 4 ignores the last two.
OrderedBlockPtr create_block(const BlockKey& parent, uint64_t timestamp_ms, std::span<const BatchPtr> batches,
                             RulesVersion rules_version = current_rules_version,
                             uint32_t certified_account_count = UINT32_MAX, uint64_t paused_ms = 0);

/// Fails unless `batches` are exactly the data that `descriptor` commits to.
Result<OrderedBlockPtr> assemble_block(const BlockDescriptor& descriptor, std::span<const BatchPtr> batches);
Result<OrderedBlockPtr> assemble_block(BlockData data);

}  // namespace proofledger
