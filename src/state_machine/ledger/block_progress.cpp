#include "ledger/block_progress.hpp"

namespace proofledger {

Checkpoint derive_checkpoint(const BlockHeader& parent, const BlockDescriptor& descriptor,
                             const BlockProgress& progress) {
  static constexpr HashDomain progress_domain("proofledger block progress");
  if (progress.data_frontier.leaf_count == 0) return make_boundary_checkpoint(parent);
  return {.sealed_block = make_reference(parent),
          .transaction_index = progress.data_frontier.leaf_count,
          .state_root = progress.state_root,
          .open_ordering_id = compute_ordering_id(descriptor),
          .progress_hash = hash_values(progress_domain, progress.data_frontier, progress.outcome_frontier),
          .next_membership_hash = progress.next_membership_hash};
}

BlockHeader derive_header(Epoch epoch, const BlockHeader& parent, const BlockDescriptor& descriptor,
                          const BlockProgress& progress) {
  return {.epoch = epoch,
          .height = descriptor.height,
          .timestamp_ms = descriptor.timestamp_ms,
          .transaction_count = descriptor.transaction_count,
          .outcome_count = progress.outcome_frontier.leaf_count,
          .parent_hash = hash_header(parent),
          .ordering_id = compute_ordering_id(descriptor),
          .state_root = progress.state_root,
          .outcome_root = progress.outcome_frontier.compute_root(),
          .next_membership_hash = progress.next_membership_hash};
}

}  // namespace proofledger
