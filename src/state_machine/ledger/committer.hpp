#pragma once

#include "ledger/account_prover.hpp"
#include "ledger/captured_witness.hpp"
#include "ledger/executor.hpp"
#include "ledger/id_proof.hpp"

namespace proofledger {

struct CommittedBlock {
  ExecutedBlockPtr executed;
  BlockHeader header;
  BlockOutcomes outcomes;
};
using CommittedBlockPtr = std::shared_ptr<const CommittedBlock>;

/// The transactions [begin, end) of the block at `height`.
struct SegmentRange {
  Height height = 0;
  uint32_t begin = 0;
  uint32_t end = 0;
};

/// The state tree. It follows the executor at a distance, using only ExecutedBlock values, so it can run on another
/// thread. Its cursor moves to whichever position a call needs: forward in bulk, or backward at a cost proportional to
/// the distance. Heights in calls are above the finalized height and at most the last appended one. Not thread-safe,
/// except as an AccountProver.
class Committer : public AccountProver {
 public:
  /// Creates a committer without accounts or ids.
  static std::unique_ptr<Committer> create();
  /// `id_store` has the ids of the initial state. The committer adds those of the blocks that it finalizes.
  static std::unique_ptr<Committer> create(std::shared_ptr<IdStore> id_store);

  /// See AccountStore::reserve_accounts().
  virtual void reserve_accounts(uint32_t account_count) = 0;
  /// Loads the next accounts of the initial state.
  virtual void append_accounts(std::span<const Account> accounts) = 0;
  /// Sets the registry of the initial state. Only the root of a genesis state can be computed without it.
  virtual void set_registry(const Registry& registry) = 0;
  /// Builds the tree of the loaded accounts and returns its root.
  virtual Hash compute_initial_root() = 0;
  /// Declares the loaded state to be that of the finalized `header`, whose state root must be the initial root.
  virtual void start_at(const BlockHeader& header) = 0;

  /// Queues the child of the last appended block. It hashes nothing.
  virtual void append_block(ExecutedBlockPtr block) = 0;
  /// Drops the blocks above `height`, which is at least the finalized height.
  virtual void roll_back(Height height) = 0;
  /// Releases the blocks up to `height`, which must be committed. Inside a group of commit_final_blocks(), it has to
  /// move the cursor back and compute a root.
  virtual void finalize(Height height) = 0;

  /// Returns the header and outcomes of a block. They are cached, so a repeated call does not move the cursor.
  virtual CommittedBlockPtr commit_block(Height height) = 0;
  /// Commits the blocks of the consecutive final `headers` as a group. It computes only the last state root, and all
  /// other fields of every header. If anything differs, it commits each block by itself, so that the first differing
  /// header of the result names the block.
  virtual std::vector<CommittedBlockPtr> commit_final_blocks(std::span<const BlockHeader> headers) = 0;
  /// Cheapest when called with ascending ranges, before commit_block() of that height.
  virtual CapturedWitness capture_witness(const SegmentRange& range) = 0;
  /// Captures and completes the witness.
  virtual SegmentWitness build_witness(const SegmentRange& range) = 0;
  /// Returns the checkpoint after the first `transaction_index` transactions of a block, which must have more.
  virtual Checkpoint compute_checkpoint(Height height, uint32_t transaction_index) = 0;

  /// Proves an account against the finalized state root, without moving the cursor. It must exist in that state.
  /// If it has too many nonce ranges to list, those from `first_nonce` on are listed.
  virtual AccountProof prove_finalized_account(AccountId account_id, Nonce first_nonce) const = 0;
  /// Likewise proves the status of each of `ids`, in their order.
  virtual IdProof prove_finalized_ids(AccountId account_id, std::span<const PaymentId> ids) const = 0;
};

}  // namespace proofledger
