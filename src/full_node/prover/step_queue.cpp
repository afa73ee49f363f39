#include "prover/step_queue.hpp"

#include "ledger/segment_split.hpp"

namespace proofledger {
namespace {

Status check_count(std::string_view name, size_t count, size_t count_min, size_t count_max) {
  if (count >= count_min && count <= count_max) return {};
  return make_error("job_invalid", "{} is {}, expected {} to {}", name, count, count_min, count_max);
}

}  // namespace

Duration compute_step_cost(const Step& step, const ProofProfile& profile) {
  if (step.kind == StepKind::split) return {};
  if (const auto* merge = std::get_if<MergeInput>(&step.input))
    return compute_merged_child_cost(profile) * std::ssize(merge->children);
  return compute_transfer_cost(profile) *
         static_cast<int64_t>(sum_weights(std::get<SegmentWitness>(step.input).transactions));
}

void add_waiting_step(ProverLoad& load, const Step& step, const ProofProfile& profile) {
  if (step.kind != StepKind::split) return load.waiting_steps.push_back(compute_step_cost(step, profile));
  for (const uint32_t size : step.segment_sizes) load.waiting_steps.push_back(compute_transfer_cost(profile) * size);
}

Status validate_merge_arity(uint32_t merge_arity) {
  return check_count("merge_arity", merge_arity, 2, merge_child_count_max);
}

Status validate_job_size(const JobRequest& request, const ProofProfile& profile) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_merge_arity(request.merge_arity));
  if (const auto* merge = std::get_if<MergeInput>(&request.input)) {
    return check_count("the number of children", merge->children.size(), 2, job_proof_count_max);
  }
  const size_t transaction_count = std::get<SegmentWitness>(request.input).transactions.size();
  PROOFLEDGER_RETURN_IF_ERROR(check_count("segment_count", request.segment_count, 1,
                                          std::clamp<size_t>(transaction_count, 1, job_segment_count_max)));
  const size_t segment_size = (transaction_count + request.segment_count - 1) / request.segment_count;
  if (segment_size <= compute_segment_size_max(profile)) return {};
  return make_error("segment_too_large", "segment has {} transactions, expected at most {}", segment_size,
                    compute_segment_size_max(profile));
}

void StepQueue::Job::add_subtree(TreeNode root, size_t leaf_count, size_t arity) {
  const size_t root_index = nodes.size();
  nodes.push_back(std::move(root));
  if (leaf_count == 1) return leaf_indexes.push_back(root_index);
  size_t child_leaf_count_max = 1;
  while (child_leaf_count_max * arity < leaf_count) child_leaf_count_max *= arity;
  const size_t child_count = (leaf_count + child_leaf_count_max - 1) / child_leaf_count_max;
  nodes[root_index].children.resize(child_count);
  for (size_t offset = 0; offset < child_count; ++offset) {
    add_subtree({.parent_index = root_index, .child_offset = offset}, (leaf_count + offset) / child_count, arity);
  }
}

void StepQueue::add_job(JobRequest request, size_t encoded_size, TimePoint arrival_time,
                        std::vector<uint32_t> segment_sizes, Duration queue_time) {
  const auto [entry, is_new] = jobs_.try_emplace(request.job_id, Job{.id = request.job_id, .sequence = ++job_count_});
  if (!is_new) return;
  Job& job = entry->second;
  job.arrival_time = arrival_time;
  job.queue_time = queue_time;
  job.merge_arity = request.merge_arity;
  job.is_merge = std::holds_alternative<MergeInput>(request.input);
  if (auto* merge = std::get_if<MergeInput>(&request.input)) {
    job.height = merge->children.front().statement.begin.sealed_block.height + 1;
    job.add_subtree({}, merge->children.size(), request.merge_arity);
    for (size_t index = 0; index < merge->children.size(); ++index) {
      add_proof(job, job.leaf_indexes[index], std::move(merge->children[index]));
    }
  } else {
    const auto& witness = std::get<SegmentWitness>(request.input);
    job.height = witness.descriptor.height;
    if (segment_sizes.empty()) segment_sizes = divide_evenly(witness.transactions.size(), request.segment_count);
    job.add_subtree({}, segment_sizes.size(), request.merge_arity);
    const StepKind kind = segment_sizes.size() == 1 ? StepKind::segment : StepKind::split;
    add_step(job, kind, 0, std::move(request.input), std::move(segment_sizes));
  }
  job.size = encoded_size + job.nodes.size() * (sizeof(Step) + sizeof(Proof));
  size_ += job.size;
}

void StepQueue::add_collection(const CollectionRequest& request, TimePoint arrival_time) {
  const Job job{.id = request.job_id,
                .sequence = ++job_count_,
                .height = request.height,
                .size = sizeof(Job) + sizeof(Step),
                .arrival_time = arrival_time,
                .collection = ProofCollection(request.height, request.merge_arity)};
  if (jobs_.try_emplace(job.id, job).second) size_ += job.size;
}

std::optional<JobResult> StepQueue::add_part(uint64_t job_id, Proof proof) {
  const auto found = jobs_.find(job_id);
  // The part, and the merges that it permits.
  const size_t size = 3 * (sizeof(Step) + sizeof(Proof) + proof.argument.size());
  if (found == jobs_.end() || !found->second.collection || !found->second.collection->add_part(std::move(proof)))
    return std::nullopt;
  found->second.size += size;
  size_ += size;
  return update_collection(found->second);
}

std::optional<JobResult> StepQueue::update_collection(Job& job) {
  if (const Proof* proof = job.collection->find_block_proof()) {
    JobResult result{job.id, *proof};
    cancel_job(job.id);
    return result;
  }
  for (ProofCollection::Merge& merge : job.collection->take_merges())
    add_step(job, StepKind::merge, merge.index, std::move(merge.input));
  return std::nullopt;
}

void StepQueue::add_step(Job& job, StepKind kind, size_t node_index, JobInput input,
                         std::vector<uint32_t> segment_sizes) {
  ++job.step_count;
  steps_.emplace(StepKey(kind, job.height, job.sequence, node_index),
                 Step{kind, job.id, job.sequence, node_index, std::move(input), std::move(segment_sizes),
                      job.arrival_time, job.is_merge, job.collection.has_value()});
}

void StepQueue::add_proof(Job& job, size_t node_index, Proof proof) {
  const TreeNode& node = job.nodes[node_index];
  TreeNode& parent = job.nodes[node.parent_index];
  parent.children[node.child_offset] = std::move(proof);
  if (++parent.proven_child_count < parent.children.size()) return;
  MergeInput merge;
  for (std::optional<Proof>& child : std::exchange(parent.children, {})) merge.children.push_back(std::move(*child));
  add_step(job, StepKind::merge, node.parent_index, std::move(merge));
}

std::vector<JobResult> StepQueue::start_partial_results(uint64_t job_id) {
  const auto found = jobs_.find(job_id);
  if (found == jobs_.end()) return {};
  Job& job = found->second;
  job.has_partial_results = true;
  std::vector<Proof> proofs;
  for (TreeNode& node : job.nodes) {
    for (std::optional<Proof>& child : std::exchange(node.children, {})) {
      if (child) proofs.push_back(std::move(*child));
    }
  }
  std::ranges::sort(proofs, {}, [](const Proof& proof) { return proof.statement.begin.transaction_index; });
  std::vector<MergeInput> runs;
  for (Proof& proof : proofs) {
    if (runs.empty() || runs.back().children.size() == job.merge_arity ||
        runs.back().children.back().statement.end != proof.statement.begin)
      runs.emplace_back();
    runs.back().children.push_back(std::move(proof));
  }
  std::vector<JobResult> results;
  for (MergeInput& run : runs) {
    if (run.children.size() == 1) {
      results.push_back({.job_id = job_id, .result = std::move(run.children.front()), .is_partial = true});
    } else {
      job.nodes.emplace_back();
      add_step(job, StepKind::merge, job.nodes.size() - 1, std::move(run));
    }
  }
  return results;
}

void StepQueue::cancel_job(uint64_t job_id) {
  const auto found = jobs_.find(job_id);
  if (found == jobs_.end()) return;
  const Job& job = found->second;
  for (const StepKind kind : {StepKind::merge, StepKind::split, StepKind::segment}) {
    steps_.erase(steps_.lower_bound({kind, job.height, job.sequence, 0}),
                 steps_.lower_bound({kind, job.height, job.sequence + 1, 0}));
  }
  size_ -= job.size;
  jobs_.erase(found);
}

void StepQueue::cancel_all_jobs() {
  while (!jobs_.empty()) cancel_job(jobs_.begin()->first);
}

std::vector<uint64_t> StepQueue::list_unstarted_jobs() const {
  std::vector<uint64_t> job_ids;
  for (const auto& [job_id, job] : jobs_) {
    if (!job.is_started) job_ids.push_back(job_id);
  }
  return job_ids;
}

void StepQueue::add_load(ProverLoad& load, const ProofProfile& profile) const {
  for (const auto& [key, step] : steps_) add_waiting_step(load, step, profile);
  for (const auto& [job_id, job] : jobs_) {
    for (const TreeNode& node : job.nodes) {
      if (node.proven_child_count < node.children.size())
        load.future_merges.push_back(compute_merged_child_cost(profile) * std::ssize(node.children));
    }
  }
}

Step StepQueue::take_next_step() {
  Step step = std::move(steps_.extract(steps_.begin()).mapped());
  jobs_.at(step.job_id).is_started = true;
  return step;
}

std::optional<JobResult> StepQueue::finish_step(const Step& step, Result<StepOutput> output) {
  const auto found = jobs_.find(step.job_id);
  if (found == jobs_.end() || found->second.sequence != step.job_sequence) return std::nullopt;
  Job& job = found->second;
  --job.step_count;
  if (!output) {
    cancel_job(step.job_id);
    return JobResult{step.job_id, std::move(output.error())};
  }
  if (auto* segments = std::get_if<std::vector<SegmentWitness>>(&*output)) {
    // Segments repeat the accounts and siblings that they share.
    size_t split_size = 0;
    for (size_t index = 0; index < segments->size(); ++index) {
      split_size += estimate_witness_size((*segments)[index]);
      add_step(job, StepKind::segment, job.leaf_indexes[index], std::move((*segments)[index]));
    }
    const size_t added_size =
        split_size - std::min(split_size, estimate_witness_size(std::get<SegmentWitness>(step.input)));
    job.size += added_size;
    size_ += added_size;
  } else if (job.collection) {
    job.collection->finish_merge(step.node_index, std::get<Proof>(std::move(*output)));
    return update_collection(job);
  } else if (job.has_partial_results && job.step_count > 0) {
    return JobResult{.job_id = step.job_id, .result = std::get<Proof>(std::move(*output)), .is_partial = true};
  } else if (!job.has_partial_results && step.node_index != 0) {
    add_proof(job, step.node_index, std::get<Proof>(std::move(*output)));
  } else {
    const auto queue_ms = static_cast<uint32_t>(job.queue_time / 1ms);
    cancel_job(step.job_id);
    return JobResult{.job_id = step.job_id, .result = std::get<Proof>(std::move(*output)), .queue_ms = queue_ms};
  }
  return std::nullopt;
}

}  // namespace proofledger
