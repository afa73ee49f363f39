#pragma once

#include <cstdint>

#include "crypto/hash.hpp"

namespace proofledger {

using Height = uint64_t;
using Epoch = uint64_t;

/// The result of executing one block. The prover derives every field. Height 0 is the genesis.
struct BlockHeader {
  Epoch epoch = 0;
  Height height = 0;
  /// The ordering leader's wall clock, for information only.
  uint64_t timestamp_ms = 0;
  uint32_t transaction_count = 0;
  /// Number of leaves under outcome_root: the transactions that consumed a nonce.
  uint32_t outcome_count = 0;
  Hash parent_hash;
  /// Commits to the transaction data of this block and of all its ancestors. Custody attestations sign it.
  Hash ordering_id;
  Hash state_root;
  Hash outcome_root;
  /// Hash of the membership that finalizes the next block.
  Hash next_membership_hash;

  bool operator==(const BlockHeader&) const = default;
};

/// Identifies an executed block. The ordering id lets a producer fetch the data without knowing the header.
struct BlockReference {
  Height height = 0;
  Hash header_hash;
  Hash ordering_id;

  auto operator<=>(const BlockReference&) const = default;
};

/// Identifies an ordered block, executed or not.
struct BlockKey {
  Height height = 0;
  Hash ordering_id;

  auto operator<=>(const BlockKey&) const = default;
};

Hash hash_header(const BlockHeader& header);
BlockReference make_reference(const BlockHeader& header);

/// Checks that `child` follows `parent`, by height and by hash.
Status verify_header_parent(const BlockHeader& parent, const BlockHeader& child);
/// Checks that each header is the child of the one before it, by height and by hash.
Status verify_header_chain(std::span<const BlockHeader> headers);

}  // namespace proofledger
