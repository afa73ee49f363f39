#include "history/ledger_times.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "base/assert.hpp"

namespace proofledger {
namespace {

/// A longer step between two blocks is an outage or a wrong clock.
constexpr int64_t step_max_ms = 60'000;
/// A jump is provisional until the chain has run for as long as the jump, or for this long.
constexpr int64_t provisional_duration_max_ms = 3'600'000;
/// Outweighs the blocks of any chain.
constexpr uint64_t anchor_weight = uint64_t{1} << 60;

int64_t limit_timestamp(uint64_t timestamp_ms) {
  return static_cast<int64_t>(std::min(timestamp_ms, ledger_time_max_ms));
}

bool has_dispute_bit(uint64_t timestamp_ms) {
  return timestamp_ms % 2 != 0;
}

/// A period began no earlier than start_min_ms, and ended no later than end_max_ms.
struct Uncertainty {
  int64_t start_min_ms = 0;
  int64_t end_max_ms = 0;
  /// False if the periods between two known times are too long to fit, so that their durations are wrong too.
  bool has_valid_duration = false;
};

/// Consecutive runs without a jump, whose clocks are therefore all right or all wrong.
struct Period {
  std::span<const TimestampRun> runs;
  int64_t first_ms = 0;
  int64_t highest_ms = 0;
  Height last_height = 0;
  uint64_t weight = 0;
  /// When the chain began, if this period's clock is right and there was no outage. Outages only raise it, so it does
  /// not decrease from one period with a right clock to the next.
  int64_t origin_ms = 0;
  bool is_trusted = false;
  /// The holders compared its timestamps with their clocks.
  bool is_checked = false;
  /// Checked, but behind the trusted period before it: the holders' clocks were set back, possibly to the true time.
  bool is_set_back = false;
  /// Checked, and behind an earlier period with which a later, trusted one agrees, so its clocks may have been slow.
  bool may_be_slow = false;
  /// The start of the next trusted period.
  int64_t limit_ms = 0;
  /// Empty if the timestamps are known to be right.
  std::optional<Uncertainty> uncertainty;

  /// Allows for the skew between the clocks of the period's leaders.
  int64_t get_duration_min_ms() const { return std::max<int64_t>(highest_ms - first_ms - step_max_ms, 0); }
};

void append_periods(const TimestampRuns& timestamps, std::vector<Period>& periods) {
  const std::span runs(timestamps.runs);
  for (size_t index = 0; index < runs.size(); ++index) {
    const int64_t first_ms = limit_timestamp(runs[index].first_ms);
    if (index == 0 || std::abs(first_ms - periods.back().highest_ms) > step_max_ms) {
      periods.push_back({.first_ms = first_ms});
    }
    Period& period = periods.back();
    period.runs = runs.subspan(index - period.runs.size(), period.runs.size() + 1);
    period.highest_ms = std::max(period.highest_ms, limit_timestamp(runs[index].last_ms));
    const Height end_height = index + 1 < runs.size() ? runs[index + 1].first_height : timestamps.last_height + 1;
    period.last_height = end_height - 1;
    period.weight += end_height - runs[index].first_height;
  }
  int64_t elapsed_ms = 0;
  for (Period& period : periods) {
    period.origin_ms = period.first_ms - elapsed_ms;
    elapsed_ms += period.get_duration_min_ms();
  }
}

/// Trusts the heaviest subsequence whose origins do not decrease.
void mark_trusted_periods(std::span<Period> periods) {
  struct Subsequence {
    uint64_t weight = 0;
    std::optional<size_t> last_index;
  };
  // By the origin of the last period. The weights ascend with it.
  std::map<int64_t, Subsequence> heaviest{{INT64_MIN, {}}};
  std::vector<std::optional<size_t>> previous_indexes;
  for (size_t index = 0; index < periods.size(); ++index) {
    auto next = heaviest.upper_bound(periods[index].origin_ms);
    const Subsequence previous = std::prev(next)->second;
    const Subsequence extended{previous.weight + periods[index].weight, index};
    while (next != heaviest.end() && next->second.weight <= extended.weight) next = heaviest.erase(next);
    heaviest[periods[index].origin_ms] = extended;
    previous_indexes.push_back(previous.last_index);
  }
  for (auto index = heaviest.rbegin()->second.last_index; index; index = previous_indexes[*index]) {
    periods[*index].is_trusted = true;
  }
}

/// Returns true if the first block does not precede the genesis, or a later period continues from it without an outage.
bool is_genesis_confirmed(const TimestampRuns& timestamps, int64_t genesis_ms) {
  if (genesis_ms - step_max_ms <= limit_timestamp(timestamps.runs.front().first_ms)) return true;
  std::vector<Period> periods;
  append_periods(timestamps, periods);
  return std::ranges::any_of(periods, [&](const Period& period) {
    return period.origin_ms >= genesis_ms - step_max_ms && period.origin_ms <= genesis_ms + (2 * step_max_ms);
  });
}

void mark_checked_periods(std::span<Period> periods, Height checked_height) {
  int64_t trusted_origin_ms = INT64_MIN;
  for (Period& period : periods) {
    if (period.is_trusted) trusted_origin_ms = period.origin_ms;
    period.is_checked = !period.runs.empty() && period.last_height >= checked_height;
    period.is_set_back = period.is_checked && period.origin_ms < trusted_origin_ms;
  }
}

void mark_slow_periods(std::span<Period> periods) {
  while (!periods.back().is_trusted) periods = periods.first(periods.size() - 1);
  int64_t origin_max_ms = INT64_MIN;
  for (Period& period : periods) {
    period.may_be_slow = period.is_checked && period.origin_ms < origin_max_ms;
    if ((period.is_trusted || period.is_checked) && period.origin_ms <= periods.back().origin_ms) {
      origin_max_ms = std::max(origin_max_ms, period.origin_ms);
    }
  }
}

std::vector<Period> classify_periods(const TimestampRuns& timestamps, const ClockEvidence& evidence) {
  std::vector<Period> periods;
  int64_t genesis_ms = limit_timestamp(evidence.genesis_ms);
  // The genesis never corrects a first run that the holders checked.
  const std::vector<TimestampRun>& runs = timestamps.runs;
  if (evidence.checked_height <= (runs.size() > 1 ? runs[1].first_height - 1 : timestamps.last_height)) {
    genesis_ms = std::min(genesis_ms, limit_timestamp(runs.front().first_ms));
  }
  // One machine stamped the genesis, so it counts only if another clock agrees with it.
  if (is_genesis_confirmed(timestamps, genesis_ms)) {
    periods.push_back({.first_ms = genesis_ms - step_max_ms, .highest_ms = genesis_ms, .weight = 2 * anchor_weight});
  }
  append_periods(timestamps, periods);
  // The holders have checked the newest block against their clocks.
  periods.back().weight += anchor_weight;
  mark_trusted_periods(periods);
  mark_checked_periods(periods, evidence.checked_height);
  mark_slow_periods(periods);
  int64_t limit_ms = ledger_time_max_ms;
  for (size_t count = periods.size(); count > 0; --count) {
    Period& period = periods[count - 1];
    period.limit_ms = limit_ms;
    if (period.is_trusted) limit_ms = period.first_ms;
  }
  return periods;
}

/// `periods` are consecutive, and lie between `start_ms` and `end_ms`. Any of them may have had a wrong clock.
void bound_periods(std::span<Period> periods, int64_t start_ms, int64_t end_ms) {
  int64_t remaining_ms = 0;
  for (const Period& period : periods) remaining_ms += period.get_duration_min_ms();
  const bool has_valid_duration = remaining_ms <= end_ms - start_ms;
  for (Period& period : periods) {
    remaining_ms -= period.get_duration_min_ms();
    period.uncertainty = {start_ms, has_valid_duration ? end_ms - remaining_ms : end_ms, has_valid_duration};
    if (has_valid_duration) start_ms += period.get_duration_min_ms();
  }
}

/// A period is certain if the holders checked it, and neither other periods nor a clock at its end contradict it. The
/// others are bounded by the certain ones around them. Clocks that were set back count once they have passed the last
/// certain period, unless a later period agrees with the earlier clocks again.
void mark_uncertain_periods(std::span<Period> periods, const ClockEvidence& evidence) {
  if (periods.front().runs.empty()) periods = periods.subspan(1);
  // At most one of the two clocks is wrong.
  int64_t start_ms = std::min(limit_timestamp(evidence.genesis_ms), periods.front().first_ms);
  auto first_uncertain = periods.begin();
  for (auto period = periods.begin(); period != periods.end(); ++period) {
    const bool is_disputed = period + 1 == periods.end() ? evidence.disputed_clocks.has_value()
                                                         : has_dispute_bit(period->runs.back().last_ms);
    const bool is_consistent = period->is_trusted || (period->is_set_back && period->highest_ms > start_ms);
    if (!is_consistent || !period->is_checked || is_disputed) continue;
    // The genesis may be from one of the clocks that a fall corrected.
    if (first_uncertain == periods.begin() && first_uncertain != period && first_uncertain->is_checked) {
      start_ms = std::clamp<int64_t>(period->first_ms - (first_uncertain->highest_ms - first_uncertain->first_ms), 0,
                                     start_ms);
    }
    if (period->may_be_slow) continue;
    bound_periods({first_uncertain, period}, std::min(start_ms, period->first_ms), period->first_ms);
    first_uncertain = period + 1;
    start_ms = period->highest_ms;
  }
  // No certain period follows the rest.
  int64_t end_ms = start_ms;
  for (const Period& period : std::span(first_uncertain, periods.end())) end_ms = std::max(end_ms, period.highest_ms);
  if (const auto& clocks = evidence.disputed_clocks) {
    const int64_t duration_ms = periods.back().highest_ms - periods.back().first_ms;
    if (first_uncertain == periods.begin()) {
      start_ms = std::clamp<int64_t>(limit_timestamp(clocks->earliest_ms) - duration_ms, 0, start_ms);
    }
    end_ms = std::max(end_ms, limit_timestamp(clocks->latest_ms));
  }
  if (!periods.back().is_trusted || !periods.back().is_checked) end_ms = ledger_time_max_ms;
  bound_periods({first_uncertain, periods.end()}, start_ms, end_ms);
}

/// Returns true if the blocks of `period` keep the dates that they had while it was the newest. `previous_ms` is the
/// ledger time before it.
bool has_fixed_dates(const Period& period, const Period* next, int64_t previous_ms) {
  if (!period.is_checked || period.first_ms > std::max(period.limit_ms, previous_ms + step_max_ms)) return false;
  // Blocks that never advanced the ledger time are in no closed range, so the next period may move them.
  return period.highest_ms > previous_ms || next == nullptr || next->is_set_back;
}

/// A step forward between two periods, which is an outage unless the clocks return from it.
struct ProvisionalJump {
  size_t run_index = 0;
  /// The ledger times before and after it.
  int64_t from_ms = 0;
  int64_t to_ms = 0;
  /// How much longer the chain must run to confirm it.
  int64_t remaining_ms = 0;
};

}  // namespace

void TimestampRuns::add_block(Height height, uint64_t timestamp_ms) {
  const uint64_t time_ms = std::min(timestamp_ms, ledger_time_max_ms);
  if (runs.empty() || time_ms < runs.back().last_ms || time_ms > runs.back().last_ms + step_max_ms) {
    runs.push_back({.first_height = height, .first_ms = time_ms});
  }
  runs.back().last_ms = time_ms;
  last_height = height;
}

bool is_clock_disputed(const TimestampRuns& timestamps, const TimeRange& clocks) {
  const uint64_t newest_ms = timestamps.runs.empty() ? 0 : timestamps.runs.back().last_ms;
  return std::max(clocks.latest_ms, newest_ms) - clocks.earliest_ms > step_max_ms;
}

uint64_t encode_clock_dispute(uint64_t timestamp_ms, const TimeRange& clocks) {
  return timestamp_ms + (has_dispute_bit(timestamp_ms) == is_clock_disputed({}, clocks) ? 0 : 1);
}

LedgerTimes::LedgerTimes(const TimestampRuns& timestamps, const ClockEvidence& evidence) {
  if (timestamps.runs.empty()) return;
  infer_times(timestamps, evidence);
  assign_stable_times(timestamps, evidence);
}

void LedgerTimes::assign_stable_times(const TimestampRuns& timestamps, const ClockEvidence& evidence) {
  std::vector<Period> periods;
  append_periods(timestamps, periods);
  const auto first_checked = std::ranges::lower_bound(periods, evidence.checked_height, {}, &Period::last_height);
  if (first_checked == periods.end()) return;
  const std::vector<TimestampRun>& runs = timestamps.runs;
  const auto first_index = static_cast<size_t>(first_checked->runs.data() - runs.data());

  // Only the first checked period has a say in the dates of the unchecked blocks.
  LedgerTimes prefix;
  prefix.infer_times({first_checked->last_height, {runs.data(), std::to_address(first_checked->runs.end())}},
                     {evidence.genesis_ms, evidence.checked_height, std::nullopt});
  std::vector<Correction> estimates;
  estimates.reserve(runs.size());
  for (size_t index = 0; index < first_index; ++index) estimates.push_back(prefix.runs_[index].estimate);
  int64_t time_ms = first_index == 0 ? std::min(limit_timestamp(evidence.genesis_ms), first_checked->first_ms)
                                     : estimates.back().apply_to(runs[first_index - 1].last_ms);

  std::vector<ProvisionalJump> jumps;
  for (const Period& period : std::span(first_checked, periods.end())) {
    const auto undone_jump =
        std::ranges::upper_bound(jumps, period.first_ms + step_max_ms, {}, &ProvisionalJump::to_ms);
    if (undone_jump != jumps.end()) {
      // A wrong clock still measures durations, so its blocks keep their intervals.
      time_ms = undone_jump->from_ms;
      const int64_t maximum_ms = std::max(time_ms, period.first_ms);
      for (size_t index = undone_jump->run_index; index < estimates.size(); ++index) {
        const int64_t first_ms = limit_timestamp(runs[index].first_ms);
        const bool is_continuous = index > undone_jump->run_index &&
                                   std::abs(first_ms - limit_timestamp(runs[index - 1].last_ms)) <= step_max_ms;
        estimates[index] = {is_continuous ? estimates[index - 1].offset_ms : time_ms - first_ms, time_ms, maximum_ms};
        time_ms = estimates[index].apply_to(runs[index].last_ms);
      }
      jumps.erase(undone_jump, jumps.end());
    }
    // Without the pruned blocks, the step from the genesis is no jump.
    const bool has_predecessor = !estimates.empty() || runs.front().first_height == 1;
    if (const int64_t step_ms = period.first_ms - time_ms; step_ms > step_max_ms && has_predecessor) {
      jumps.push_back({estimates.size(), time_ms, period.first_ms, std::min(step_ms, provisional_duration_max_ms)});
    }
    for (const TimestampRun& run : period.runs) {
      time_ms = estimates.emplace_back(Correction{0, time_ms, ledger_time_max_ms}).apply_to(run.last_ms);
    }
    for (ProvisionalJump& jump : jumps) jump.remaining_ms -= period.highest_ms - period.first_ms;
    std::erase_if(jumps, [](const ProvisionalJump& jump) { return jump.remaining_ms <= 0; });
  }
  if (!jumps.empty()) provisional_after_ms_ = static_cast<uint64_t>(jumps.front().from_ms);

  for (size_t index = 0; index < runs.size(); ++index) {
    const Correction inferred = std::exchange(runs_[index].estimate, estimates[index]);
    for (const uint64_t timestamp_ms : {runs[index].first_ms, runs[index].last_ms}) {
      if (inferred.apply_to(timestamp_ms) != estimates[index].apply_to(timestamp_ms)) has_uncertain_times_ = true;
    }
  }
}

void LedgerTimes::infer_times(const TimestampRuns& timestamps, const ClockEvidence& evidence) {
  std::vector<Period> periods = classify_periods(timestamps, evidence);
  mark_uncertain_periods(periods, evidence);
  int64_t time_ms = 0;
  int64_t genesis_ms = 0;
  int64_t previous_highest_ms = 0;
  for (const Period& period : periods) {
    if (period.runs.empty()) {
      genesis_ms = period.highest_ms;
      time_ms = std::min(genesis_ms, period.limit_ms);
      continue;
    }
    const Period* next = &period == &periods.back() ? nullptr : std::next(&period);
    const bool is_fixed = has_fixed_dates(period, next, std::max(time_ms, genesis_ms));
    // A wrong clock still measures durations, so its blocks keep their intervals. The newest period is never shifted,
    // because its offset would then apply to all future blocks.
    const bool is_shifted = !period.is_trusted && !is_fixed && &period.runs.back() != &timestamps.runs.back() &&
                            (period.first_ms < time_ms || period.first_ms > period.limit_ms);
    const int64_t offset_ms = is_shifted ? time_ms - period.first_ms : 0;
    const int64_t maximum_ms = is_fixed ? int64_t{ledger_time_max_ms} : std::max(time_ms, period.limit_ms);
    const bool may_be_exact = period.is_set_back || period.may_be_slow || !period.uncertainty;
    const bool follows_fall = period.first_ms < std::exchange(previous_highest_ms, period.highest_ms);
    if (may_be_exact && period.first_ms < time_ms) {
      // If the fall corrected all earlier clocks, it may hide an outage of any length, so no lower bound remains.
      limit_earliest_times(period.is_set_back && follows_fall ? 0 : period.first_ms);
    }
    int64_t highest_ms = 0;
    for (const TimestampRun& run : period.runs) {
      const Correction estimate{offset_ms, time_ms, maximum_ms};
      runs_.push_back({run.first_height, estimate, estimate, estimate});
      time_ms = estimate.apply_to(run.last_ms);
      if (may_be_exact) runs_.back().earliest = {0, std::min(highest_ms, maximum_ms), maximum_ms};
      highest_ms = std::max(highest_ms, limit_timestamp(run.last_ms));
      if (!period.uncertainty) continue;
      const auto [start_ms, end_ms, has_valid_duration] = *period.uncertainty;
      const int64_t duration_ms = has_valid_duration ? period.highest_ms - period.first_ms : 0;
      const int64_t first_ms = period.first_ms + offset_ms;
      const int64_t first_min_ms = period.may_be_slow ? std::min(start_ms, first_ms) : start_ms;
      if (std::max(end_ms - duration_ms, first_ms) - first_min_ms <= step_max_ms) continue;
      has_uncertain_times_ = true;
      if (!may_be_exact) {
        runs_.back().earliest = {start_ms - period.first_ms, start_ms, has_valid_duration ? end_ms : start_ms};
      }
      runs_.back().latest = {end_ms - period.highest_ms, has_valid_duration ? start_ms : end_ms, end_ms};
    }
  }
  make_ranges_monotonic(timestamps.runs);
}

void LedgerTimes::limit_earliest_times(int64_t limit_ms) {
  has_uncertain_times_ = true;
  for (DatedRun& run : runs_) {
    run.earliest.minimum_ms = std::min(run.earliest.minimum_ms, limit_ms);
    run.earliest.maximum_ms = std::min(run.earliest.maximum_ms, limit_ms);
  }
}

void LedgerTimes::make_ranges_monotonic(std::span<const TimestampRun> runs) {
  for (size_t index = 1; index < runs.size(); ++index) {
    for (const auto bound : {&DatedRun::earliest, &DatedRun::latest}) {
      const int64_t previous_ms = (runs_[index - 1].*bound).apply_to(runs[index - 1].last_ms);
      Correction& correction = runs_[index].*bound;
      correction.minimum_ms = std::max(correction.minimum_ms, previous_ms);
      correction.maximum_ms = std::max(correction.maximum_ms, previous_ms);
    }
  }
}

int64_t LedgerTimes::Correction::apply_to(uint64_t timestamp_ms) const {
  return std::clamp(limit_timestamp(timestamp_ms) + offset_ms, minimum_ms, maximum_ms);
}

const LedgerTimes::DatedRun& LedgerTimes::get_run(Height height) const {
  const auto next = std::ranges::upper_bound(runs_, height, {}, &DatedRun::first_height);
  PROOFLEDGER_ASSERT(next != runs_.begin(), "height {} precedes the dated blocks", height);
  return *std::prev(next);
}

uint64_t LedgerTimes::get_time_ms(const BlockHeader& header) const {
  return static_cast<uint64_t>(get_run(header.height).estimate.apply_to(header.timestamp_ms));
}

TimeRange LedgerTimes::get_time_range(const BlockHeader& header) const {
  const DatedRun& run = get_run(header.height);
  const int64_t time_ms = run.estimate.apply_to(header.timestamp_ms);
  return {static_cast<uint64_t>(std::min(time_ms, run.earliest.apply_to(header.timestamp_ms))),
          static_cast<uint64_t>(std::max(time_ms, run.latest.apply_to(header.timestamp_ms)))};
}

}  // namespace proofledger
