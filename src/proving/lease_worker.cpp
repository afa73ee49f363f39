#include "proving/lease_worker.hpp"

namespace proofledger {
namespace {

constexpr size_t task_count_max = 4096;
constexpr size_t witness_size_max = message_size_max / 2;

size_t estimate_size(const SegmentWitness& witness) {
  size_t size = witness.transactions.size() * sizeof(Transaction) + witness.state_siblings.size() * sizeof(Hash);
  for (const Account& account : witness.accounts)
    size += sizeof(Account) + account.used_nonces.size() * sizeof(NonceRange) + account.nonce_tree.size();
  return size;
}

}  // namespace

void LeaseWorker::add_lease(const BlockKey& block, const Lease& lease) {
  if (tasks_.size() >= task_count_max) return;
  tasks_.try_emplace({block, lease.range}, Task{.segment_size = context_.costs.clamp_segment_size(lease.segment_size)});
}

void LeaseWorker::start_view() {
  std::erase_if(tasks_, [](const auto& entry) { return entry.second.id == 0; });
}

bool LeaseWorker::is_on_other_fork(const BlockKey& block) const {
  return block.height <= context_.pipeline.get_executed_height() && context_.pipeline.find_block(block) == nullptr;
}

bool LeaseWorker::is_obsolete(const TaskKey& key, const Task& task) const {
  const TailBlock* block = context_.pipeline.find_block(key.block);
  // A grant can overtake the leader's head, so this producer may still have another fork at that height.
  if (block == nullptr) return task.id != 0 || key.block.height <= context_.pipeline.get_finalized_height();
  return key.range.begin >= key.range.end || key.range.end > get_full_range(*block->ordered->block).end ||
         context_.proofs.is_range_proven(*block->ordered->block, key.range);
}

void LeaseWorker::update() {
  uint64_t running_count = 0;
  for (auto entry = tasks_.begin(); entry != tasks_.end();) {
    if (is_obsolete(entry->first, entry->second)) {
      if (entry->second.id != 0) context_.provers.cancel_task(entry->second.id);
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
  const uint32_t segment_count = (key.range.get_size() + task.segment_size - 1) / task.segment_size;
  prove_range(key, task.id, key.range, segment_count, [this, key](Proof proof) { finish_task(key, std::move(proof)); });
}

bool LeaseWorker::is_running(const TaskKey& key, TaskId id) const {
  const auto found = tasks_.find(key);
  return found != tasks_.end() && found->second.id == id && context_.pipeline.find_block(key.block) != nullptr;
}

void LeaseWorker::prove_range(const TaskKey& key, TaskId id, const ProofRange& range, uint32_t segment_count,
                              const ProofHandler& on_proven) {
  if (segment_count == 1) return prove_segment(key, id, range, on_proven);

  const uint32_t arity = context_.costs.get_merge_arity();
  uint32_t child_segment_count_max = 1;
  while (child_segment_count_max * arity < segment_count) child_segment_count_max *= arity;
  const uint32_t child_count = (segment_count + child_segment_count_max - 1) / child_segment_count_max;
  const auto get_boundary = [&](uint64_t segment_index) {
    return range.begin + static_cast<uint32_t>(segment_index * range.get_size() / segment_count);
  };
  struct Merge {
    std::vector<Proof> children;
    uint32_t pending_count = 0;
    ProofHandler on_proven;
  };
  const auto merge = std::make_shared<Merge>(Merge{std::vector<Proof>(child_count), child_count, on_proven});
  for (uint32_t index = 0; index < child_count; ++index) {
    const auto begin = static_cast<uint32_t>(uint64_t{index} * segment_count / child_count);
    const auto end = static_cast<uint32_t>(uint64_t{index + 1} * segment_count / child_count);
    prove_range(key, id, {get_boundary(begin), get_boundary(end)}, end - begin, [=, this](Proof proof) {
      merge->children[index] = std::move(proof);
      if (--merge->pending_count == 0)
        submit_job(key, id, range, MergeInput{std::move(merge->children)}, merge->on_proven);
    });
  }
}

void LeaseWorker::prove_segment(const TaskKey& key, TaskId id, const ProofRange& segment,
                                const ProofHandler& on_proven) {
  const uint32_t transaction_count = context_.get_block(key.block.height).descriptor.transaction_count;
  const SegmentRange range{key.block.height, segment.begin, std::min(segment.end, transaction_count)};
  context_.pipeline.build_witness(range, [=, this](SegmentWitness witness) {
    if (!is_running(key, id)) return;
    // Senders with many nonce ranges can make a witness exceed the message size.
    if (segment.get_size() > 1 && estimate_size(witness) > witness_size_max) {
      return prove_range(key, id, segment, 2, on_proven);
    }
    submit_job(key, id, segment, std::move(witness), on_proven);
  });
}

void LeaseWorker::submit_job(const TaskKey& key, TaskId id, const ProofRange& range, JobInput input,
                             const ProofHandler& on_proven) {
  context_.provers.submit_job(id, std::move(input), [=, this](Result<Proof> proof) {
    if (!is_running(key, id)) return;
    if (proof) return on_proven(std::move(*proof));
    if (proof.error().code == "signature_invalid") {
      on_invalid_signature_(context_.pipeline.get_block(key.block.height).ordered, range);
    }
    context_.provers.cancel_task(id);
    finish_task(key, std::move(proof));
  });
}

void LeaseWorker::finish_task(const TaskKey& key, Result<Proof> proof) {
  tasks_.erase(key);
  context_.holder.request_update();
  if (proof) return context_.proofs.publish_proof(std::move(*proof));
  context_.holder.runtime.logger.error("transactions {} to {} of block {} are unprovable: {}", key.range.begin,
                                       key.range.end - 1, key.block.height, proof.error().message);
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
