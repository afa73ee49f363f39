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
  record_.add_advance({result.get_height(), time.count(), scheduled_time.count()});
}

BenchProgress RunRecorder::take_progress(Duration time) {
  progress_.elapsed = time;
  BenchProgress progress = progress_;
  progress_.recent_latencies = {};
  return progress;
}

BenchReport RunRecorder::make_report(Duration schedule_length, Duration end_time) const {
  RunRecord record = record_;
  const bool has_unresolved = std::ranges::any_of(record.latencies, &LatencyHistogram::infinite_count);
  record.elapsed_us = std::max({record.elapsed_us, schedule_length.count(), has_unresolved ? end_time.count() : 0});
  record.end_time_us = end_time.count();
  for (const auto& [outcome, count] : outcome_counts_) record.outcome_counts[get_outcome_name(outcome)] = count;
  return summarize_record(std::move(record));
}

}  // namespace proofledger
