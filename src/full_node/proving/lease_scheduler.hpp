#pragma once

#include "proving/block_merger.hpp"
#include "proving/commit_delay_meter.hpp"
#include "proving/lease_table.hpp"

namespace proofledger {

/// The leader's part in proving: it leases the unproven ranges, oldest first, in shares that are expected to finish
/// together, repeats overdue leases elsewhere, and has the finished ranges of each block merged.
class LeaseScheduler {
 public:
  /// `apply_grant` must enter the grant's leases for this producer in its worker; the table has them already.
  LeaseScheduler(const ProvingContext& context, LeaseTable& table, BlockMerger& merger, View view,
                 std::function<void(const LeaseGrant&)> apply_grant)
      : context_(context), table_(table), merger_(merger), view_(view), apply_grant_(std::move(apply_grant)) {}

  /// Grants the leases of former leaders again. Their lessees may not have received them, or have dropped them.
  void renew_leases(Height proven_height);
  void update(Height proven_height);
  void handle_commit_report(uint32_t producer_index, Height height) {
    commit_delays_.handle_report(producer_index, height, context_.holder.get_time());
  }
  uint64_t get_repeated_transaction_count() const { return repeated_transaction_count_; }

 private:
  /// The provers of one producer, and the producer that would build their witnesses.
  struct Candidate {
    uint32_t owner_index = 0;
    uint32_t lessee_index = 0;
    /// The delay is how much longer its leases take than those of the median candidate.
    ThreadGroup threads;
  };

  void publish_grant(const LeaseGrant& grant) const;
  /// Returns true if the provers of several producers will run `leases` at once, without a long queue. Otherwise the
  /// CPU time of a collection's further merges costs more than their latency.
  bool is_one_wave(const std::vector<Lease>& leases) const;
  /// Returns true if every range of the block is now leased or proven.
  bool schedule_block(const Block& block, bool is_oldest, std::vector<Lease>& leases);
  /// Returns true if a responsive lessee has had `range` for less time than a repeat's rewind would take.
  bool is_waiting_cheaper(const BlockKey& block, const ProofRange& range) const;
  /// Returns how long a lagging producer needs before it can start on the block at `height`.
  Duration estimate_catch_up_time(uint32_t producer_index, Height height) const;
  /// Returns true if the lease is past due and its lessee has not stored the block at `height`, while most candidates
  /// have stored the next one.
  bool is_lessee_lagging(Height height, const LeaseTable::Record& record) const;
  /// Repeats the leases of `range` if all their lessees are late or lagging.
  void repeat_overdue_lease(const Block& block, const ProofRange& range, bool is_oldest, std::vector<Lease>& leases);
  /// Returns a lease of `range` without a segment size.
  Lease make_lease(Height height, const ProofRange& range, const Candidate& candidate) const;
  Lease copy_lease(Height height, const ProofRange& range, const Candidate& candidate) const;
  uint64_t get_block_weight(Height height) const;
  /// Returns true if a second lessee would save less than its round trip and the merge of its proof.
  bool is_small_block(Height height, uint32_t thread_count) const;
  /// Returns a lease of the first transactions of `gap`, with at most one segment for each of the candidate's threads.
  Lease create_lease(const Block& block, const ProofRange& gap, const Candidate& candidate) const;
  /// Adds a copy of the last of `leases` for each producer whose probe is due.
  void add_probes(const BlockKey& block, std::vector<Lease>& leases);
  /// Returns true if the producer can work on the block at `height`.
  bool is_following(uint32_t producer_index, Height height) const;
  /// Returns the producer of the same failure domain that should borrow the provers at `owner_index`, if any.
  std::optional<uint32_t> find_borrower(uint32_t owner_index, Height height) const;
  /// Returns the groups of provers that can work on the block at `height`.
  std::vector<Candidate> list_candidates(Height height) const;
  std::optional<Candidate> find_candidate(Height height, const std::function<bool(uint32_t)>& is_excluded) const;
  std::optional<Candidate> find_candidate_with_capacity(Height height, bool is_oldest) const;
  bool has_capacity(const Candidate& candidate) const;

  const ProvingContext& context_;
  LeaseTable& table_;
  BlockMerger& merger_;
  View view_;
  TimePoint start_time_ = context_.holder.get_time();
  std::function<void(const LeaseGrant&)> apply_grant_;
  /// The expected duration of the latest lease, which scales the candidates' slowdowns.
  Duration lease_duration_{};
  /// True if the last update left a range without a lease.
  bool has_backlog_ = false;
  uint64_t repeated_transaction_count_ = 0;
  CommitDelayMeter commit_delays_;
  /// When each block whose ranges are not all proven was first leased.
  std::map<Height, TimePoint> grant_times_;
};

}  // namespace proofledger
