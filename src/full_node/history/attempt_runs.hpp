#pragma once

// What the outcome index keeps of used attempts. See journal/decisions/storage/outcome-index-ids.md.

#include "ledger/committer.hpp"

namespace proofledger {

/// A wallet's slot, shortened. Distinct slots may share one, so a look-up yields candidates that the reader checks.
struct SlotPrefix {
  AccountId account_id = 0;
  /// The slot's time, which keeps time-ordered keys adjacent.
  uint32_t time = 0;
  /// The first 8 bytes of its hash.
  uint64_t fingerprint = 0;

  auto operator<=>(const SlotPrefix&) const = default;
};

/// The position of an attempt in the index.
struct AttemptPosition {
  SlotPrefix slot;
  uint8_t state_index = 0;
};

AttemptPosition locate_attempt(AccountId account_id, const PaymentAttempt& payment);

/// Consecutive numbers of one slot that one chunk used.
struct AttemptRun {
  SlotPrefix slot;
  uint8_t first_index = 0;
  uint8_t last_index = 0;
  uint16_t chunk_index = 0;
};

/// Returns the runs of the attempts that the block's senders, cosigners and imports used, by ascending slot.
std::vector<AttemptRun> list_attempt_runs(const CommittedBlock& block);

}  // namespace proofledger
