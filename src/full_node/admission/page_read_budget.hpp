#pragma once

#include "admission/sender_usage.hpp"

namespace proofledger {

/// Limits the admitted transactions that need a page of ids from the disk, so that all of this holder's page reads stay
/// within a rate. Near that rate, the clients and the senders that have recently needed the most pages are refused
/// first.
class PageReadBudget {
 public:
  /// Clients choose the senders, so `hash_seed` must be secret.
  PageReadBudget(uint32_t reads_per_second, uint64_t hash_seed)
      : read_duration_(std::chrono::nanoseconds(1s) / reads_per_second), sender_usage_(hash_seed) {}

  /// `read_count` is IdPageDirectory::get_read_count(). Returns false if the client may not cause one more read now.
  bool try_reserve_read(uint64_t client_key, uint64_t sender_key, uint64_t read_count, TimePoint now);

 private:
  using PreciseTime = std::chrono::time_point<TimePoint::clock, std::chrono::nanoseconds>;

  std::chrono::nanoseconds read_duration_;
  /// When a disk with exactly the rate would have served the reads so far.
  PreciseTime idle_time_ = PreciseTime::min();
  /// The argument and the time of the last call.
  uint64_t read_count_ = 0;
  PreciseTime call_time_ = PreciseTime::min();
  /// The reads that are charged, but not yet in read_count_.
  uint64_t reserved_count_ = 0;
  /// Clients do not choose these keys, so the seed need not be secret.
  SenderUsage client_usage_{0};
  SenderUsage sender_usage_;
};

}  // namespace proofledger
