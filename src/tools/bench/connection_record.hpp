#pragma once

#include <boost/json/object.hpp>
#include <condition_variable>
#include <map>
#include <mutex>
#include <unordered_map>
#include <unordered_set>

#include "bench/latency_histogram.hpp"
#include "client/submission.hpp"

namespace proofledger {

/// Measures the connections and subscriptions of a run, and compares the pushed outcomes with the receipts.
/// Thread-safe.
class ConnectionRecord {
 public:
  using Clock = std::chrono::steady_clock;

  ConnectionRecord(size_t connection_count, std::span<const AccountId> subscribed_accounts);

  /// Starts the time in which all connections open, for the first time or again.
  void record_connection_start();
  /// Call it once for each connection after each start.
  void record_connected(bool is_resumed);
  /// Returns false if some connections are still not open after `timeout`.
  bool wait_for_connections(Duration timeout);
  /// Counts a refusal, a lost connection or an invalid response.
  void record_event(const std::string& name);

  void record_receipt(const SubmissionResult& result, Clock::time_point arrival_time);
  /// The receipt of `record` has been verified.
  void record_pushed_outcome(AccountId account_id, Height height, const OutcomeRecord& record,
                             Clock::time_point arrival_time);
  /// Returns false if the outcome of a receipt has not reached a subscriber of its accounts after `timeout`.
  bool wait_for_pushed_outcomes(Duration timeout);

  boost::json::object format_report();

 private:
  /// Returns the earliest arrival of anything of the block.
  Clock::time_point note_block(Height height, Clock::time_point arrival_time);

  const size_t connection_count_;
  const std::unordered_set<AccountId> subscribed_accounts_;
  std::mutex mutex_;
  std::condition_variable condition_;
  Clock::time_point connection_start_time_;
  size_t connected_count_ = 0;
  size_t resumed_count_ = 0;
  /// One for each start. It is empty until all connections have opened.
  std::vector<std::optional<Duration>> connection_durations_;
  std::map<std::string, uint64_t> event_counts_;
  std::map<Height, Clock::time_point> block_times_;
  /// These have a digest of each account and transaction that only one of the two sources has reported so far.
  std::unordered_set<uint64_t> unpushed_outcomes_;
  std::unordered_set<uint64_t> unreceipted_outcomes_;
  LatencyHistogram push_delays_;
};

}  // namespace proofledger
