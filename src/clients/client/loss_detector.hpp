#pragma once

#include <algorithm>
#include <deque>

#include "base/time.hpp"
#include "chain/block_header.hpp"

namespace proofledger {

/// Transactions that reach different healthy producers together are executed within this time of each other.
inline constexpr Duration lane_skew_max = 400ms;

/// Distinguishes a lost transaction from slow finality. An accepted transaction is executed within a few blocks. So
/// once blocks that were executed well after it was sent are final, and it has no receipt, it is in none of them. While
/// ordering or finality stalls, nothing counts as lost. See journal/decisions/clients/client-retries.md.
class LossDetector {
 public:
  /// A transaction is lost when this many later samples, each with a new executed height, are final.
  static constexpr size_t sample_count_min = 4;

  void add_sample(TimePoint time, Height executed_height, Height finalized_height);
  /// Transactions sent before this time should have a receipt by now.
  TimePoint get_cutoff_time() const { return cutoff_time_; }

 private:
  struct Sample {
    TimePoint time;
    Height executed_height = 0;
  };

  /// Strictly ascending by height.
  std::deque<Sample> samples_;
  TimePoint cutoff_time_{};
};

/// Tracks the send time of the newest attempt that is known to have become final. A producer that has not delivered
/// a much older attempt is late. This needs no further blocks, so it decides a second before LossDetector.
class DeliveryFrontier {
 public:
  void record_delivery(TimePoint send_time) { newest_send_time_ = std::max(newest_send_time_, send_time); }
  void handle_tick(TimePoint now);
  /// Transactions sent before this time should have a receipt by now.
  TimePoint get_cutoff_time() const { return cutoff_time_; }

 private:
  struct Sample {
    TimePoint time;
    TimePoint newest_send_time;
  };

  TimePoint newest_send_time_{};
  std::deque<Sample> samples_;
  TimePoint cutoff_time_{};
};

}  // namespace proofledger
