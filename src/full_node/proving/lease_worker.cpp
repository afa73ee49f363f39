#include "proving/lease_worker.hpp"

#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

constexpr size_t task_count_max = 4096;

}  // namespace

void LeaseWorker::add_lease(const BlockKey& block, const Lease& lease) {
  if (tasks_.size() >= task_count_max) return;
  tasks_.try_emplace({block, lease.range}, Task{.segment_size = context_.costs.clamp_segment_size(lease.segment_size),
                                                .owner_index = lease.get_owner_index(),
                                                .grant_time = context_.holder.get_time(),
                                                .collection = lease.collection});
  if (lease.is_probe) probe_key_ = {block, lease.range};
}

void LeaseWorker::start_view(uint32_t leader_index) {
  leader_index_ = leader_index;
  std::erase_if(tasks_, [](const auto& entry) { return entry.second.id == 0; });
}

bool LeaseWorker::is_on_other_fork(const BlockKey& block) const {
  return block.height <= context_.pipeline.get_executed_height() && context_.pipeline.find_block(block) == nullptr;
}

bool LeaseWorker::is_obsolete(const TaskKey& key, const Task& task) const {
  if (key.block.height <= context_.get_settled_height()) return true;
  const TailBlock* block = context_.pipeline.find_block(key.block);
  // A grant can overtake the leader's head, so this producer may still have another fork at that height.
  if (block == nullptr) return task.id != 0;
  return key.range.begin >= key.range.end || key.range.end > get_full_range(*block->ordered->block).end;
}

bool LeaseWorker::deliver_existing_proof(const TaskKey& key) const {
  if (key == probe_key_ || context_.pipeline.find_block(key.block) == nullptr) return false;
  const Block& block = context_.get_block(key.block.height);
  if (leader_index_ == context_.holder.self_index) return context_.proofs.is_range_proven(block, key.range);
  return context_.proofs.resend_range(leader_index_, block, key.range);
}

void LeaseWorker::update() {
  uint64_t running_count = 0;
  for (auto entry = tasks_.begin(); entry != tasks_.end();) {
    if (is_obsolete(entry->first, entry->second) || deliver_existing_proof(entry->first)) {
      if (entry->second.id != 0) context_.provers.cancel_task(entry->second.id);
      entry->second.witness_stop_source.request_stop();
      entry = tasks_.erase(entry);
    } else {
      if (entry->second.id != 0) running_count += entry->first.range.get_size();
      ++entry;
    }
  }
  // An honest leader stays within one window, apart from repeated leases. The limit bounds the memory for witnesses.
  const uint64_t running_count_max = 2 * context_.costs.get_window_size(context_.provers.count_connected_threads());
  for (auto& [key, task] : tasks_) {
    if (running_count >= running_count_max || !context_.is_provable(key.block.height)) break;
    if (task.id != 0 || is_on_other_fork(key.block)) continue;
    start_task(key, task);
    running_count += key.range.get_size();
  }
}

void LeaseWorker::start_task(const TaskKey& key, Task& task) {
  task.id = context_.provers.create_task();
  task.start_time = context_.holder.get_time();
  context_.record_step("lease_wait", task.grant_time);
  record_trace_event("lease_started", key.block.height, key.range.get_size());
  const uint32_t segment_count = std::min(
      key.range.get_size(),
      context_.costs.count_segments(context_.get_range_weight(key.block.height, key.range), task.segment_size));
  const std::vector<JobPlan> jobs = context_.provers.plan_jobs(segment_count, task.segment_size, task.owner_index);
  if (task.collection && jobs.size() <= context_.costs.get_merge_arity()) {
    task.on_partial = [this, key, id = task.id](Proof proof) {
      if (is_running(key, id)) publish_proof(std::move(proof), tasks_.at(key).collection);
    };
  }
  prove_range(key, task.id, key.range, jobs, [this, key, id = task.id](Result<Proof> proof) {
    if (is_running(key, id)) finish_task(key, std::move(proof));
  });
}

bool LeaseWorker::is_running(const TaskKey& key, TaskId id) const {
  const auto found = tasks_.find(key);
  return found != tasks_.end() && found->second.id == id && context_.pipeline.find_block(key.block) != nullptr;
}

void LeaseWorker::prove_range(const TaskKey& key, TaskId id, const ProofRange& range, const std::vector<JobPlan>& jobs,
                              ProofCallback on_done) {
  uint64_t remaining_share = 0;
  for (const JobPlan& job : jobs) remaining_share += job.share;
  std::vector<std::pair<ProofRange, JobPlan>> parts;
  uint32_t begin = range.begin;
  for (JobPlan job : jobs) {
    const auto size =
        static_cast<uint32_t>(((range.end - begin) * job.share + (remaining_share / 2)) / remaining_share);
    remaining_share -= job.share;
    if (size == 0) continue;
    // Rounding can leave a job too few or too many transactions for its segments.
    job.segment_count = std::clamp(job.segment_count, context_.costs.count_segments(size, UINT32_MAX), size);
    parts.emplace_back(ProofRange{begin, begin + size}, job);
    begin += size;
  }
  const std::vector<ProofCallback> callbacks =
      context_.provers.merge_results(id, parts.size(), std::move(on_done), tasks_.at(key).on_partial);
  for (size_t index = 0; index < parts.size(); ++index)
    start_job(key, id, parts[index].first, parts[index].second, callbacks[index]);
}

void LeaseWorker::start_job(const TaskKey& key, TaskId id, const ProofRange& range, const JobPlan& plan,
                            const ProofCallback& on_done) {
  const uint32_t transaction_count = context_.get_block(key.block.height).descriptor.transaction_count;
  const SegmentRange witness_range{key.block.height, range.begin, std::min(range.end, transaction_count)};
  const auto submit_witness = [=, this](SegmentWitness witness) {
    if (!is_running(key, id)) return;
    context_.record_step(range.begin == key.range.begin ? "first_witness" : "later_witness", tasks_.at(key).start_time);
    context_.provers.submit_job(
        id, std::move(witness), plan.segment_count,
        [=, this](Result<Proof> proof) {
          if (!is_running(key, id)) return;
          if (!proof && proof.error().code == "job_too_large" && range.get_size() > 1) {
            const JobPlan half{.segment_count = (plan.segment_count + 1) / 2, .share = 1};
            return prove_range(key, id, range, {half, half}, on_done);
          }
          if (!proof && proof.error().code == "signature_invalid") {
            on_invalid_signature_(context_.pipeline.get_block(key.block.height).ordered, range);
          }
          on_done(std::move(proof));
        },
        plan.prover_index, tasks_.at(key).on_partial);
  };
  context_.pipeline.build_witness(witness_range, submit_witness, tasks_.at(key).witness_stop_source.get_token());
}

void LeaseWorker::finish_task(const TaskKey& key, Result<Proof> proof) {
  context_.record_step("lease", tasks_.at(key).grant_time);
  record_trace_event("lease_proven", key.block.height);
  ProverReport report = context_.provers.compute_report(tasks_.at(key).owner_index);
  report.lease_begin = key.range.begin;
  const std::optional<CollectionId> collection = tasks_.at(key).collection;
  tasks_.at(key).witness_stop_source.request_stop();
  tasks_.erase(key);
  context_.holder.request_update();
  if (proof) {
    on_proven_(key.block.height, key.range.begin, report);
    return publish_proof(std::move(*proof), collection, report);
  }
  context_.holder.runtime.logger.error("transactions {} to {} of block {} are unprovable: {}", key.range.begin,
                                       key.range.end - 1, key.block.height, proof.error().message);
}

void LeaseWorker::publish_proof(Proof proof, const std::optional<CollectionId>& collection,
                                const ProverReport& report) {
  if (collection) context_.provers.send_part(*collection, proof);
  context_.proofs.publish_proof(std::move(proof), report);
}

std::optional<Height> LeaseWorker::find_first_waiting_height() const {
  for (const auto& [key, task] : tasks_) {
    if (task.id == 0 && !is_on_other_fork(key.block)) return key.block.height;
  }
  return std::nullopt;
}

Duration LeaseWorker::get_longest_running_time() const {
  const TimePoint now = context_.holder.get_time();
  TimePoint earliest = now;
  for (const auto& [key, task] : tasks_) {
    if (task.id != 0) earliest = std::min(earliest, task.start_time);
  }
  return now - earliest;
}

}  // namespace proofledger
