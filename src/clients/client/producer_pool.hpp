#pragma once

#include <functional>
#include <optional>

#include "base/round_trip_estimator.hpp"
#include "client/loss_detector.hpp"
#include "client/settings.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

// The request ids of the pool's status polls and of the ChainGuard, and the first of the SurvivalChecker. Other queries
// start at 1.
inline constexpr uint64_t status_poll_request_id = 0;
inline constexpr uint64_t chain_check_request_id = UINT64_MAX;
inline constexpr uint64_t survival_check_first_request_id = uint64_t{1} << 63;

/// The connections of a client, with the health of each producer and the chain heights that they report.
class ProducerPool {
 public:
  ProducerPool(Runtime runtime, const ChainContext& chain, const ClientSettings& settings);

  /// Adopts and dials the producers of an epoch, unless the settings select producers.
  void set_membership(const ChainContext& chain);

  /// Also dials the archives that the settings do not select. They serve only requests for pruned data.
  void dial_all_archives();

  /// Returns the indexes of the configured producers. This list and the others are ascending.
  const std::vector<uint32_t>& get_indexes() const { return indexes_; }
  /// Here and below, a connection counts only after confirm_connection().
  bool is_connected(uint32_t index) const { return index < producers_.size() && producers_[index].is_confirmed; }
  /// Returns true if the producer's latest status has a finalized height below `height`.
  bool has_reported_height_below(uint32_t index, Height height) const;
  /// Returns false if the producer has left a status poll unanswered, and sent nothing else, for attempt_timeout.
  bool is_responsive(uint32_t index) const;
  /// Returns true after a third of that time, or sooner if the link's recent round trips were much shorter.
  bool is_silent(uint32_t index) const;
  /// Returns the base round trip within which two-thirds of the producers answer, as of the last poll.
  Duration get_usual_round_trip() const { return usual_round_trip_; }
  /// Returns by how much a healthy producer's receipt usually follows at most that of a transaction which was sent to
  /// another at the same time.
  Duration get_usual_lane_skew(uint32_t index) const;
  /// Returns the same for the case that a slow leader favours the other's lane.
  Duration get_lane_skew_max(uint32_t index) const;
  uint32_t get_failure_domain(uint32_t index) const { return producers_[index].failure_domain; }
  bool has_pending_poll(uint32_t index) const { return producers_[index].silence_start_time.has_value(); }
  /// Returns true if the producer is connected, responsive, ready and not penalized.
  bool is_healthy(uint32_t index) const;
  /// Returns the healthy producers, of the preferred failure domain if possible, or all connected ones if none is
  /// healthy. Those for which `is_excluded` holds count as unhealthy.
  std::vector<uint32_t> list_candidates(const std::function<bool(uint32_t)>& is_excluded = {}) const;
  /// Returns the healthy producers in other failure domains than that of producer `index`.
  std::vector<uint32_t> list_healthy_outside_domain(uint32_t index) const;
  std::optional<uint32_t> find_unhealthy_preferred_producer() const;
  std::vector<uint32_t> list_connected() const;
  /// Returns the dialled archives, which have what producers have pruned.
  const std::vector<uint32_t>& get_archive_indexes() const { return archive_indexes_; }
  std::vector<uint32_t> list_healthy_archives() const;

  /// Returns the median of the executed heights, once three producers have reported one or a poll interval has passed
  /// since the first did.
  std::optional<Height> get_executed_height() const;
  /// Returns the median of the executed heights at the last poll, or 0.
  Height get_polled_height() const { return polled_height_; }
  size_t get_poll_answer_count(uint32_t index) const { return producers_[index].poll_answer_count; }
  TimePoint get_loss_cutoff_time() const { return loss_detector_.get_cutoff_time(); }
  Duration get_poll_interval() const { return settings_.attempt_timeout / 6; }

  bool send_request(uint32_t index, const ClientRequest& request);
  /// Avoids the producer for a period that doubles with each repetition.
  void penalize(uint32_t index);

  void set_connected(uint32_t index, bool is_connected);
  void confirm_connection(uint32_t index) { producers_[index].is_confirmed = true; }
  void record_message(uint32_t index);
  void record_poll_answer(uint32_t index, const Answer& answer);
  /// Sends the polls that are due, less often if `is_idle`.
  void poll_producers(bool is_idle);
  /// Polls a producer from which receipts are awaited if it has sent nothing lately, so that is_silent() decides
  /// sooner.
  void check_liveness(uint32_t index);

 private:
  struct Producer {
    uint32_t failure_domain = 0;
    bool is_connected = false;
    bool is_confirmed = false;
    std::optional<StatusAnswer> status;
    /// When the unanswered poll was sent, or the last message arrived after it.
    std::optional<TimePoint> silence_start_time;
    TimePoint poll_time;
    TimePoint message_time;
    /// True if only check_liveness() has asked for the unanswered poll.
    bool is_poll_extra = false;
    RoundTripEstimator link;
    TimePoint penalty_end_time;
    Duration penalty{};
    size_t poll_answer_count = 0;
  };

  TimePoint get_time() const { return runtime_.scheduler.get_time(); }
  void connect_replicas();
  void send_poll(uint32_t index);
  Duration compute_usual_round_trip() const;
  /// Returns the sorted values of `height` that ready, responsive producers reported.
  std::vector<Height> list_heights(Height StatusAnswer::* height) const;

  Runtime runtime_;
  const ClientSettings& settings_;
  std::vector<uint32_t> indexes_;
  std::vector<uint32_t> preferred_indexes_;
  std::vector<uint32_t> archive_indexes_;
  std::vector<uint32_t> unselected_archive_indexes_;
  /// By producer index.
  std::vector<Producer> producers_;
  LossDetector loss_detector_;
  Height polled_height_ = 0;
  Duration usual_round_trip_{};
  TimePoint last_poll_time_;
  std::optional<TimePoint> first_status_time_;
};

}  // namespace proofledger
