#pragma once

#include <map>

#include "proving/cost_model.hpp"
#include "proving/load_balance.hpp"

namespace proofledger {

/// The one judge of lateness. Its workers are a producer's provers, or a leader's lessees.
///
/// A worker reports its *pace*, the duration of its segments over their cost, which scales its expected durations. Its
/// *delay* is the moving average of what results take beyond that. Work is sized by these two, neither of which depends
/// on the size of the work.
///
/// A worker's *slowdown* is the moving average of measured over expected durations. Timeouts follow the median
/// slowdown, so workers that are all slow are not late. A worker that misses a timeout is *late*: its assignments
/// should be repeated elsewhere, and it should get only probes, which are copies that nothing waits for, until it
/// finishes one in time.
class WorkerTracker {
 public:
  struct AssignmentId {
    uint32_t worker_index = 0;
    uint64_t sequence = 0;
  };

  WorkerTracker(const Scheduler& scheduler, size_t worker_count) : scheduler_(scheduler), workers_(worker_count) {}

  void set_worker_count(size_t worker_count) { workers_.resize(worker_count); }
  /// Records what the worker reports about its threads, or what its link permits.
  void set_pace(uint32_t worker_index, uint16_t pace_percent);
  /// The timeout starts after `grace_period`, which does not count as the worker's delay. If the worker at
  /// `borrower_index` uses the threads, only that one's lateness depends on the assignment.
  AssignmentId add_assignment(uint32_t worker_index, const WorkEstimate& estimate, Duration grace_period = {},
                              std::optional<uint32_t> borrower_index = std::nullopt);
  /// Replaces the estimated queue before a delivered assignment by the one that the worker reports. That corrects
  /// estimate_queue_time() and the worker's delay, but extends no timeout. Call it before finish_assignment().
  void correct_queue_time(AssignmentId id, Duration queue_time);
  /// Records that the worker has delivered a valid result.
  void finish_assignment(AssignmentId id);
  /// For workers that wait for no input but their assignments. Shortens the timeouts of those that have been silent
  /// since before the assignment `finished_id` started, whose result has arrived. Call it before finish_assignment().
  void mark_overtaken_assignments(AssignmentId finished_id);
  void cancel_assignment(AssignmentId id);
  /// Marks the workers with overdue assignments as late. The median is that of `peer_indexes`.
  void handle_tick(std::span<const uint32_t> peer_indexes);
  /// Each call lengthens the wait for the worker's probes, and time without one shortens it.
  void mark_late(uint32_t worker_index);
  /// Sets whether a worker must pass a probe first, without counting that against it.
  void set_probe_required(uint32_t worker_index, bool is_required);
  /// Cancels all assignments, and forgets all but the slowdowns.
  void reset_workers();

  /// At least 1, and bounded by the median, so that a false report extends no timeout by much.
  double get_pace(uint32_t worker_index) const;
  bool is_late(uint32_t worker_index) const { return workers_[worker_index].is_late; }
  /// Returns true if the worker is late, or far slower than the median.
  bool is_straggler(uint32_t worker_index) const;
  /// Returns true if the assignment is overdue, or if its worker is late and the one at `target_index` is not. Nothing
  /// stands for any worker that is not late.
  bool should_repeat(AssignmentId id, std::optional<uint32_t> target_index) const;
  /// Returns true if the median worker would have finished the assignment by now.
  bool is_past_due(AssignmentId id) const;
  Duration get_timeout(Duration expected_duration) const;
  /// Returns how long new work would wait for the worker's threads.
  Duration estimate_queue_time(uint32_t worker_index) const;
  /// Returns by how much the oldest assignment exceeds the delay that estimate_start_delay() assumes.
  Duration get_overdue_time(uint32_t worker_index) const;
  /// Returns what the worker adds to work of `duration`.
  Duration estimate_delay(uint32_t worker_index, Duration duration) const;
  /// Returns by how much its delay exceeds the median, unless that is negligible for work of `duration`.
  Duration estimate_excess_delay(uint32_t worker_index, Duration duration) const;
  /// Returns the delay by which workers are ranked for work of `duration`.
  Duration estimate_start_delay(uint32_t worker_index, Duration duration) const;
  /// Describes `thread_count` threads of the worker, for work of `duration`.
  ThreadGroup get_thread_group(uint32_t worker_index, uint32_t thread_count, Duration duration) const;

  /// Returns true if the worker gets no work because it is late or slow, and should be measured again. With a backlog,
  /// its capacity is worth more than the delay of one block, so earlier lateness does not count.
  bool is_probe_due(uint32_t worker_index, bool has_backlog) const;
  /// Replaces the worker's previous probe.
  void start_probe(uint32_t worker_index, uint64_t probe_id, const WorkEstimate& estimate,
                   std::optional<uint32_t> borrower_index = std::nullopt);
  /// Has no effect unless `probe_id` is that of the worker's probe.
  void finish_probe(uint32_t worker_index, uint64_t probe_id);

 private:
  struct Assignment {
    TimePoint start_time;
    Duration expected_duration{};
    Duration busy_time{};
    bool is_merge = false;
    std::optional<uint32_t> borrower_index;
    /// Without the grace period.
    TimePoint add_time;
    /// The estimated queue at `add_time`, and by how much the reported one exceeds that.
    Duration queue_time{};
    Duration queue_error{};
    bool is_overdue = false;
    /// Its worker is silent, while another has finished later and longer work in time. So no common stall delays it.
    bool is_overtaken = false;

    /// Returns the slowdown that a result at `time` would show.
    double compute_slowdown(TimePoint time) const;
    double compute_delay_seconds(TimePoint time) const;
  };
  struct Worker {
    std::map<uint64_t, Assignment> assignments;
    std::optional<std::pair<uint64_t, Assignment>> probe;
    TimePoint busy_until;
    /// The latest assignment whose queue it has reported.
    uint64_t reported_sequence = 0;
    double slowdown = 1;
    double pace = 1;
    /// The moving averages of what its results take beyond their expected duration, and of the absolute error of that.
    double delay_seconds = 0;
    double deviation_seconds = 0;
    /// At least `delay_seconds`, and what the unfinished assignments showed at the last tick beyond its deviation.
    double current_delay_seconds = 0;
    TimePoint delay_sample_time;
    uint64_t delay_sample_count = 0;
    /// At least `slowdown`, and what the unfinished assignments showed at the last tick.
    double current_slowdown = 1;
    TimePoint sample_time;
    bool is_late = false;
    /// When `is_late` last changed.
    TimePoint change_time;
    TimePoint next_probe_time;
    Duration probe_backoff{};
  };

  void record_result(Worker& worker, const Assignment& assignment);
  void record_delay(Worker& worker, const Assignment& assignment);
  bool exceeds_timeout(const Worker& worker, const Assignment& assignment, TimePoint time) const;
  double compute_median(std::span<const uint32_t> peer_indexes, double Worker::* value) const;
  void postpone_probe(Worker& worker, Duration duration) const;

  const Scheduler& scheduler_;
  std::vector<Worker> workers_;
  uint64_t assignment_count_ = 0;
  double median_slowdown_ = 1;
  double median_current_slowdown_ = 1;
  double median_pace_ = 1;
  double median_delay_seconds_ = 0;
  TimePoint tick_time_;
};

}  // namespace proofledger
