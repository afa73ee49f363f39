#include "history/ledger_times.hpp"

#include <algorithm>
#include <map>

#include "base/assert.hpp"

namespace proofledger {
namespace {

/// A longer step between two blocks is an outage or a wrong clock.
constexpr int64_t step_max_ms = 60'000;
/// Outweighs the blocks of any chain.
constexpr uint64_t anchor_weight = uint64_t{1} << 60;

int64_t limit_timestamp(uint64_t timestamp_ms) {
  return static_cast<int64_t>(std::min(timestamp_ms, ledger_time_max_ms));
}

/// Consecutive runs without a jump, whose clocks are therefore all right or all wrong.
struct Period {
  std::span<const TimestampRun> runs;
  int64_t first_ms = 0;
  int64_t highest_ms = 0;
  uint64_t weight = 0;
  /// When the chain began, if this period's clock is right and there was no outage. Outages only raise it, so it does
  /// not decrease from one period with a right clock to the next.
  int64_t origin_ms = 0;
  bool is_trusted = false;
  /// The start of the next trusted period.
  int64_t limit_ms = 0;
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
    period.weight += end_height - runs[index].first_height;
  }
  int64_t elapsed_ms = 0;
  for (Period& period : periods) {
    period.origin_ms = period.first_ms - elapsed_ms;
    elapsed_ms += std::max<int64_t>(period.highest_ms - period.first_ms - step_max_ms, 0);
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

std::vector<Period> classify_periods(const TimestampRuns& timestamps, int64_t genesis_ms) {
  std::vector<Period> periods;
  // One machine stamped the genesis, so it counts only if the first block agrees with it.
  const bool has_genesis = genesis_ms - step_max_ms <= limit_timestamp(timestamps.runs.front().first_ms);
  if (has_genesis) {
    periods.push_back({.first_ms = genesis_ms - step_max_ms, .highest_ms = genesis_ms, .weight = 2 * anchor_weight});
  }
  append_periods(timestamps, periods);
  // The holders have checked the newest block against their clocks.
  periods.back().weight += anchor_weight;
  mark_trusted_periods(periods);
  int64_t limit_ms = ledger_time_max_ms;
  for (size_t count = periods.size(); count > 0; --count) {
    Period& period = periods[count - 1];
    period.limit_ms = limit_ms;
    if (period.is_trusted) limit_ms = period.first_ms;
  }
  return periods;
}

}  // namespace

void TimestampRuns::add_block(Height height, uint64_t timestamp_ms) {
  const uint64_t time_ms = std::min(timestamp_ms, ledger_time_max_ms);
  if (runs.empty() || time_ms < runs.back().last_ms || time_ms > runs.back().last_ms + step_max_ms) {
    runs.push_back({.first_height = height, .first_ms = time_ms});
  }
  runs.back().last_ms = time_ms;
  last_height = height;
}

LedgerTimes::LedgerTimes(const TimestampRuns& timestamps, uint64_t genesis_ms) {
  if (timestamps.runs.empty()) return;
  int64_t time_ms = 0;
  for (const Period& period : classify_periods(timestamps, limit_timestamp(genesis_ms))) {
    if (period.runs.empty()) {
      time_ms = std::min({period.highest_ms, period.limit_ms, limit_timestamp(timestamps.runs.front().first_ms)});
      continue;
    }
    // A wrong clock still measures durations, so its blocks keep their intervals. The newest period is never shifted,
    // because its offset would then apply to all future blocks.
    const bool is_shifted = !period.is_trusted && &period.runs.back() != &timestamps.runs.back() &&
                            (period.first_ms < time_ms || period.first_ms > period.limit_ms);
    const int64_t offset_ms = is_shifted ? time_ms - period.first_ms : 0;
    const int64_t maximum_ms = std::max(time_ms, period.limit_ms);
    for (const TimestampRun& run : period.runs) {
      corrections_.push_back({run.first_height, offset_ms, time_ms, maximum_ms});
      time_ms = std::clamp(limit_timestamp(run.last_ms) + offset_ms, time_ms, maximum_ms);
    }
  }
}

uint64_t LedgerTimes::get_time_ms(const BlockHeader& header) const {
  const auto next = std::ranges::upper_bound(corrections_, header.height, {}, &Correction::first_height);
  PROOFLEDGER_ASSERT(next != corrections_.begin(), "height {} precedes the dated blocks", header.height);
  const auto& [first_height, offset_ms, minimum_ms, maximum_ms] = *std::prev(next);
  return static_cast<uint64_t>(std::clamp(limit_timestamp(header.timestamp_ms) + offset_ms, minimum_ms, maximum_ms));
}

}  // namespace proofledger
