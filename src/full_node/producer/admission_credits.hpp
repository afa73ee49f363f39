#pragma once

#include <array>
#include <bitset>

#include "chain/genesis.hpp"
#include "ledger/block.hpp"
#include "producer/stage_meter.hpp"

namespace proofledger {

/// Paces this producer's lane at its share of the slowest stage, from the moment at which transactions queue there.
/// Every producer sees the same blocks, so they need not exchange anything. See
/// journal/decisions/ordering/admission-credits.md.
class AdmissionCredits {
 public:
  /// A transaction has passed them once its block has custody, and a proof too.
  enum Stage : uint8_t { custody, proving, stage_count };

  using LaneSet = std::bitset<producer_count_max>;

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
    uint64_t block_size_max = block_transaction_count_max;
    uint32_t lane_count = 1;
    uint64_t prover_thread_count = 0;
    /// The lanes whose producers do not respond. Their clients move to the others.
    LaneSet failed_lanes;
    /// The completed counts grow at the speed of a replay, which is no capacity of the cluster.
    bool is_catching_up = false;
  };

  AdmissionCredits(const ProofProfile& profile, Duration queue_delay_max, uint32_t lane_index);

  void record_executed_batch(uint32_t lane_index, uint32_t transaction_count);
  void add_sample(TimePoint now, const Sample& sample);
  /// Returns the appended_count up to which the lane takes transactions.
  uint64_t get_appended_limit() const { return appended_limit_; }
  /// Returns how many transactions of all lanes the cluster is taken to prove within the target delay.
  uint64_t get_window_size() const { return window_size_; }

 private:
  using Seconds = StageMeter::Seconds;

  /// Exists while a stage is saturated.
  struct Pacing {
    TimePoint start_time;
    /// The rate of all lanes before, while it is still admitted; otherwise 0.
    double earlier_rate = 0;
    /// As appended_limit_, with the fraction that accrues between samples.
    double limit = 0;
    /// The credits in `limit` for the resends of the failed lanes' clients.
    double resend_count = 0;
  };

  void update_meters(TimePoint now, const Sample& sample);
  /// Updates recent_rate_ and executed_counts_.
  void update_averages(Seconds elapsed_time, const Sample& sample);
  /// Returns this lane's max-min fair share of all admissions, if `excluded_lanes` take none.
  double compute_lane_share(uint32_t lane_count, const LaneSet& excluded_lanes) const;
  /// Returns the rate that a stage allows this lane, if it completes `lane_capacity` of its transactions a second.
  double compute_stage_rate(TimePoint now, Stage stage, double lane_capacity, const Sample& sample) const;
  void start_pacing(TimePoint now);

  Seconds transfer_proving_time_;
  Seconds queue_delay_max_;
  uint32_t lane_index_;
  std::array<StageMeter, stage_count> meters_;
  /// What the stalls of hosts add to each stage's target.
  std::array<Seconds, stage_count> jitter_allowances_{};
  /// By lane. They decay with queue_delay_max_ as the time constant.
  std::array<double, producer_count_max> executed_counts_{};
  /// Of this lane's admissions, with the custody stage's target delay as the time constant.
  double recent_rate_ = 0;
  std::optional<Pacing> pacing_;
  TimePoint sample_time_;
  uint64_t appended_count_ = 0;
  uint64_t appended_limit_ = 0;
  uint64_t window_size_ = 0;
};

}  // namespace proofledger
