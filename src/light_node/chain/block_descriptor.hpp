#pragma once

#include "chain/block_header.hpp"

namespace proofledger {

/// The rules of execution of one block. docs/internals/ledger.md lists the differences. The rules are defined for any
/// sequence of versions, so a leader gains nothing by ordering a block under an old one, except that some transactions
/// are skipped.
enum class RulesVersion : uint8_t { version_1, version_2, version_3 };
constexpr RulesVersion get_last_enumerator(RulesVersion) {
  return RulesVersion::version_3;
}
inline constexpr RulesVersion current_rules_version = get_last_enumerator(RulesVersion());

/// The preimage of an ordering id. It names no view or leader, so proofs of a block survive a leader change.
struct BlockDescriptor {
  Hash parent_ordering_id;
  Height height = 0;
  uint64_t timestamp_ms = 0;
  /// Below 2^24. It is encoded in three bytes, and rules_version in the fourth.
  uint32_t transaction_count = 0;
  /// Merkle root of the transaction hashes in execution order.
  Hash data_root;
  /// Commits to the list of batches that carry the data. Provers do not check it.
  Hash batch_list_hash;
  RulesVersion rules_version = current_rules_version;

  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  bool operator==(const BlockDescriptor&) const = default;
};

Hash compute_ordering_id(const BlockDescriptor& descriptor);

}  // namespace proofledger
