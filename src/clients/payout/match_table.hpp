#pragma once

#include "payout/fingerprint_cache.hpp"
#include "payout/paid_transfer.hpp"

namespace proofledger {

/// The build side of a hash join between rows and paid transfers. Each row gets at most one match.
class MatchTable {
 public:
  using Match = std::pair<uint32_t, PaidTransfer>;

  virtual ~MatchTable() = default;

  /// Has no false negatives. Other threads may call it during match_transfer().
  virtual bool may_match_any_row(const Fingerprint& fingerprint) const = 0;
  /// The same for the rows without a match, on the thread that calls match_transfer().
  virtual bool may_match_open_row(const Fingerprint& fingerprint) const = 0;
  /// Compares the fields themselves.
  virtual void match_transfer(const PaidTransfer& paid) = 0;
  virtual bool is_fully_matched() const = 0;
  /// Returns the matches by ascending row index.
  virtual std::vector<Match> take_matches() && = 0;
};

}  // namespace proofledger
