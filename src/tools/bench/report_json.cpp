#include "bench/report_json.hpp"

#include <boost/describe/class.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

namespace proofledger {

BOOST_DESCRIBE_STRUCT(LatencyHistogram, (),
                      (first_bucket_index, bucket_counts, finite_count, infinite_count, finite_max_us))
BOOST_DESCRIBE_STRUCT(SenderClassRecord, (), (latencies, refused_count))
BOOST_DESCRIBE_STRUCT(HeightAdvance, (), (height, time_us, scheduled_time_min_us))
BOOST_DESCRIBE_STRUCT(RunRecord, (),
                      (latencies, sent_counts, receipt_counts, elapsed_us, finality_gaps_us, send_lag_max_us,
                       outcome_counts, event_counts, refusal_counts, resend_count, invalid_response_count,
                       light_senders, heavy_senders, advances, end_time_us))

namespace {

namespace json = boost::json;

json::value format_latency(const std::optional<Duration>& latency) {
  return latency ? json::value(convert_to_ms(*latency)) : json::value();
}

json::array format_quantiles(const std::vector<LatencyHistogram>& histograms, double fraction) {
  json::array quantiles;
  for (const LatencyHistogram& histogram : histograms) {
    quantiles.push_back(format_latency(histogram.get_quantile(fraction)));
  }
  return quantiles;
}

json::object format_latencies(const BenchReport& report) {
  return {{"p50", format_latency(report.latency_p50)},
          {"p99", format_latency(report.latency_p99)},
          {"p999", format_latency(report.latency_p999)},
          {"max", format_latency(report.latency_max)},
          {"worst_window_p99", format_latency(report.worst_window_p99)}};
}

json::value format_sender_class(const SenderClassRecord& senders) {
  if (senders.latencies.empty()) return nullptr;
  const BenchReport report = summarize_record({.latencies = senders.latencies});
  return {{"submitted", report.submitted_count},
          {"refused", senders.refused_count},
          {"latency_ms", format_latencies(report)}};
}

}  // namespace

double convert_to_ms(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

json::object format_summary(const BenchReport& report) {
  return {{"submitted", report.submitted_count},
          {"finalized", report.finalized_count},
          {"unresolved", report.unresolved_count},
          {"finalized_per_second", report.finalized_per_second},
          {"elapsed_ms", convert_to_ms(report.elapsed)},
          {"latency_ms", format_latencies(report)},
          {"light_senders", format_sender_class(report.record.light_senders)},
          {"heavy_senders", format_sender_class(report.record.heavy_senders)},
          {"finality_gap_ms_max", convert_to_ms(report.finality_gap_max)},
          {"send_lag_ms_max", convert_to_ms(report.send_lag_max)},
          {"outcomes", json::value_from(report.outcome_counts)},
          {"events", json::value_from(report.event_counts)},
          {"refusals", json::value_from(report.record.refusal_counts)},
          {"resends", report.record.resend_count},
          {"invalid_responses", report.record.invalid_response_count}};
}

json::object format_details(const RunRecord& record) {
  json::array gaps_ms;
  for (const int64_t gap_us : record.finality_gaps_us) gaps_ms.emplace_back(convert_to_ms(Duration(gap_us)));
  return {{"timeline",
           {{"interval_ms", timeline_interval / 1ms},
            {"sent", json::value_from(record.sent_counts)},
            {"receipts", json::value_from(record.receipt_counts)},
            {"p50_ms_by_second", format_quantiles(record.latencies, 0.5)},
            {"p99_ms_by_second", format_quantiles(record.latencies, 0.99)},
            {"max_ms_by_second", format_quantiles(record.latencies, 1)},
            {"finality_gap_ms_by_second", gaps_ms},
            {"light_p99_ms_by_second", format_quantiles(record.light_senders.latencies, 0.99)}}},
          {"record", json::value_from(record)}};
}

Result<RunRecord> read_report_record(const json::value& report) try {
  json::object fields = report.at("record").as_object();
  // Reports of version 0.2.0 lack these fields.
  fields.emplace("advances", json::array());
  fields.emplace("end_time_us", 0);
  auto record = json::value_to<RunRecord>(json::value(std::move(fields)));
  const auto is_in_run = [&](int64_t time_us) {
    return time_us >= 0 && Duration(time_us) <= std::ssize(record.finality_gaps_us) * 1s;
  };
  if (!is_in_run(record.end_time_us) || !std::ranges::all_of(record.advances, is_in_run, &HeightAdvance::time_us) ||
      !std::ranges::all_of(record.advances, is_in_run, &HeightAdvance::scheduled_time_min_us)) {
    return make_error("report_invalid", "record.advances or record.end_time_us has a time outside the run");
  }
  for (const auto* latencies : {&record.latencies, &record.light_senders.latencies, &record.heavy_senders.latencies}) {
    if (!std::ranges::all_of(*latencies, &LatencyHistogram::is_valid)) {
      return make_error("report_invalid", "record.latencies has an inconsistent histogram");
    }
  }
  return record;
} catch (const std::exception& error) {
  return make_error("report_invalid", "the member record is missing or malformed: {}", error.what());
}

}  // namespace proofledger
