#pragma once

#include "chain/chain_context.hpp"

namespace proofledger {

/// Version of the state transition function that proofs attest.
inline constexpr uint32_t program_version = 1;

/// The parameters under which a range was executed. Merged proofs must agree on all of them.
struct ProofContext {
  Hash chain_id;
  uint32_t program_version = 0;
  Hash proof_profile_hash;
  Epoch epoch = 0;
  Hash membership_hash;
  /// Commits to the genesis currencies. The state roots bind every later supply.
  Hash supply_hash;

  bool operator==(const ProofContext&) const = default;
};

ProofContext make_proof_context(const ChainContext& chain);

/// The complete execution state between two transactions, in constant size.
struct Checkpoint {
  /// The last sealed block. Its header binds the data commitment, counts, outcome root and next membership.
  BlockReference sealed_block;
  /// Number of executed transactions of the following block. 0 means that the checkpoint is a block boundary.
  uint32_t transaction_index = 0;
  Hash state_root;
  /// Ordering id of the following block; zero on a block boundary.
  Hash open_ordering_id;
  /// Commits to the data and outcomes of the executed part of the following block; zero on a block boundary.
  Hash progress_hash;
  Hash next_membership_hash;

  bool is_block_boundary() const { return transaction_index == 0; }
  bool operator==(const Checkpoint&) const = default;
};

/// Returns the checkpoint directly after the block of `header`.
Checkpoint make_boundary_checkpoint(const BlockHeader& header);

/// Claims that valid signed transactions lead from `begin` to `end` under `context`.
struct Statement {
  ProofContext context;
  Checkpoint begin;
  Checkpoint end;

  bool operator==(const Statement&) const = default;
};

}  // namespace proofledger
