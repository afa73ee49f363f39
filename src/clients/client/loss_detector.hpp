#pragma once

#include <algorithm>
#include <deque>

#include "base/time.hpp"
#include "chain/block_header.hpp"

namespace proofledger {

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
  void record_delivery(uint32_t failure_domain, TimePoint send_time);
  void handle_tick(TimePoint now);
  /// Returns that send time, as of so long ago that every producer's receipts for the same block have arrived.
  TimePoint get_send_time() const { return settled_.newest_send_time; }
  /// Returns the same for the second-newest failure domain, which no single favoured lane can advance.
  TimePoint get_confirmed_send_time() const { return settled_.confirmed_send_time; }

 private:
  struct Sample {
    TimePoint time;
    TimePoint newest_send_time;
    TimePoint confirmed_send_time;
  };

  Sample current_;
  /// Of current_.newest_send_time.
  uint32_t newest_domain_ = 0;
  std::deque<Sample> samples_;
  Sample settled_;
};

}  // namespace proofledger
