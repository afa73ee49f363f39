#pragma once

#include <optional>

#include "base/time_range.hpp"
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

/// What is known about a chain's clocks besides its timestamps.
struct ClockEvidence {
  uint64_t genesis_ms = 0;
  /// A height in the first run whose last timestamp the holders checked. Version 0.1.0 checked none.
  Height checked_height = 0;
  /// The lowest and the highest of the holders' current clocks, if is_clock_disputed() holds for them.
  std::optional<TimeRange> disputed_clocks;
};

/// Returns true if the holders' `clocks` differ by over a minute, or one is that far behind the newest timestamp.
bool is_clock_disputed(const TimestampRuns& timestamps, const TimeRange& clocks);

/// Rounds `timestamp_ms` up to an odd value if the holders' `clocks` differ by over a minute, and otherwise to an even
/// one. A jump after an odd timestamp may thus be the correction of most clocks, and not an outage.
uint64_t encode_clock_dispute(uint64_t timestamp_ms, const TimeRange& clocks);

/// Dates the blocks of a chain. Ledger time never decreases. Unless timestamps fall by over a minute, it is the highest
/// timestamp up to the block. Otherwise, the fewest unchecked blocks that explain the falls count as stamped by a wrong
/// clock, and are dated between their neighbors. So are checked blocks, if the fall undoes a provisional jump. No other
/// date ever changes. See journal/decisions/ordering/block-time.md and
/// journal/bugs/time/clock-excursion-changes-closed-periods.md.
class LedgerTimes {
 public:
  LedgerTimes(const TimestampRuns& timestamps, const ClockEvidence& evidence);

  /// The block must be one of those in `timestamps`.
  uint64_t get_time_ms(const BlockHeader& header) const;
  /// Returns the range of the block's true time, to about a minute. Both ends equal get_time_ms() if the evidence
  /// determines it, and neither decreases with the height.
  TimeRange get_time_range(const BlockHeader& header) const;
  /// Returns false if every block's range is a single time.
  bool has_uncertain_times() const { return has_uncertain_times_; }
  /// Returns true if a later block may still move a block from at or after `time_ms` to before it.
  bool is_provisional(uint64_t time_ms) const { return time_ms > provisional_after_ms_; }

 private:
  /// A block's time is its timestamp plus offset_ms, within the two limits.
  struct Correction {
    int64_t offset_ms = 0;
    int64_t minimum_ms = 0;
    int64_t maximum_ms = 0;

    int64_t apply_to(uint64_t timestamp_ms) const;
  };
  struct DatedRun {
    Height first_height = 0;
    Correction estimate;
    Correction earliest;
    Correction latest;
  };

  LedgerTimes() = default;

  /// Fills runs_ with the estimates and ranges that best explain all of `timestamps`.
  void infer_times(const TimestampRuns& timestamps, const ClockEvidence& evidence);
  /// Replaces the estimates with those that follow from reading `timestamps` in order. The ranges keep the inferred
  /// ones.
  void assign_stable_times(const TimestampRuns& timestamps, const ClockEvidence& evidence);
  const DatedRun& get_run(Height height) const;
  /// Lowers the earliest time of every block in runs_ to at most `limit_ms`.
  void limit_earliest_times(int64_t limit_ms);
  /// Raises each end of the ranges to its running maximum.
  void make_ranges_monotonic(std::span<const TimestampRun> runs);

  std::vector<DatedRun> runs_;
  bool has_uncertain_times_ = false;
  /// The ledger time before the first provisional jump.
  uint64_t provisional_after_ms_ = UINT64_MAX;
};

}  // namespace proofledger
