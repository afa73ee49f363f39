#pragma once

#include "chain/block_header.hpp"

namespace proofledger {

/// The last millisecond of the year 9999. A later timestamp counts as this one.
inline constexpr uint64_t ledger_time_max_ms = 253'402'300'799'999;

/// Consecutive blocks whose timestamps neither fall nor jump.
struct TimestampRun {
  Height first_height = 0;
  uint64_t first_ms = 0;
  uint64_t last_ms = 0;
};

/// The timestamps of a chain, reduced to their discontinuities.
struct TimestampRuns {
  Height last_height = 0;
  std::vector<TimestampRun> runs;

  /// `height` is above last_height.
  void add_block(Height height, uint64_t timestamp_ms);
};

/// Dates the blocks of a chain. Ledger time never decreases. Unless timestamps fall by over a minute, it is the highest
/// timestamp up to the block. Otherwise, the fewest blocks that explain the falls count as stamped by a wrong clock,
/// and are dated between their neighbors. See journal/block-time.md.
class LedgerTimes {
 public:
  LedgerTimes(const TimestampRuns& timestamps, uint64_t genesis_ms);

  /// The block must be one of those in `timestamps`.
  uint64_t get_time_ms(const BlockHeader& header) const;

 private:
  /// A block's time is its timestamp plus offset_ms, within the two limits.
  struct Correction {
    Height first_height = 0;
    int64_t offset_ms = 0;
    int64_t minimum_ms = 0;
    int64_t maximum_ms = 0;
  };

  /// One for each run.
  std::vector<Correction> corrections_;
};

}  // namespace proofledger
