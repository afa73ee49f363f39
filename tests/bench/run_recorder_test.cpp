#include "bench/run_recorder.hpp"

#include <gtest/gtest.h>

#include "bench/report_json.hpp"

namespace proofledger {
namespace {

SubmissionResult make_result(Height height) {
  return {.proof = std::make_shared<OutcomeProof>(
              OutcomeProof{.records = {OutcomeRecord{}}, .finality = {.headers = {BlockHeader{.height = height}}}})};
}

/// Schedules 100 transfers a second for 30 s. `get_receipt_time` returns nothing for one that never finishes.
BenchReport record_run(const std::function<std::optional<Duration>(Duration)>& get_receipt_time) {
  RunRecorder recorder;
  for (Duration scheduled_time{}; scheduled_time < 30s; scheduled_time += 10ms) {
    recorder.record_scheduled(scheduled_time, 1);
    if (const auto time = get_receipt_time(scheduled_time)) {
      recorder.record_receipt(scheduled_time, *time, make_result(*time / 10ms));
    }
  }
  return recorder.make_report(30s, 90s);
}

TEST(RunRecorder, DividesByTheTimeThatTheReceiptsTook) {
  const BenchReport report = record_run([](Duration time) { return 2 * time + 20ms; });
  EXPECT_EQ(report.elapsed, 60s);
  EXPECT_DOUBLE_EQ(report.finalized_per_second, 50);
  EXPECT_EQ(report.outcome_counts.at("applied"), 3000);
}

TEST(RunRecorder, ShowsAShortStallInTheWorstWindowAndTheGap) {
  const BenchReport report =
      record_run([](Duration time) { return (time >= 15s && time < 15200ms ? 15200ms : time) + 500us; });
  EXPECT_EQ(report.latency_p99, 500us);
  EXPECT_GT(report.worst_window_p99, 100ms);
  EXPECT_EQ(report.latency_max, 200500us);
  EXPECT_EQ(report.finality_gap_max, 200500us);
}

TEST(RunRecorder, CountsAnUnfinishedTransferAsInfinite) {
  const BenchReport report =
      record_run([](Duration time) { return time >= 29800ms ? std::nullopt : std::optional(time + 10ms); });
  EXPECT_EQ(report.submitted_count, 3000);
  EXPECT_EQ(report.unresolved_count, 20);
  EXPECT_EQ(report.latency_p99, 10ms);
  EXPECT_EQ(report.latency_p999, std::nullopt);
  EXPECT_EQ(report.latency_max, std::nullopt);
  EXPECT_EQ(report.worst_window_p99, std::nullopt);
  EXPECT_EQ(report.finality_gap_max, 90s - 29800ms);
  EXPECT_EQ(report.elapsed, 90s);
}

TEST(RunRecorder, ShowsAHaltThatEndsWithTheReceiptOfARecentTransfer) {
  for (const bool is_old_transfer_resolved : {true, false}) {
    RunRecorder recorder;
    for (const Duration scheduled_time : {0s, 1s, 37s}) recorder.record_scheduled(scheduled_time, 1);
    recorder.record_receipt(0s, 1100ms, make_result(1));
    recorder.record_receipt(37s, 37100ms, make_result(2));
    if (is_old_transfer_resolved) recorder.record_receipt(1s, 38s, make_result(3));
    EXPECT_EQ(recorder.make_report(38s, 39s).finality_gap_max, 36s);
  }
}

TEST(RunRecorder, CountsNoGapWhileNoTransferWaits) {
  RunRecorder recorder;
  for (const Duration scheduled_time : {5s, 20s}) recorder.record_scheduled(scheduled_time, 1);
  recorder.record_receipt(5s, 5300ms, make_result(1));
  recorder.record_receipt(20s, 20200ms, make_result(2));
  EXPECT_EQ(recorder.make_report(30s, 30s).finality_gap_max, 300ms);
}

TEST(RunRecord, MergesShardsFromJsonIntoTheRecordOfTheWholeRun) {
  RunRecorder whole;
  std::array<RunRecorder, 3> shards;
  for (int64_t index = 0; index < 3000; ++index) {
    for (RunRecorder* recorder : {&whole, &shards.at(index % shards.size())}) {
      recorder->record_scheduled(index * 10ms, 1);
      recorder->record_sent(index * 10ms, index * 10ms + 1ms, 1);
      if (index != 77) recorder->record_receipt(index * 10ms, index * 10ms + index * 7919 % 900 * 1ms, make_result(0));
    }
  }
  RunRecord merged;
  for (const RunRecorder& shard : shards) {
    merged.merge_from(read_report_record(format_details(shard.make_report(30s, 40s).record)).value());
  }
  RunRecord expected = whole.make_report(30s, 40s).record;
  // Each second has the longest gap of any shard, and shard 1 waits longest for its first receipt.
  expected.add_finality_gap(0, 719ms);
  EXPECT_EQ(format_details(summarize_record(merged).record), format_details(expected));
}

TEST(RunRecord, ReadsAReportWithoutAdvances) {
  const BenchReport report = record_run([](Duration time) { return time + 20ms; });
  boost::json::object details = format_details(report.record);
  for (const char* name : {"advances", "end_time_us"}) ASSERT_EQ(details.at("record").as_object().erase(name), 1);
  EXPECT_EQ(summarize_record(read_report_record(details).value()).finality_gap_max, report.finality_gap_max);
}

TEST(RunRecord, RefusesAnAdvanceOutsideTheRun) {
  for (const int64_t time_us : {int64_t{-1}, INT64_MAX}) {
    const RunRecord record{.advances = {{.time_us = time_us}}};
    EXPECT_EQ(read_report_record(format_details(record)).error().code, ErrorCode("report_invalid"));
  }
}

TEST(RunRecord, RefusesAnInconsistentHistogram) {
  const RunRecord record{.latencies = {{.bucket_counts = {1}, .finite_count = 2}}};
  EXPECT_EQ(read_report_record(format_details(record)).error().code, ErrorCode("report_invalid"));
}

}  // namespace
}  // namespace proofledger
