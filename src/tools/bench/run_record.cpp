#include "bench/run_record.hpp"

#include <algorithm>

namespace proofledger {
namespace {

void add_counts(std::vector<uint64_t>& totals, const std::vector<uint64_t>& counts) {
  for (size_t index = 0; index < counts.size(); ++index) get_or_append(totals, index) += counts[index];
}

void add_counts(CountsByName& totals, const CountsByName& counts) {
  for (const auto& [name, count] : counts) totals[name] += count;
}

void add_latencies(std::vector<LatencyHistogram>& totals, const std::vector<LatencyHistogram>& latencies) {
  for (size_t second = 0; second < latencies.size(); ++second)
    get_or_append(totals, second).merge_from(latencies[second]);
}

std::optional<Duration> find_worst_window_p99(const std::vector<LatencyHistogram>& latencies) {
  std::vector<LatencyHistogram> windows;
  for (size_t second = 0; second < latencies.size(); ++second) {
    get_or_append(windows, second * 1s / latency_window_length).merge_from(latencies[second]);
  }
  Duration worst_p99{};
  for (const LatencyHistogram& window : windows) {
    const std::optional<Duration> p99 = window.get_quantile(0.99);
    if (!p99) return std::nullopt;
    worst_p99 = std::max(worst_p99, *p99);
  }
  return worst_p99;
}

// A gap begins with the oldest transfer that was waiting at its end, whose receipt may come much later, or never.
void add_finality_gaps(RunRecord& record) {
  Duration gap_end(record.end_time_us);
  Duration wait_start = gap_end;
  const auto unresolved = std::ranges::find_if(record.latencies, &LatencyHistogram::infinite_count);
  if (unresolved != record.latencies.end()) wait_start = (unresolved - record.latencies.begin()) * 1s;
  for (size_t count = record.advances.size(); count > 0; --count) {
    const HeightAdvance& advance = record.advances[count - 1];
    record.add_finality_gap(gap_end / 1s, gap_end - std::max(Duration(advance.time_us), wait_start));
    gap_end = Duration(advance.time_us);
    wait_start = std::min(wait_start, Duration(advance.scheduled_time_min_us));
  }
  record.add_finality_gap(gap_end / 1s, gap_end - wait_start);
}

}  // namespace

void SenderClassRecord::merge_from(const SenderClassRecord& other) {
  add_latencies(latencies, other.latencies);
  refused_count += other.refused_count;
}

void RunRecord::add_advance(const HeightAdvance& advance) {
  if (advances.empty() || advance.height > advances.back().height) advances.push_back(advance);
  int64_t& time_min_us = advances.back().scheduled_time_min_us;
  time_min_us = std::min(time_min_us, advance.scheduled_time_min_us);
}

void RunRecord::add_finality_gap(size_t second, Duration gap) {
  int64_t& gap_us = get_or_append(finality_gaps_us, second);
  gap_us = std::max(gap_us, gap.count());
}

void RunRecord::merge_from(const RunRecord& other) {
  add_latencies(latencies, other.latencies);
  light_senders.merge_from(other.light_senders);
  heavy_senders.merge_from(other.heavy_senders);
  add_counts(sent_counts, other.sent_counts);
  add_counts(receipt_counts, other.receipt_counts);
  elapsed_us = std::max(elapsed_us, other.elapsed_us);
  for (size_t second = 0; second < other.finality_gaps_us.size(); ++second)
    add_finality_gap(second, Duration(other.finality_gaps_us[second]));
  send_lag_max_us = std::max(send_lag_max_us, other.send_lag_max_us);
  add_counts(outcome_counts, other.outcome_counts);
  add_counts(event_counts, other.event_counts);
  add_counts(refusal_counts, other.refusal_counts);
  resend_count += other.resend_count;
  invalid_response_count += other.invalid_response_count;
  end_time_us = std::max(end_time_us, other.end_time_us);
  std::vector<HeightAdvance> all_advances = other.advances;
  all_advances.insert(all_advances.end(), advances.begin(), advances.end());
  std::ranges::stable_sort(all_advances, {}, &HeightAdvance::time_us);
  advances.clear();
  for (const HeightAdvance& advance : all_advances) add_advance(advance);
}

BenchReport summarize_record(RunRecord record) {
  add_finality_gaps(record);
  LatencyHistogram total;
  for (const LatencyHistogram& histogram : record.latencies) total.merge_from(histogram);
  const Duration elapsed(record.elapsed_us);
  const double elapsed_seconds = std::chrono::duration<double>(elapsed).count();
  return {.submitted_count = total.finite_count + total.infinite_count,
          .finalized_count = total.finite_count,
          .unresolved_count = total.infinite_count,
          .elapsed = elapsed,
          .finalized_per_second = elapsed > 0s ? static_cast<double>(total.finite_count) / elapsed_seconds : 0,
          .latency_p50 = total.get_quantile(0.5),
          .latency_p99 = total.get_quantile(0.99),
          .latency_p999 = total.get_quantile(0.999),
          .latency_max = total.get_quantile(1),
          .worst_window_p99 = find_worst_window_p99(record.latencies),
          .finality_gap_max = Duration(record.finality_gaps_us.empty() ? 0 : std::ranges::max(record.finality_gaps_us)),
          .send_lag_max = Duration(record.send_lag_max_us),
          .outcome_counts = record.outcome_counts,
          .event_counts = record.event_counts,
          .record = std::move(record)};
}

}  // namespace proofledger
