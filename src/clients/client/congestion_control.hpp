#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.hpp"

namespace proofledger {

/// Limits the rate of submissions to one producer. The limit falls towards the rate of its receipts after a refusal,
/// and rises only after a round trip without one. See journal/decisions/clients/client-retries.md.
class CongestionControl {
 public:
  bool can_send(TimePoint now) const { return now >= resume_time_ && tick_sent_count_ < tick_limit_; }
  void record_submission() { ++tick_sent_count_; }
  void record_receipt() { ++tick_receipt_count_; }

  /// Sends nothing for `delay`, and at a lower rate afterwards.
  void record_refusal(TimePoint now, Duration delay) {
    // The refusals of requests that were already in flight belong to the same congestion event.
    if (now >= resume_time_) {
      const auto receipts_per_tick = static_cast<size_t>(receipts_per_tick_);
      tick_limit_ = std::max(std::clamp(receipts_per_tick, tick_limit_ / 8, tick_limit_ * 3 / 4), tick_limit_min);
    }
    resume_time_ = std::max(resume_time_, now + delay);
    is_congested_ = true;
  }

  /// A producer that is back after a disconnection must not get the backlog of the outage at once.
  void record_disconnection() { tick_limit_ = tick_limit_min; }

  /// `poll_answer_count` counts the producer's answers to status polls. They queue behind the submissions, so a
  /// producer that is too busy to refuse does not raise the limit.
  void handle_tick(TimePoint now, size_t poll_answer_count) {
    receipts_per_tick_ += (static_cast<double>(tick_receipt_count_) - receipts_per_tick_) / averaged_tick_count;
    tick_receipt_count_ = 0;
    tick_sent_count_ = 0;
    if (poll_answer_count == poll_answer_count_) return;
    poll_answer_count_ = poll_answer_count;
    if (!is_congested_) tick_limit_ = std::min(tick_limit_ * 3 / 2, tick_limit_max);
    is_congested_ = now < resume_time_;
  }

 private:
  /// At 100 ticks a second: from 3,200 to 819,200 transactions a second.
  static constexpr size_t tick_limit_min = 32;
  static constexpr size_t tick_limit_max = 8192;
  static constexpr double averaged_tick_count = 100;

  size_t tick_limit_ = tick_limit_max;
  size_t tick_sent_count_ = 0;
  size_t tick_receipt_count_ = 0;
  /// An exponential moving average.
  double receipts_per_tick_ = 0;
  size_t poll_answer_count_ = 0;
  /// True if the producer refused something, or was paused, since its last poll answer.
  bool is_congested_ = false;
  TimePoint resume_time_;
};

}  // namespace proofledger
