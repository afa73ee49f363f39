#pragma once

#include "client/congestion_control.hpp"
#include "client/producer_pool.hpp"
#include "client/sender_throttles.hpp"

namespace proofledger {

/// The interval at which the client runs its timers.
inline constexpr Duration client_tick_interval = 10ms;

/// Decides when and where each submission is sent and resent. Its policy is explained in
/// journal/decisions/clients/client-retries.md.
class SubmissionSender {
 public:
  SubmissionSender(Runtime runtime, const ClientSettings& settings, ProducerPool& pool, ClientStatistics& statistics);

  /// Queues `entry` for its next attempt. The oldest submissions are sent first.
  void enqueue_entry(SubmissionEntry& entry);
  /// The same, after `delay`.
  void delay_entry(SubmissionEntry& entry, Duration delay);
  /// Sends as many queued entries as the producers accept.
  void send_queued_entries();
  /// Sends nothing from now on.
  void stop_sending() { is_stopped_ = true; }
  bool is_stopped() const { return is_stopped_; }

  /// Sends nothing to the producer for `delay`, and at a lower rate afterwards.
  void throttle_producer(uint32_t producer_index, Duration delay);
  /// The same after `entry` was refused as overloaded, but only for its sender unless many senders are refused.
  void handle_overload(const SubmissionEntry& entry, Duration delay);
  /// Ends the unanswered attempt of `entry`, if it has one. Must precede its removal from the table.
  void end_attempt(SubmissionEntry& entry);
  /// Notes that the producer sent the receipt of `entry`, from the block at `height`.
  void record_receipt(uint32_t producer_index, const SubmissionEntry& entry, Height height);
  /// Notes that the producer sent receipts, even if another producer has sent the same ones before.
  void record_receipt_notice(uint32_t producer_index) { links_[producer_index].hedged_send_time = TimePoint::max(); }
  void handle_disconnection(uint32_t producer_index);
  /// Sends the entries whose delay has ended, whose attempt is late or lost, or whose sender is throttled.
  void handle_tick();

 private:
  struct Link {
    /// The unanswered attempts, by send time.
    SubmissionQueue attempts;
    std::vector<SubmissionEntry*> batch;
    /// Bounds the size of the request, because a producer closes the connection after one of over 1 MiB.
    size_t batch_weight = 0;
    CongestionControl congestion;
    /// The last receipt which shows that the producer orders what it accepts.
    std::optional<TimePoint> last_delivery_time;
    /// From a failure until the next delivery, the producer gets one attempt at a time while others are available.
    bool is_suspected = false;
    /// The time up to which the budget for hedges is spent.
    TimePoint hedge_budget_time;
    /// The send time of the oldest attempt that was hedged since the last receipt notice.
    TimePoint hedged_send_time = TimePoint::max();
    /// Recent attempts of unthrottled senders. Throttling another sender spends some.
    size_t throttle_credit = 0;
    TimePoint last_overload_time = TimePoint::min();

    bool awaits_probe() const { return is_suspected && (!attempts.is_empty() || hedged_send_time != TimePoint::max()); }
  };

  bool has_capacity(AccountId sender, uint32_t producer_index, TimePoint now) const;
  bool is_available(uint32_t producer_index, TimePoint now) const;
  /// Returns the candidates that accept a new attempt now.
  std::vector<uint32_t> list_available_producers(TimePoint now) const;
  std::optional<uint32_t> choose_producer(const SubmissionEntry& entry, std::span<const uint32_t> available,
                                          TimePoint now) const;
  /// Returns a healthy producer with capacity in another failure domain than that of `producer_index`, if any.
  std::optional<uint32_t> choose_outside_domain(const SubmissionEntry& entry, uint32_t producer_index,
                                                TimePoint now) const;
  /// Returns a producer outside the preferred failure domain if a sample of the latency there is due.
  std::optional<uint32_t> take_reference_producer(const SubmissionEntry& entry, uint32_t routed_index, TimePoint now);
  /// Sends a copy of `entry`, whose attempt at `failed_index` was abandoned, to a third failure domain. It is no
  /// attempt.
  void send_spare_copy(const SubmissionEntry& entry, uint32_t failed_index, TimePoint now);
  void send_throttled_entries();
  void send_backlogs(const std::vector<uint32_t>& producers, TimePoint now);
  /// Starts an attempt of `entry` or delays it. Removes a producer from `available` once it has no capacity.
  void send_entry(SubmissionEntry& entry, std::vector<uint32_t>& available, TimePoint now);
  void send_batch(uint32_t producer_index);
  /// Queues at most `count_max` attempts sent before `time`.
  void requeue_attempts(uint32_t producer_index, TimePoint time, size_t count_max = SIZE_MAX);
  /// Returns the time before which the attempts at the producer should have receipts by now.
  TimePoint get_lateness_cutoff(uint32_t producer_index) const;
  /// Returns true if the producer is silent or late, and at least two-thirds of the others are healthy.
  bool is_outlier(uint32_t producer_index, TimePoint now);
  /// Moves all attempts of the producer, and new traffic, to the others.
  void abandon_producer(uint32_t producer_index);
  void hedge_old_attempts(uint32_t producer_index, TimePoint now);
  void detect_losses(uint32_t producer_index, TimePoint now);

  Runtime runtime_;
  const ClientSettings& settings_;
  ProducerPool& pool_;
  ClientStatistics& statistics_;
  /// By producer index.
  std::vector<Link> links_;
  /// By sequence number.
  SubmissionQueue queued_;
  /// By the end of the delay.
  SubmissionQueue delayed_;
  SenderThrottles throttles_;
  DeliveryFrontier frontier_;
  /// Of any producer.
  TimePoint last_delivery_time_;
  /// The time up to which the budget for spare copies is spent.
  TimePoint spare_budget_time_;
  /// Of the last submission that left the preferred failure domain as a sample.
  TimePoint reference_time_ = TimePoint::min();
  int64_t reference_sequence_ = INT64_MIN;
  bool is_stopped_ = false;
  /// Makes different clients spread the same senders differently.
  uint32_t routing_offset_;
};

}  // namespace proofledger
