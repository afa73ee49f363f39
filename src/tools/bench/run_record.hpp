#pragma once

#include <map>
#include <string>

#include "bench/latency_histogram.hpp"

namespace proofledger {

inline constexpr Duration latency_window_length = 10s;
inline constexpr Duration timeline_interval = 100ms;

using CountsByName = std::map<std::string, uint64_t>;

/// The transfers of the light or of the heavy senders.
struct SenderClassRecord {
  /// By the second of the scheduled time.
  std::vector<LatencyHistogram> latencies;
  /// Transfers that were refused at least once before their result.
  uint64_t refused_count = 0;

  void merge_from(const SenderClassRecord& other);
};

/// The first receipt of a height above all earlier ones.
struct HeightAdvance {
  uint64_t height = 0;
  int64_t time_us = 0;
  /// Of all receipts from this one until the next advance.
  int64_t scheduled_time_min_us = 0;
};

/// The raw measurements of a run, or of one shard of it. Times are offsets from the start of the schedule.
struct RunRecord {
  /// By the second of the scheduled time.
  std::vector<LatencyHistogram> latencies;
  /// By the timeline_interval in which the transfer was first sent, or its receipt was verified.
  std::vector<uint64_t> sent_counts;
  std::vector<uint64_t> receipt_counts;
  /// See BenchReport::elapsed.
  int64_t elapsed_us = 0;
  /// The longest finality gap that ended in each second.
  std::vector<int64_t> finality_gaps_us;
  int64_t send_lag_max_us = 0;
  CountsByName outcome_counts;
  CountsByName event_counts;
  CountsByName refusal_counts;
  uint64_t resend_count = 0;
  uint64_t invalid_response_count = 0;
  /// Empty in a trace replay.
  SenderClassRecord light_senders;
  SenderClassRecord heavy_senders;
  std::vector<HeightAdvance> advances;
  /// When the run stopped waiting.
  int64_t end_time_us = 0;

  /// Appends `advance`, or adds it to the last one if its height is not above that one's.
  void add_advance(const HeightAdvance& advance);
  void add_finality_gap(size_t second, Duration gap);
  /// Adds another shard of the same schedule. Counts are summed, and each time becomes the larger of the two.
  void merge_from(const RunRecord& other);
};

/// The summary of a run. An empty latency is infinite.
struct BenchReport {
  /// The transfers that the schedule contains, including any that the run ended too early to send.
  uint64_t submitted_count = 0;
  uint64_t finalized_count = 0;
  /// Transfers without a verified receipt, and trace rows without their answer.
  uint64_t unresolved_count = 0;
  /// From the start of the schedule to its end or, if later, until no transfer was waiting or the run gave up.
  Duration elapsed{};
  double finalized_per_second = 0;
  std::optional<Duration> latency_p50;
  std::optional<Duration> latency_p99;
  std::optional<Duration> latency_p999;
  std::optional<Duration> latency_max;
  std::optional<Duration> worst_window_p99;
  /// The longest time for which a transfer was waiting and no receipt of a new height arrived.
  Duration finality_gap_max{};
  /// How far the generator fell behind its schedule. The latencies include it.
  Duration send_lag_max{};
  /// By outcome name.
  CountsByName outcome_counts;
  /// The results and trace actions that did not consume a nonce, by name.
  CountsByName event_counts;
  RunRecord record;
};

/// Adds the finality gaps of `record.advances` to those that `record` has from its shards.
BenchReport summarize_record(RunRecord record);

/// Returns the element at `index`, after growing `values` if it is too short.
template <typename Value>
Value& get_or_append(std::vector<Value>& values, size_t index) {
  if (index >= values.size()) values.resize(index + 1);
  return values[index];
}

}  // namespace proofledger
