#pragma once

#include <map>
#include <string>

#include "bench/run_record.hpp"
#include "client/submission.hpp"

namespace proofledger {

struct BenchProgress {
  Duration elapsed{};
  uint64_t sent_count = 0;
  uint64_t finalized_count = 0;
  /// Of the receipts since the previous progress report.
  LatencyHistogram recent_latencies;
};

/// Turns the events of a run into its report. All times are offsets from the start of the schedule.
class RunRecorder {
 public:
  /// Every scheduled transfer counts as infinite until record_receipt() is called with a time in the same second.
  void record_scheduled(Duration scheduled_time, uint64_t count, std::optional<bool> is_sender_heavy = {});
  void record_sent(Duration scheduled_time, Duration time, uint64_t count);
  /// `result` has a proof.
  void record_receipt(Duration scheduled_time, Duration time, const SubmissionResult& result,
                      std::optional<bool> is_sender_heavy = {});
  void record_refused(bool is_sender_heavy) { ++get_class(is_sender_heavy).refused_count; }
  void record_event(const std::string& name) { ++record_.event_counts[name]; }

  BenchProgress take_progress(Duration time);
  /// `end_time` is when the run stopped waiting.
  BenchReport make_report(Duration schedule_length, Duration end_time) const;

 private:
  SenderClassRecord& get_class(bool is_heavy) { return is_heavy ? record_.heavy_senders : record_.light_senders; }

  RunRecord record_;
  BenchProgress progress_;
  std::map<Outcome, uint64_t> outcome_counts_;
};

}  // namespace proofledger
