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
    WorkerTracker::AssignmentId assignment;
    TimePoint expiry_time = TimePoint::max();
  };

  explicit LeaseTable(const ProvingContext& context)
      : context_(context),
        lessees_(context.holder.runtime.scheduler, producer_count_max),
        leased_counts_(producer_count_max) {}

  /// The indexes of `lease` must be valid. A probe gets no record.
  void add_lease(const BlockKey& block, const Lease& lease);
  /// Applies what a producer reports about its lease of the block at `height` from transaction `begin`, and ends that
  /// lease if it is a probe.
  void handle_announcement(uint32_t producer_index, Height height, uint32_t begin, const ProverReport& report);
  /// Removes the leases that are proven, and those of dropped blocks and of producers that are down or banned.
  void update();
  void handle_tick();
  /// Bounds what a former leader leaves behind. Drops the leases of unexecuted blocks, and those of a producer that has
  /// more than an honest leader grants. The others start anew, and expire after twice their timeout. No lessee stays
  /// late.
  void start_view();

  /// In order of their grant. Valid until the table changes.
  std::span<const Record> get_records(const BlockKey& block) const;
  bool has_lease(const BlockKey& block, const Lease& lease) const;
  bool has_leases_above(Height height) const { return !records_.empty() && records_.rbegin()->first.height > height; }
  /// Returns the weight of the outstanding leases for the provers of a producer.
  uint64_t get_leased_count(uint32_t producer_index) const { return leased_counts_[producer_index]; }
  WorkEstimate estimate_lease(const Lease& lease) const;
  const WorkerTracker& get_lessees() const { return lessees_; }

 private:
  uint32_t get_thread_count(uint32_t producer_index) const;
  bool retire_if_ended(const BlockKey& key, const Record& record);
  void retire_lease(const Record& record, bool is_delivered);

  const ProvingContext& context_;
  WorkerTracker lessees_;
  std::map<BlockKey, std::vector<Record>> records_;
  size_t record_count_ = 0;
  /// By owner: the latest probe, with its height.
  std::map<uint32_t, std::pair<Height, Lease>> probes_;
  std::vector<uint64_t> leased_counts_;
  /// When each producer last announced the result of a lease.
  std::array<TimePoint, producer_count_max> result_times_{};
};

}  // namespace proofledger
