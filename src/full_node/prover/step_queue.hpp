#pragma once

#include <map>

#include "prover/messages.hpp"
#include "prover/proof_collection.hpp"
#include "prover/segment_planner.hpp"

namespace proofledger {

/// In order of priority: merges finish work that is already paid for, and splits are short.
enum class StepKind : uint8_t { merge, split, segment };

/// The part of a job that runs in one slot.
struct Step {
  StepKind kind{};
  uint64_t job_id = 0;
  /// Unlike `job_id`, it is never reused.
  uint64_t job_sequence = 0;
  /// The node of the job's merge tree that the step proves.
  size_t node_index = 0;
  JobInput input;
  /// Only for a split.
  std::vector<uint32_t> segment_sizes;
  /// Of the job.
  TimePoint arrival_time;
  bool is_merge_job = false;
  bool is_collection = false;
};

/// A split returns witnesses, and the other steps a proof.
using StepOutput = std::variant<Proof, std::vector<SegmentWitness>>;

/// Returns the CPU time of `step` under `profile`; zero for a split.
Duration compute_step_cost(const Step& step, const ProofProfile& profile);

/// Appends the cost of `step` to load.waiting_steps; for a split, the costs of the segments that it will make.
void add_waiting_step(ProverLoad& load, const Step& step, const ProofProfile& profile);

/// Checks the limits of proof/job_size.hpp, which no honest producer exceeds.
Status validate_job_size(const JobRequest& request, const ProofProfile& profile);
Status validate_merge_arity(uint32_t merge_arity);

/// The jobs of one producer, as steps. Each merge becomes ready as soon as its own children are proven.
class StepQueue {
 public:
  /// `request` has passed validate_job_size(). It is ignored if a job with its id is in progress. Unless they are
  /// empty, `segment_sizes` replace its even division into segments. The job's result reports `queue_time`.
  void add_job(JobRequest request, size_t encoded_size, TimePoint arrival_time,
               std::vector<uint32_t> segment_sizes = {}, Duration queue_time = {});
  /// It is ignored if a job with its id is in progress.
  void add_collection(const CollectionRequest& request, TimePoint arrival_time);
  /// Returns the result of the job if `proof` ends it. Has no effect unless the job is a collection.
  std::optional<JobResult> add_part(uint64_t job_id, Proof proof);
  void cancel_job(uint64_t job_id);
  void cancel_all_jobs();
  std::vector<uint64_t> list_unstarted_jobs() const;

  /// Returns the first waiting step by kind and then by height, or null.
  const Step* find_next_step() const { return steps_.empty() ? nullptr : &steps_.begin()->second; }
  Step take_next_step();
  /// Returns the result of the job if `step` ends it, or a partial one. The step of a cancelled job has no effect.
  std::optional<JobResult> finish_step(const Step& step, Result<StepOutput> output);
  /// Makes each further proof of the job a result of its own, and returns the proofs that wait for a sibling. Adjacent
  /// ones among those are merged first. Has no effect if the job has ended.
  std::vector<JobResult> start_partial_results(uint64_t job_id);

  /// Appends the costs of the waiting steps and the future merges to `load`.
  void add_load(ProverLoad& load, const ProofProfile& profile) const;
  size_t count_waiting_steps() const { return steps_.size(); }
  /// Returns the bytes of all unfinished jobs.
  size_t get_size() const { return size_; }

 private:
  struct TreeNode {
    size_t parent_index = 0;
    size_t child_offset = 0;
    std::vector<std::optional<Proof>> children;
    size_t proven_child_count = 0;
  };
  struct Job {
    uint64_t id = 0;
    uint64_t sequence = 0;
    Height height = 0;
    size_t size = 0;
    TimePoint arrival_time;
    Duration queue_time{};
    uint32_t merge_arity = 0;
    bool is_merge = false;
    bool is_started = false;
    bool has_partial_results = false;
    /// Waiting or running.
    size_t step_count = 0;
    /// The root is first.
    std::vector<TreeNode> nodes;
    std::vector<size_t> leaf_indexes;
    /// It replaces the nodes.
    std::optional<ProofCollection> collection;

    /// Adds a tree of minimal depth whose subtrees have nearly equal sizes.
    void add_subtree(TreeNode root, size_t leaf_count, size_t arity);
  };
  /// Kind, height, job sequence and node index.
  using StepKey = std::tuple<StepKind, Height, uint64_t, size_t>;

  void add_step(Job& job, StepKind kind, size_t node_index, JobInput input, std::vector<uint32_t> segment_sizes = {});
  void add_proof(Job& job, size_t node_index, Proof proof);
  std::optional<JobResult> update_collection(Job& job);

  std::map<uint64_t, Job> jobs_;
  std::map<StepKey, Step> steps_;
  uint64_t job_count_ = 0;
  size_t size_ = 0;
};

}  // namespace proofledger
