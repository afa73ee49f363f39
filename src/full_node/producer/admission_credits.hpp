#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/time.hpp"
#include "chain/genesis.hpp"

namespace proofledger {

/// Paces this producer's lane at its share of the highest recent rate, and bounds its backlog by the lowest delay.
/// Every producer sees the same blocks, so they need not exchange anything. See
/// journal/decisions/ordering/admission-credits.md.
class AdmissionCredits {
 public:
  /// A transaction has passed them once its block has custody, and a proof too.
  enum Stage : uint8_t { custody, proving, stage_count };

  struct StageCounts {
    /// Transactions of this lane that have not passed the stage.
    uint64_t pending_count = 0;
    /// Transactions of all lanes that ever passed it.
    uint64_t completed_count = 0;
  };

  struct Sample {
    /// Transactions that ever entered this producer's lane.
    uint64_t appended_count = 0;
    std::array<StageCounts, stage_count> stages;
    /// To the distant producers, without any queue.
    Duration round_trip{};
    /// The part of the custody stage that blocks spend on this producer's disk.
    Duration disk_delay{};
    Duration block_interval{};
    uint32_t lane_count = 1;
    uint64_t prover_thread_count = 0;
  };

  AdmissionCredits(const ProofProfile& profile, Duration queue_delay_max, uint32_t lane_index);

  void record_executed_batch(uint32_t lane_index, uint32_t transaction_count);
  void add_sample(TimePoint now, const Sample& sample);
  /// Returns the appended_count up to which the lane takes transactions.
  uint64_t get_appended_limit() const { return appended_limit_; }
  /// Returns how many transactions of all lanes the cluster is taken to prove within the target delay.
  uint64_t get_window_size() const { return window_size_; }

 private:
  using Seconds = std::chrono::duration<double>;

  struct Step {
    TimePoint time;
    /// The total after the step.
    uint64_t count = 0;
  };
  struct RateSample {
    TimePoint time;
    double rate = 0;
  };

  void update_estimates(TimePoint now, const Sample& sample);
  /// Returns this lane's max-min fair share of all admissions.
  double compute_lane_share(uint32_t lane_count) const;

  Seconds transfer_proving_time_;
  Seconds queue_delay_max_;
  uint32_t lane_index_;
  /// By lane. They decay with queue_delay_max_ as the time constant.
  std::array<double, producer_count_max> executed_counts_{};
  /// Of this lane, from the oldest that is not proven.
  std::deque<Step> arrivals_;
  /// The completions of all lanes at the start of the current round.
  Step round_start_;
  /// By descending rate.
  std::deque<RateSample> rate_maxima_;
  uint64_t round_count_ = 0;
  std::optional<Seconds> base_delay_;
  TimePoint base_delay_time_;
  Seconds delay_{};
  /// Without a value, only the provers' nominal capacity limits the lane.
  std::optional<double> paced_limit_;
  TimePoint last_limit_time_;
  TimePoint sample_time_;
  uint64_t appended_count_ = 0;
  uint64_t appended_limit_ = 0;
  uint64_t window_size_ = 0;
};

}  // namespace proofledger
