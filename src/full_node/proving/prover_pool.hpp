#pragma once

#include <map>

#include "availability/peer_table.hpp"
#include "proof/epoch_verifier.hpp"
#include "proof/pace_meter.hpp"
#include "proving/messages.hpp"
#include "proving/result_coverage.hpp"
#include "proving/worker_tracker.hpp"
#include "runtime/step_timer.hpp"

namespace proofledger {

/// Groups jobs, so that they can be cancelled together.
using TaskId = uint64_t;
using ProofCallback = std::function<void(Result<Proof>)>;
/// If set, work may end in several proofs that together cover it. This receives all but the last, in any order.
using PartialProofCallback = std::function<void(Proof)>;

/// The largest encoded job of several transactions. A single one may fill a message.
inline constexpr size_t job_input_size_max = message_size_max / 2;

/// One part of a range.
struct JobPlan {
  uint32_t segment_count = 0;
  /// Its size, relative to those of the other parts.
  uint64_t share = 0;
  /// The prover for whose pace it is sized.
  std::optional<uint32_t> prover_index;
};

/// Runs jobs on provers, and repeats a job on another prover if its prover is late, disconnects, rejects it, or returns
/// an invalid proof. Other producers would blame this one for a prover's bad proof.
///
/// A producer prefers the provers that it owns: those whose home it is, or whose home is down or cut off from them,
/// and precedes it. The producers of the home's failure domain come first.
class ProverPool {
 public:
  /// Keeps `costs` informed of the threads of the median prover.
  ProverPool(const HolderContext& context, CostModel& costs);

  /// Cancels all jobs. Jobs for blocks of earlier epochs are ignored from now on.
  void start_epoch();
  TaskId create_task() { return ++task_count_; }
  /// Divides `segment_count` segments into jobs that each fit the slots of one prover, and
  /// that finish together if the maximum segment size permits it. They are for the provers of the producer at
  /// `owner_index`.
  std::vector<JobPlan> plan_jobs(uint32_t segment_count, uint32_t segment_size, uint32_t owner_index) const;
  /// Calls `on_done` later, unless the task is cancelled first. An error means that the input is invalid.
  /// It calls it at once, with "job_too_large", if the encoded job exceeds job_input_size_max.
  void submit_job(TaskId task, JobInput input, uint32_t segment_count, ProofCallback on_done,
                  std::optional<uint32_t> planned_index = std::nullopt, PartialProofCallback on_partial = {});
  /// Merges adjacent proofs into one. Calls `on_done` at once if there is only one.
  void merge_proofs(TaskId task, std::vector<Proof> proofs, ProofCallback on_done);
  /// Returns a callback for each of `part_count` adjacent proofs. `on_done` gets their merge, or else the first error,
  /// which cancels the task. With `on_partial`, nothing is merged.
  std::vector<ProofCallback> merge_results(TaskId task, size_t part_count, ProofCallback on_done,
                                           PartialProofCallback on_partial = {});
  /// Makes a prover of this failure domain collect the proofs of the block at `height`. Returns nothing if there is
  /// none. The job has no timeout and is not repeated, because the prover depends on the lessees.
  std::optional<CollectionId> start_collection(TaskId task, Height height, ProofCallback on_done);
  /// Gives the leader's collector no segments for a while, unless collecting takes little of its time.
  void set_collector(uint32_t prover_index) { announced_collector_ = {prover_index, context_.get_time()}; }
  void send_part(const CollectionId& collection, const Proof& proof) const;
  void cancel_task(TaskId task);

  /// Updates the ownership of provers, and repeats late jobs.
  void handle_tick();
  void handle_disconnect(uint32_t prover_index);
  Status handle_message(uint32_t prover_index, ByteSpan message);

  uint32_t count_owned_threads() const { return count_threads(list_owned_provers()); }
  /// Returns the owned threads without those of a dedicated collector, and of adopted provers that are late.
  uint32_t count_lent_threads() const;
  /// Returns the owned threads without those of stragglers, unless all owned provers are stragglers.
  uint32_t count_preferred_threads() const { return count_threads(list_preferred_provers()); }
  /// Describes the threads that the producer at `owner_index` offers.
  ProverReport compute_report(uint32_t owner_index) const;
  uint32_t count_connected_threads() const;
  /// Returns true if the producer reaches a prover. For another producer, this follows from its last status.
  bool has_prover_link(uint32_t producer_index) const;
  /// Returns true if only other producers serve, and none of them reaches a prover. This one then owns all provers.
  bool are_serving_producers_cut_off() const;
  /// Returns true if an owned prover is connected and not late.
  bool has_timely_prover() const;
  /// Returns JobResult::queue_ms of the latest result for a witness.
  Duration get_latest_queue_time() const { return latest_queue_time_; }
  bool is_connected(uint32_t prover_index) const { return provers_[prover_index].thread_count > 0; }
  StepTimer& get_timer() { return timer_; }
  const StepTimer& get_timer() const { return timer_; }
  uint64_t get_repeated_job_count() const { return repeated_job_count_; }

 private:
  /// The results of one prover for one job.
  struct Answer {
    /// Only verify_queue_ uses it.
    std::shared_ptr<ResultCoverage> coverage;
    /// How many further results may be partial.
    uint32_t partial_count_max = 0;

    /// Returns true if `result` is the last. Clears its `is_partial` beyond the limit, so that the coverage fails.
    bool count_result(JobResult& result);
  };
  struct Prover {
    /// 0 while disconnected.
    uint32_t thread_count = 0;
    std::optional<uint32_t> owner_index;
    /// The job that its unanswered probe is a copy of, or 0.
    uint64_t probe_job_id = 0;
    Answer probe_answer;
    /// How long witnesses occupy the link, relative to how long they occupy the threads.
    PaceMeter link_pace{/*horizon=*/500ms};
    /// That ratio for the latest witnesses, newest first.
    std::array<double, 3> link_ratios{};
    /// The estimated arrival of the latest witness.
    TimePoint arrival_time;
    /// JobResult::queue_ms of its latest witness.
    uint32_t queue_ms = 0;
    uint16_t merge_pace_percent = 100;
  };
  struct Dispatch {
    uint32_t prover_index = 0;
    WorkerTracker::AssignmentId assignment;
    TimePoint time;
    Answer answer;
    /// False while the link's send queue is full.
    bool is_sent = false;
    bool is_verifying = false;
  };
  struct Job {
    uint64_t id = 0;
    TaskId task = 0;
    SharedBytes request;
    WorkSize size;
    ProofExtent extent;
    ProofCallback on_done;
    PartialProofCallback on_partial;
    TimePoint first_dispatch_time;
    std::vector<Dispatch> dispatches;
    /// The first prover that rejected the job.
    std::optional<uint32_t> rejecting_index;
    std::optional<uint32_t> planned_index;

    Answer create_answer() const;
  };
  struct Collection {
    TaskId task = 0;
    uint32_t prover_index = 0;
    Answer answer;
    ProofCallback on_done;
    bool is_verifying = false;
  };
  using JobIterator = std::map<uint64_t, Job>::iterator;

  /// Sets shares with which the `jobs` of one wave finish together, and drops those not worth their merge. Returns
  /// nothing if a segment would exceed the maximum size.
  std::optional<std::vector<JobPlan>> balance_jobs(std::vector<JobPlan> jobs, Duration segment_duration) const;
  std::optional<uint32_t> find_owner(uint32_t prover_index) const;
  bool is_owned(uint32_t prover_index) const { return provers_[prover_index].owner_index == context_.self_index; }
  bool is_dedicated_collector(uint32_t prover_index) const;
  void update_ownership();
  void update_costs();
  std::vector<uint32_t> list_owned_provers() const;
  std::vector<uint32_t> list_preferred_provers() const;
  /// Returns the provers for a lease that names `owner_index`: that producer's, or else the preferred ones.
  std::vector<uint32_t> list_leased_provers(uint32_t owner_index) const;
  uint32_t count_threads(const std::vector<uint32_t>& prover_indexes) const;
  void dispatch_jobs();
  /// Sends `job` to one more prover, unless one is still expected to finish it.
  void dispatch_job(Job& job);
  void add_dispatch(Job& job, uint32_t prover_index);
  bool can_take_job(uint32_t prover_index, const Job& job) const;
  /// Returns the delay by which provers are ranked for a short merge. It may wait on the link for unanswered jobs.
  Duration estimate_merge_delay(uint32_t prover_index, Duration duration) const;
  std::optional<uint32_t> select_prover(const Job& job) const;
  void update_collector();
  void send_probes(const Job& job, bool has_backlog);
  void send_cancellation(uint32_t prover_index, uint64_t job_id) const;
  void remove_dispatch(Job& job, uint32_t prover_index);
  JobIterator remove_job(JobIterator job);
  void handle_result(uint32_t prover_index, JobResult result);
  void measure_link(const Job& job, const Dispatch& dispatch, Duration prover_duration);
  void handle_rejection(JobIterator job, uint32_t prover_index, Error error);
  void verify_result(uint32_t prover_index, JobResult result, const Answer& answer);
  void handle_verified_result(uint32_t prover_index, uint64_t job_id, bool is_partial, Result<Proof> proof);
  void finish_collection(uint64_t job_id, Result<Proof> result);
  void finish_job(JobIterator job, Result<Proof> result);

  const HolderContext& context_;
  CostModel& costs_;
  EpochVerifier verifier_;
  JobQueue& verify_queue_;
  std::vector<Prover> provers_;
  WorkerTracker tracker_;
  StepTimer timer_{context_.runtime.scheduler};
  std::map<uint64_t, Job> jobs_;
  /// By job id.
  std::map<uint64_t, Collection> collections_;
  std::optional<uint32_t> collector_index_;
  /// The leader's collector, and the time of the last grant that named it.
  std::optional<std::pair<uint32_t, TimePoint>> announced_collector_;
  Duration latest_queue_time_{};
  uint64_t job_count_ = 0;
  uint64_t task_count_ = 0;
  uint64_t repeated_job_count_ = 0;
};

}  // namespace proofledger
