#include "bench/run_recorder.hpp"

#include <algorithm>

namespace proofledger {

void RunRecorder::record_scheduled(Duration scheduled_time, uint64_t count, std::optional<bool> is_sender_heavy) {
  get_or_append(record_.latencies, scheduled_time / 1s).infinite_count += count;
  if (is_sender_heavy)
    get_or_append(get_class(*is_sender_heavy).latencies, scheduled_time / 1s).infinite_count += count;
}

void RunRecorder::record_sent(Duration scheduled_time, Duration time, uint64_t count) {
  record_.send_lag_max_us = std::max(record_.send_lag_max_us, (time - scheduled_time).count());
  get_or_append(record_.sent_counts, time / timeline_interval) += count;
  progress_.sent_count += count;
}

void RunRecorder::record_receipt(Duration scheduled_time, Duration time, const SubmissionResult& result,
                                 std::optional<bool> is_sender_heavy) {
  const auto add_sample = [&](std::vector<LatencyHistogram>& histograms) {
    LatencyHistogram& latencies = get_or_append(histograms, scheduled_time / 1s);
    --latencies.infinite_count;
    latencies.add_sample(time - scheduled_time);
  };
  add_sample(record_.latencies);
  if (is_sender_heavy) add_sample(get_class(*is_sender_heavy).latencies);
  ++get_or_append(record_.receipt_counts, time / timeline_interval);
  progress_.recent_latencies.add_sample(time - scheduled_time);
  ++progress_.finalized_count;
  ++outcome_counts_[result.get_record().outcome];
  record_.elapsed_us = std::max(record_.elapsed_us, time.count());

  if (advances_.empty() || result.get_height() > advances_.back().height) {
    advances_.push_back({result.get_height(), time, scheduled_time});
  }
  advances_.back().scheduled_time_min = std::min(advances_.back().scheduled_time_min, scheduled_time);
}

// A gap begins with the oldest transfer that was waiting at its end, whose receipt may come much later, or never.
void RunRecorder::add_finality_gaps(RunRecord& record, std::optional<Duration> unresolved_time,
                                    Duration end_time) const {
  Duration gap_end = end_time;
  Duration wait_start = unresolved_time.value_or(end_time);
  for (size_t count = advances_.size(); count > 0; --count) {
    const HeightAdvance& advance = advances_[count - 1];
    record.add_finality_gap(gap_end / 1s, gap_end - std::max(advance.time, wait_start));
    gap_end = advance.time;
    wait_start = std::min(wait_start, advance.scheduled_time_min);
  }
  record.add_finality_gap(gap_end / 1s, gap_end - wait_start);
}

BenchProgress RunRecorder::take_progress(Duration time) {
  progress_.elapsed = time;
  BenchProgress progress = progress_;
  progress_.recent_latencies = {};
  return progress;
}

BenchReport RunRecorder::make_report(Duration schedule_length, Duration end_time) const {
  RunRecord record = record_;
  const auto unresolved = std::ranges::find_if(record.latencies, &LatencyHistogram::infinite_count);
  std::optional<Duration> unresolved_time;
  if (unresolved != record.latencies.end()) unresolved_time = (unresolved - record.latencies.begin()) * 1s;
  record.elapsed_us = std::max({record.elapsed_us, schedule_length.count(), unresolved_time ? end_time.count() : 0});
  add_finality_gaps(record, unresolved_time, end_time);
  for (const auto& [outcome, count] : outcome_counts_) record.outcome_counts[get_outcome_name(outcome)] = count;
  return summarize_record(std::move(record));
}

}  // namespace proofledger
