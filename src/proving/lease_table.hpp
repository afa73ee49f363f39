#pragma once

#include "proving/proving_context.hpp"

namespace proofledger {

/// The outstanding leases of all producers, and each producer's record of meeting deadlines. Every producer keeps the
/// table, so a new leader waits for the work in progress instead of repeating it.
class LeaseTable {
 public:
  struct Record {
    Lease lease;
    TimePoint grant_time;
    /// A generous estimate, from which the timeout follows.
    Duration expected_duration{};
    /// The time in the provers' queues and on their threads, without the lessee's delay.
    Duration proving_duration{};
    TimePoint expiry_time = TimePoint::max();
  };

  explicit LeaseTable(const ProvingContext& context) : context_(context), producers_(producer_count_max) {}

  /// lease.producer_index must be valid.
  void add_lease(const BlockKey& block, const Lease& lease);
  /// Removes the leases that are proven, and those of dropped blocks and of producers that are down or banned.
  void update();
  /// Bounds what a former leader leaves behind. Drops the leases of unexecuted blocks, and those of a producer that has
  /// more than an honest leader grants. The others expire after twice their timeout.
  void start_view();

  /// In order of their grant. Valid until the table changes.
  std::span<const Record> get_records(const BlockKey& block) const;
  bool has_leases_above(Height height) const { return !records_.empty() && records_.rbegin()->first.height > height; }
  bool is_overdue(const Record& record) const;
  Duration get_timeout(Duration expected_duration) const { return timeouts_.get_timeout(expected_duration); }

  /// Returns the number of transactions in the outstanding leases of a producer.
  uint64_t get_leased_count(uint32_t producer_index) const { return producers_[producer_index].leased_count; }
  /// Returns how long a new lease would wait for a producer's prover threads. A lease that is being merged or whose
  /// proof is in transit occupies none, but one that takes longer than expected counts in full.
  Duration estimate_queue_time(uint32_t producer_index) const;
  /// Returns what a producer's recent leases took beyond their `proving_duration`.
  Duration estimate_delay(uint32_t producer_index) const { return producers_[producer_index].delay.get_bound(); }
  TimePoint get_last_grant_time(uint32_t producer_index) const { return producers_[producer_index].last_grant_time; }
  /// Returns true while a producer that missed a deadline should get no ordinary lease.
  bool is_suspended(uint32_t producer_index) const;
  /// The suspension doubles with each one since the producer last met a deadline.
  void suspend_producer(uint32_t producer_index);

 private:
  struct Producer {
    uint64_t leased_count = 0;
    /// The part of `leased_count` that was late, even for this producer's delay, at the last update.
    uint64_t late_count = 0;
    /// When the segments of all its leases are expected to be proven.
    TimePoint busy_until;
    DelayEstimator delay;
    TimePoint last_grant_time;
    uint32_t suspension_count = 0;
    TimePoint suspended_until;
  };

  uint32_t get_thread_count(uint32_t producer_index) const;
  bool retire_if_ended(const BlockKey& key, const Record& record);

  const ProvingContext& context_;
  TimeoutEstimator timeouts_;
  std::map<BlockKey, std::vector<Record>> records_;
  size_t record_count_ = 0;
  std::vector<Producer> producers_;
};

}  // namespace proofledger
