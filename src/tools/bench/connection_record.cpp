#include "bench/connection_record.hpp"

#include <boost/json/value_from.hpp>
#include <cstring>

#include "bench/report_json.hpp"
#include "ledger/effects.hpp"

namespace proofledger {
namespace {

uint64_t digest_outcome(AccountId account_id, const OutcomeRecord& record) {
  uint64_t digest = 0;
  std::memcpy(&digest, record.transaction_hash.bytes.data(), sizeof(digest));
  return digest + account_id;
}

}  // namespace

ConnectionRecord::ConnectionRecord(size_t connection_count, std::span<const AccountId> subscribed_accounts)
    : connection_count_(connection_count),
      subscribed_accounts_(subscribed_accounts.begin(), subscribed_accounts.end()) {}

void ConnectionRecord::record_connection_start() {
  const std::scoped_lock lock(mutex_);
  connection_start_time_ = Clock::now();
  connected_count_ = resumed_count_ = 0;
  connection_durations_.emplace_back();
}

void ConnectionRecord::record_connected(bool is_resumed) {
  const std::scoped_lock lock(mutex_);
  resumed_count_ += is_resumed ? 1 : 0;
  if (++connected_count_ != connection_count_) return;
  connection_durations_.back() = std::chrono::duration_cast<Duration>(Clock::now() - connection_start_time_);
  condition_.notify_all();
}

bool ConnectionRecord::wait_for_connections(Duration timeout) {
  std::unique_lock lock(mutex_);
  return condition_.wait_for(lock, timeout, [this] { return connected_count_ == connection_count_; });
}

void ConnectionRecord::record_event(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  ++event_counts_[name];
}

void ConnectionRecord::record_receipt(const SubmissionResult& result, Clock::time_point arrival_time) {
  if (subscribed_accounts_.empty()) return;
  const std::scoped_lock lock(mutex_);
  note_block(result.get_height(), arrival_time);
  visit_statement_accounts(result.get_record(), result.transaction, [&](AccountId account_id, BalanceChange) {
    const uint64_t digest = digest_outcome(account_id, result.get_record());
    if (subscribed_accounts_.contains(account_id) && unreceipted_outcomes_.erase(digest) == 0)
      unpushed_outcomes_.insert(digest);
  });
}

void ConnectionRecord::record_pushed_outcome(AccountId account_id, Height height, const OutcomeRecord& record,
                                             Clock::time_point arrival_time) {
  const std::scoped_lock lock(mutex_);
  push_delays_.add_sample(std::chrono::duration_cast<Duration>(arrival_time - note_block(height, arrival_time)));
  const uint64_t digest = digest_outcome(account_id, record);
  if (unpushed_outcomes_.erase(digest) == 0) unreceipted_outcomes_.insert(digest);
  if (unpushed_outcomes_.empty()) condition_.notify_all();
}

bool ConnectionRecord::wait_for_pushed_outcomes(Duration timeout) {
  std::unique_lock lock(mutex_);
  return condition_.wait_for(lock, timeout, [this] { return unpushed_outcomes_.empty(); });
}

boost::json::object ConnectionRecord::format_report() {
  const std::scoped_lock lock(mutex_);
  const auto format_duration = [](const std::optional<Duration>& duration) {
    return duration ? boost::json::value(convert_to_ms(*duration)) : nullptr;
  };
  boost::json::object report{{"count", connection_count_},
                             {"subscription_count", subscribed_accounts_.size()},
                             {"connect_ms", format_duration(connection_durations_.front())},
                             {"events", boost::json::value_from(event_counts_)},
                             {"pushed_outcomes", push_delays_.finite_count},
                             {"missing_outcomes", unpushed_outcomes_.size()},
                             {"push_delay_ms",
                              {{"p50", format_duration(push_delays_.get_quantile(0.5))},
                               {"p99", format_duration(push_delays_.get_quantile(0.99))},
                               {"max", format_duration(push_delays_.get_quantile(1))}}}};
  if (connection_durations_.size() > 1) {
    report["reconnect_ms"] = format_duration(connection_durations_.back());
    report["resumed_sessions"] = resumed_count_;
  }
  return report;
}

ConnectionRecord::Clock::time_point ConnectionRecord::note_block(Height height, Clock::time_point arrival_time) {
  Clock::time_point& time = block_times_.try_emplace(height, arrival_time).first->second;
  return time = std::min(time, arrival_time);
}

}  // namespace proofledger
