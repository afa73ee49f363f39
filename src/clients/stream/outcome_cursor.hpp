#pragma once

#include "client/client.hpp"

namespace proofledger {

/// Where a stream resumes. It names the last block that precedes or contains `position`, since a restore of the
/// cluster can replace final blocks, and so put new outcomes below it.
struct OutcomeCursor {
  OutcomePosition position;
  /// Unset at the start of a new stream.
  std::optional<Hash> header_hash;
  /// Was current at or before that block.
  uint64_t generation = 0;

  bool operator==(const OutcomeCursor&) const = default;
};

/// Returns "HEIGHT.INDEX.GENERATION.HASH".
std::string format_outcome_cursor(const OutcomeCursor& cursor);
/// Fails with "cursor_invalid".
Result<OutcomeCursor> parse_outcome_cursor(std::string_view text);

/// Fails with "chain_mismatch" unless the chain of the current `head` has the cursor's block.
Status check_outcome_cursor(Client& client, const RegistryAnswer& head, const OutcomeCursor& cursor);

}  // namespace proofledger
