#pragma once

// The declaration that a recovery may have lost final blocks. Holders enforce it, and the ledger records it.
// Validators know only its number. See docs/operate/generations.md.

#include "chain/block_header.hpp"
#include "chain/membership_delta.hpp"

namespace proofledger {

/// A declared possible loss of the blocks above `lock_height`.
struct Generation {
  /// The recovery's view floor.
  uint64_t number = 0;
  /// Of the highest block with a finality certificate that the recovery found.
  Height lock_height = 0;
  Hash lock_header_hash;

  bool operator==(const Generation&) const = default;
};

inline constexpr uint32_t placeholder_count_max = uint32_t{1} << 24;

/// Generation numbers ascend, so its signatures apply at most once on a chain.
struct GenerationStart {
  Generation generation;
  /// The number of unpayable accounts to append, so that no lost address gets a new owner.
  uint32_t placeholder_count = 0;
  /// The highest stored block that the chain keeps before the generation starts. Execution ignores it.
  BlockKey kept_tip;

  bool operator==(const GenerationStart&) const = default;
};

/// The operation that starts a generation.
struct StartGeneration {
  GenerationStart start;
  /// In strictly ascending order of key_index.
  std::vector<GovernanceSignature> signatures;

  bool operator==(const StartGeneration&) const = default;
};

/// Returns the message that governance keys sign.
Hash hash_governance_claim(const Hash& chain_id, const GenerationStart& start);

/// Checks placeholder_count, and that the threshold of the governance keys of `membership` signed.
Status verify_generation_start(const Hash& chain_id, const Membership& membership, const StartGeneration& operation);

}  // namespace proofledger
