#pragma once

// Judges a recovery by the signed reports in its file, for those who decide whether to sign.

#include "governance/change_review.hpp"
#include "governance/recovery_file.hpp"

namespace proofledger {

struct RecoveryReview {
  /// Of the validators that vote without the recovery, and of those that it names.
  uint64_t voting_stake = 0;
  uint64_t named_stake = 0;
  /// Of the validators with a voting record that have left every view in which one of them has voted. If the honest
  /// ones hold a third of the stake, the lock covers every finality certificate that has a forgotten vote.
  uint64_t witness_stake = 0;
  /// The holders and validators without a report.
  std::vector<std::string> missing_nodes;
  /// The validators whose reports determine the locked block; none if a certificate commits it.
  std::vector<std::string> lock_reporters;
  /// With a generation: the stored blocks above the locked one that the chain keeps, and those that it does not.
  std::optional<StoredChain> kept_chain;
  std::vector<StoredChain> dropped_chains;
  std::vector<ReviewWarning> warnings;
};

/// `wall_time_ms` is the reviewer's clock.
RecoveryReview review_recovery(const RecoveryDraft& draft, uint64_t wall_time_ms);

}  // namespace proofledger
