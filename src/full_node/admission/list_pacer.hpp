#pragma once

#include "runtime/runtime.hpp"

namespace proofledger {

/// Lets the signatures of a busy producer accumulate, because a list of 8 costs over twice as much for each as a list
/// of 100. Below 16,000 a second, nothing waits. See journal/decisions/ordering/admission-cpu.md.
template <typename Queue>
class ListPacer {
 public:
  ListPacer(Scheduler& scheduler, Queue& queue) : scheduler_(scheduler), queue_(queue) {}

  /// Pauses the queue for one interval once the last interval has had enough signatures.
  void record_signatures(size_t signature_count) {
    if (is_paused_) return;
    if (const TimePoint now = scheduler_.get_time(); now >= interval_end_time_) {
      interval_end_time_ = now + interval;
      signature_count_ = 0;
    }
    signature_count_ += signature_count;
    if (signature_count_ < busy_signature_count_min) return;
    is_paused_ = true;
    queue_.pause_batches();
    scheduler_.schedule(interval, [this] {
      is_paused_ = false;
      queue_.resume_batches();
    });
  }

 private:
  static constexpr Duration interval = 3ms;
  static constexpr size_t busy_signature_count_min = 48;

  Scheduler& scheduler_;
  Queue& queue_;
  TimePoint interval_end_time_ = TimePoint::min();
  size_t signature_count_ = 0;
  bool is_paused_ = false;
};

}  // namespace proofledger
