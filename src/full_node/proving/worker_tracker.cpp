#include "proving/worker_tracker.hpp"

#include <algorithm>
#include <utility>

namespace proofledger {
namespace {

/// Messages and witnesses add about this much to any work.
constexpr Duration overhead_duration = 20ms;
constexpr Duration overhead_noise_max = 5ms;
constexpr Duration timeout_margin = 20ms;
/// A stall of most workers at once is probably the caller's own, so it extends the timeouts, by at most this much.
constexpr Duration common_stall_max = 400ms;
/// Multiples of the median slowdown: from which an idle worker is probed, is a straggler, and is late however steady.
constexpr double noise_ratio = 1.1;
constexpr double straggler_ratio = 2;
constexpr double tolerated_ratio_max = 2;
/// From this median slowdown on, workers are increasingly ranked by their outstanding work, and fully at 1 more.
constexpr double contended_slowdown_min = 3;
constexpr double pace_ratio_max = 4;
/// A stall says little about the next one. Shares that follow single results overload the workers that were lucky.
constexpr Duration delay_horizon = 2s;
constexpr double usual_deviation_count = 4;
constexpr Duration probe_interval_min = 400ms;
constexpr Duration probe_backoff_max = 30s;

using Seconds = std::chrono::duration<double>;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>((duration + overhead_duration) * factor);
}

/// The pace also lengthens the merges, which the worker's measured delay covers.
WorkEstimate apply_pace(const WorkEstimate& estimate, double pace) {
  const auto added_time = std::chrono::round<Duration>(estimate.busy_time * (pace - 1));
  return {estimate.busy_time + added_time, estimate.duration + added_time};
}

Duration compute_timeout(Duration expected_duration, double slowdown) {
  return timeout_margin + scale_duration(expected_duration, 2 * slowdown);
}

}  // namespace

double WorkerTracker::Assignment::compute_slowdown(TimePoint time) const {
  return std::max(1.0, std::chrono::duration<double>(time - start_time) / (expected_duration + overhead_duration));
}

double WorkerTracker::Assignment::compute_delay_seconds(TimePoint time) const {
  return Seconds(time - start_time - expected_duration - queue_error).count();
}

void WorkerTracker::set_pace(uint32_t worker_index, uint16_t pace_percent) {
  workers_[worker_index].pace = std::max(pace_percent / 100.0, 1.0);
}

double WorkerTracker::get_pace(uint32_t worker_index) const {
  return std::min(workers_[worker_index].pace, pace_ratio_max * median_pace_);
}

WorkerTracker::AssignmentId WorkerTracker::add_assignment(uint32_t worker_index, const WorkEstimate& estimate,
                                                          Duration grace_period,
                                                          std::optional<uint32_t> borrower_index) {
  Worker& worker = workers_[worker_index];
  const TimePoint now = scheduler_.get_time();
  const TimePoint start_time = now + grace_period;
  const Duration queue_time = estimate_queue_time(worker_index);
  const WorkEstimate paced = apply_pace(estimate, get_pace(worker_index));
  Duration expected_duration = queue_time + paced.duration;
  if (!worker.assignments.empty()) {
    // Running work is not preempted, so a short assignment can take as long as the previous one.
    const Assignment& previous = worker.assignments.rbegin()->second;
    expected_duration = std::max(expected_duration, previous.start_time + previous.expected_duration - start_time);
  }
  worker.assignments[++assignment_count_] = {
      start_time, expected_duration, paced.busy_time, estimate.is_merge, borrower_index, now, queue_time};
  worker.busy_until = now + queue_time + paced.busy_time;
  if (!borrower_index) postpone_probe(worker, estimate.duration);
  return {worker_index, assignment_count_};
}

void WorkerTracker::correct_queue_time(AssignmentId id, Duration queue_time) {
  Worker& worker = workers_[id.worker_index];
  Assignment& delivered = worker.assignments.at(id.sequence);
  queue_time = std::min(queue_time, scheduler_.get_time() - delivered.add_time);
  delivered.queue_error = queue_time - delivered.queue_time;
  // The report of a later assignment already includes this one.
  if (id.sequence < worker.reported_sequence) return;
  worker.reported_sequence = id.sequence;
  worker.busy_until = delivered.add_time + queue_time;
  for (auto entry = worker.assignments.find(id.sequence); entry != worker.assignments.end(); ++entry)
    worker.busy_until = std::max(worker.busy_until, entry->second.add_time) + entry->second.busy_time;
}

void WorkerTracker::finish_assignment(AssignmentId id) {
  Worker& worker = workers_[id.worker_index];
  record_result(worker, worker.assignments.at(id.sequence));
  cancel_assignment(id);
}

void WorkerTracker::mark_overtaken_assignments(AssignmentId finished_id) {
  const Assignment& finished = workers_[finished_id.worker_index].assignments.at(finished_id.sequence);
  for (Worker& worker : workers_) {
    if (worker.assignments.empty()) continue;
    Assignment& oldest = worker.assignments.begin()->second;
    // The shortened timeout leaves at least timeout_margin after this result.
    oldest.is_overtaken |=
        worker.sample_time < oldest.start_time && oldest.start_time <= finished.start_time &&
        oldest.expected_duration <= finished.expected_duration &&
        scheduler_.get_time() - oldest.start_time <= get_timeout(oldest.expected_duration) - 2 * timeout_margin;
  }
}

void WorkerTracker::cancel_assignment(AssignmentId id) {
  Worker& worker = workers_[id.worker_index];
  worker.assignments.erase(id.sequence);
  TimePoint busy_until_max = scheduler_.get_time();
  for (const auto& [sequence, assignment] : worker.assignments) {
    if (busy_until_max >= worker.busy_until) return;
    busy_until_max += assignment.busy_time;
  }
  worker.busy_until = std::min(worker.busy_until, busy_until_max);
}

void WorkerTracker::record_result(Worker& worker, const Assignment& assignment) {
  const TimePoint now = scheduler_.get_time();
  // One pause must not outweigh the following samples.
  const double error = std::min(assignment.compute_slowdown(now), 4 * worker.slowdown) - worker.slowdown;
  // A block waits for its slowest worker, so slow samples count fourfold. Rare samples, such as probes, count more.
  const double age_weight =
      std::chrono::duration<double>(now - std::exchange(worker.sample_time, now)) / probe_interval_min;
  worker.slowdown += error * std::clamp(age_weight, error > 0 ? 1.0 / 2 : 1.0 / 8, 3.0 / 4);
  if (!assignment.is_merge) record_delay(worker, assignment);
  if (worker.is_late && !assignment.borrower_index && assignment.start_time >= worker.change_time &&
      !exceeds_timeout(worker, assignment, now)) {
    worker.is_late = false;
    worker.change_time = now;
    worker.slowdown = assignment.compute_slowdown(now);
    if (worker.slowdown <= noise_ratio * median_slowdown_) worker.delay_seconds = median_delay_seconds_;
    worker.deviation_seconds = 0;
  }
  worker.current_slowdown = worker.slowdown;
  worker.current_delay_seconds = worker.delay_seconds;
}

void WorkerTracker::record_delay(Worker& worker, const Assignment& assignment) {
  const TimePoint now = scheduler_.get_time();
  const double error = assignment.compute_delay_seconds(now) - worker.delay_seconds;
  const double weight =
      std::clamp(Seconds(now - std::exchange(worker.delay_sample_time, now)) / delay_horizon, 1.0 / 40, 1.0 / 2);
  worker.delay_seconds += std::max(weight, 1.0 / static_cast<double>(++worker.delay_sample_count)) * error;
  worker.deviation_seconds += weight * (std::abs(error) - worker.deviation_seconds);
}

double WorkerTracker::compute_median(std::span<const uint32_t> peer_indexes, double Worker::* value) const {
  const bool are_all_late = std::ranges::all_of(peer_indexes, [&](uint32_t index) { return is_late(index); });
  std::vector<double> values;
  for (const uint32_t index : peer_indexes) {
    if (are_all_late || !is_late(index)) values.push_back(workers_[index].*value);
  }
  if (values.empty()) return 1;
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

void WorkerTracker::handle_tick(std::span<const uint32_t> peer_indexes) {
  // Results that arrived while this thread was stalled are still unread, so ages are those of the previous tick.
  const TimePoint time = std::exchange(tick_time_, scheduler_.get_time());
  for (Worker& worker : workers_) {
    worker.current_slowdown = worker.slowdown;
    worker.current_delay_seconds = worker.delay_seconds;
    for (const auto& [sequence, assignment] : worker.assignments) {
      worker.current_delay_seconds =
          std::max(worker.current_delay_seconds,
                   assignment.compute_delay_seconds(time) - (usual_deviation_count * worker.deviation_seconds));
      worker.current_slowdown = std::max(worker.current_slowdown, assignment.compute_slowdown(time));
    }
  }
  median_slowdown_ = compute_median(peer_indexes, &Worker::slowdown);
  median_current_slowdown_ = compute_median(peer_indexes, &Worker::current_slowdown);
  median_pace_ = compute_median(peer_indexes, &Worker::pace);
  median_delay_seconds_ = peer_indexes.empty() ? 0 : compute_median(peer_indexes, &Worker::current_delay_seconds);
  for (uint32_t index = 0; index < workers_.size(); ++index) {
    for (auto& [sequence, assignment] : workers_[index].assignments) {
      if (assignment.is_overdue || !exceeds_timeout(workers_[index], assignment, time)) continue;
      assignment.is_overdue = true;
      mark_late(assignment.borrower_index.value_or(index));
    }
  }
}

bool WorkerTracker::exceeds_timeout(const Worker& worker, const Assignment& assignment, TimePoint time) const {
  const double slowdown = std::clamp(worker.slowdown, median_slowdown_, tolerated_ratio_max * median_slowdown_);
  const Duration timeout = compute_timeout(assignment.expected_duration, slowdown);
  if (assignment.is_overtaken && worker.sample_time < assignment.start_time)
    return time - assignment.start_time > timeout - timeout_margin;
  return time - assignment.start_time >
         std::clamp(compute_timeout(assignment.expected_duration, median_current_slowdown_), timeout,
                    timeout + common_stall_max);
}

bool WorkerTracker::is_past_due(AssignmentId id) const {
  const Assignment& assignment = workers_[id.worker_index].assignments.at(id.sequence);
  return assignment.compute_slowdown(tick_time_) > median_slowdown_;
}

Duration WorkerTracker::get_timeout(Duration expected_duration) const {
  return compute_timeout(expected_duration, median_slowdown_);
}

void WorkerTracker::mark_late(uint32_t worker_index) {
  Worker& worker = workers_[worker_index];
  if (worker.is_late) return;
  const Duration timely_duration = scheduler_.get_time() - worker.change_time;
  worker.probe_backoff =
      std::clamp(2 * worker.probe_backoff + probe_interval_min - timely_duration / 8, Duration(), probe_backoff_max);
  set_probe_required(worker_index, true);
}

void WorkerTracker::set_probe_required(uint32_t worker_index, bool is_required) {
  Worker& worker = workers_[worker_index];
  worker.is_late = is_required;
  worker.change_time = worker.next_probe_time = scheduler_.get_time();
}

void WorkerTracker::reset_workers() {
  for (Worker& worker : workers_) {
    worker = {.slowdown = worker.slowdown,
              .pace = worker.pace,
              .delay_seconds = worker.delay_seconds,
              .deviation_seconds = worker.deviation_seconds,
              .current_delay_seconds = worker.delay_seconds,
              .delay_sample_time = worker.delay_sample_time,
              .delay_sample_count = worker.delay_sample_count,
              .current_slowdown = worker.slowdown,
              .sample_time = worker.sample_time};
  }
}

bool WorkerTracker::is_straggler(uint32_t worker_index) const {
  return is_late(worker_index) || workers_[worker_index].slowdown > straggler_ratio * median_slowdown_;
}

bool WorkerTracker::should_repeat(AssignmentId id, std::optional<uint32_t> target_index) const {
  const Assignment& assignment = workers_[id.worker_index].assignments.at(id.sequence);
  return assignment.is_overdue ||
         (is_late(assignment.borrower_index.value_or(id.worker_index)) && !(target_index && is_late(*target_index)));
}

Duration WorkerTracker::estimate_queue_time(uint32_t worker_index) const {
  return std::max(workers_[worker_index].busy_until - scheduler_.get_time(), Duration());
}

Duration WorkerTracker::get_overdue_time(uint32_t worker_index) const {
  const Worker& worker = workers_[worker_index];
  if (worker.assignments.empty()) return {};
  const double seconds =
      worker.assignments.begin()->second.compute_delay_seconds(tick_time_) - worker.current_delay_seconds;
  return Seconds(seconds) > overhead_duration ? std::chrono::round<Duration>(Seconds(seconds)) : Duration();
}

Duration WorkerTracker::estimate_delay(uint32_t worker_index, Duration duration) const {
  return scale_duration(duration, workers_[worker_index].slowdown) - duration;
}

// The fastest workers get no larger shares than the median, which would keep their threads busy into the next block.
Duration WorkerTracker::estimate_excess_delay(uint32_t worker_index, Duration duration) const {
  const Worker& worker = workers_[worker_index];
  // A delay that is too short to be worth a probe expires, and real work measures it again.
  if (worker.assignments.empty() && worker.slowdown <= noise_ratio * median_slowdown_ &&
      scheduler_.get_time() - worker.sample_time > probe_interval_min) {
    return {};
  }
  const auto excess = std::chrono::round<Duration>(Seconds(worker.current_delay_seconds - median_delay_seconds_));
  return excess > std::max(overhead_noise_max, duration / 16) ? excess : Duration();
}

// If most workers are far slower than their pace, their queue times expire before their queues do. Slowdowns lag behind
// the queues, so ranking by them would give all work to one worker after the other. See
// journal/measurements/one-machine.md.
Duration WorkerTracker::estimate_start_delay(uint32_t worker_index, Duration duration) const {
  const Duration delay = estimate_queue_time(worker_index) + estimate_excess_delay(worker_index, duration);
  const double weight = std::min(median_slowdown_ - contended_slowdown_min, 1.0);
  if (weight <= 0) return delay;
  Duration outstanding_time{};
  for (const auto& [sequence, assignment] : workers_[worker_index].assignments)
    outstanding_time += assignment.busy_time;
  return delay + std::chrono::duration_cast<Duration>((outstanding_time - delay) * weight);
}

ThreadGroup WorkerTracker::get_thread_group(uint32_t worker_index, uint32_t thread_count, Duration duration) const {
  const Duration start_delay = estimate_start_delay(worker_index, duration);
  const Duration delay = std::min(estimate_excess_delay(worker_index, duration), start_delay);
  return {delay, thread_count, get_pace(worker_index), start_delay - delay};
}

bool WorkerTracker::is_probe_due(uint32_t worker_index, bool has_backlog) const {
  const Worker& worker = workers_[worker_index];
  const Duration backoff = worker.is_late && !has_backlog ? worker.probe_backoff : Duration();
  return (worker.is_late || (worker.assignments.empty() && worker.slowdown > noise_ratio * median_slowdown_)) &&
         scheduler_.get_time() >= worker.next_probe_time + backoff;
}

void WorkerTracker::start_probe(uint32_t worker_index, uint64_t probe_id, const WorkEstimate& estimate,
                                std::optional<uint32_t> borrower_index) {
  Worker& worker = workers_[worker_index];
  worker.probe = {probe_id, Assignment{.start_time = scheduler_.get_time(),
                                       .expected_duration = apply_pace(estimate, get_pace(worker_index)).duration,
                                       .borrower_index = borrower_index}};
  postpone_probe(worker, estimate.duration);
}

void WorkerTracker::finish_probe(uint32_t worker_index, uint64_t probe_id) {
  Worker& worker = workers_[worker_index];
  if (!worker.probe || worker.probe->first != probe_id) return;
  record_result(worker, worker.probe->second);
  worker.probe.reset();
}

void WorkerTracker::postpone_probe(Worker& worker, Duration duration) const {
  worker.next_probe_time = scheduler_.get_time() + std::max(probe_interval_min, 2 * get_timeout(duration));
}

}  // namespace proofledger
