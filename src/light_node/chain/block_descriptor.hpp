#pragma once

#include <algorithm>

#include "chain/block_header.hpp"

namespace proofledger {

/// The rules of execution of one block. docs/internals/ledger.md lists the differences. The rules are defined for any
/// sequence of versions, and the holders keep a leader from ordering a new block under an old one.
enum class RulesVersion : uint8_t { version_1, version_2, version_3, version_4 };
constexpr RulesVersion get_last_enumerator(RulesVersion) {
  return RulesVersion::version_4;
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
  // The next two are encoded from version 4 on, and are 0 before. The holders check them; provers take them as given.
  /// The accounts below this id were opened by final blocks. No other is the target of a transaction with an outcome.
  uint32_t certified_account_count = 0;
  /// The total time for which finality has stalled or the clocks have jumped.
  uint64_t paused_ms = 0;

  /// Returns the time on the clock that measures the delay of a key recovery.
  uint64_t get_active_time_ms() const { return timestamp_ms - std::min(timestamp_ms, paused_ms); }
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  bool operator==(const BlockDescriptor&) const = default;
};

Hash compute_ordering_id(const BlockDescriptor& descriptor);

}  // namespace proofledger
