#include "proving/block_merger.hpp"

namespace proofledger {
namespace {

/// While only this many ranges are missing, runs shorter than the arity are merged too.
constexpr size_t last_range_count = 2;
constexpr Duration collection_backoff_min = 200ms;
constexpr Duration collection_backoff_max = 30s;

}  // namespace

std::optional<CollectionId> BlockMerger::start_collection(const BlockKey& key) {
  if (!context_.costs.has_short_merges() || context_.holder.get_time() < collection_resume_time_ ||
      collections_.contains(key))
    return find_collection(key);
  const TaskId task = context_.provers.create_task();
  const auto id = context_.provers.start_collection(task, key.height, [this, key](Result<Proof> proof) {
    context_.holder.request_update();
    if (proof) {
      collections_.at(key).proof = std::move(*proof);
    } else {
      collections_.erase(key);
      suspend_collections();
    }
  });
  if (id) collections_[key] = {*id, task};
  return id;
}

std::optional<CollectionId> BlockMerger::find_collection(const BlockKey& key) const {
  const auto found = collections_.find(key);
  return found == collections_.end() ? std::nullopt : std::optional(found->second.id);
}

bool BlockMerger::wait_for_collection(const BlockKey& key) {
  const auto found = collections_.find(key);
  if (found == collections_.end()) return false;
  std::optional<TimePoint>& due_time = found->second.due_time;
  const HolderContext& holder = context_.holder;
  if (!due_time) {
    // The last parts rarely need more levels of merges.
    const Duration timeout = 3 * context_.costs.get_merge_arity() * context_.costs.get_merged_child_cost();
    due_time = holder.get_time() + timeout;
    holder.runtime.scheduler.schedule(timeout, holder.request_update);
  }
  return holder.get_time() < *due_time;
}

bool BlockMerger::publish_collected_proof(const BlockKey& key, Collection& collection) {
  const BlockHeader* parent = context_.pipeline.find_header(key.height - 1);
  if (!collection.proof || parent == nullptr) return false;
  const Statement& statement = collection.proof->statement;
  if (statement.begin != make_boundary_checkpoint(*parent) ||
      statement.end.sealed_block.ordering_id != key.ordering_id) {
    suspend_collections();
    return true;
  }
  context_.proofs.publish_proof(std::move(*collection.proof));
  return true;
}

// Any lessee can make a collection fail, and cannot be blamed for it.
void BlockMerger::suspend_collections() {
  const TimePoint now = context_.holder.get_time();
  if (now < collection_resume_time_) return;
  const bool has_failed_again =
      now - collection_resume_time_ < std::max(collection_backoff_, 2 * collection_backoff_min);
  collection_backoff_ = has_failed_again
                            ? std::clamp(2 * collection_backoff_, collection_backoff_min, collection_backoff_max)
                            : collection_backoff_min;
  collection_resume_time_ = now + collection_backoff_;
}

void BlockMerger::merge_block(const BlockKey& key, const std::vector<const Proof*>& pieces) {
  const BlockHeader* parent = context_.pipeline.find_header(key.height - 1);
  if (parent == nullptr || tasks_.contains(key)) return;
  if (const Checkpoint boundary = make_boundary_checkpoint(*parent); pieces.front()->statement.begin != boundary) {
    context_.proofs.remove_contradicting_proofs(key, boundary);
    return context_.holder.request_update();
  }
  for (size_t index = 1; index < pieces.size(); ++index) {
    const Checkpoint& begin = pieces[index]->statement.begin;
    if (begin != pieces[index - 1]->statement.end) return resolve_conflict(key, begin.transaction_index);
  }
  if (wait_for_collection(key)) return;
  std::vector<Proof> proofs;
  for (const Proof* child : apply_early_merges(key, pieces)) {
    if (child == nullptr) return;
    proofs.push_back(*child);
  }
  const TaskId task = tasks_[key] = context_.provers.create_task();
  context_.provers.merge_proofs(task, std::move(proofs),
                                [this, key, start_time = context_.holder.get_time()](Result<Proof> proof) {
                                  context_.record_step("block_merge", start_time);
                                  tasks_.erase(key);
                                  if (collections_.contains(key)) suspend_collections();
                                  if (proof) return context_.proofs.publish_proof(std::move(*proof));
                                  context_.holder.runtime.logger.error("cannot merge the proofs of block {}: {}",
                                                                       key.height, proof.error().message);
                                });
}

void BlockMerger::merge_early(const BlockKey& key, const std::vector<const Proof*>& pieces, size_t missing_count) {
  if (collections_.contains(key)) return;
  const size_t arity = context_.costs.get_merge_arity();
  // One cheap merge of all ranges takes less than the round trip of an early one.
  if (pieces.size() + missing_count <= arity || context_.costs.get_merged_child_cost() < early_child_cost_min) return;
  const size_t child_count_min = missing_count <= last_range_count ? 2 : arity;
  std::vector<std::vector<const Proof*>> runs(1);
  for (const Proof* child : apply_early_merges(key, pieces)) {
    const std::vector<const Proof*>& run = runs.back();
    if (child == nullptr || run.size() == arity ||
        (!run.empty() && run.back()->statement.end != child->statement.begin))
      runs.emplace_back();
    if (child != nullptr) runs.back().push_back(child);
  }
  // Starting a merge invalidates the pointers.
  std::vector<std::vector<Proof>> merges;
  for (const std::vector<const Proof*>& run : runs) {
    if (run.size() < child_count_min) continue;
    merges.emplace_back();
    for (const Proof* child : run) merges.back().push_back(*child);
  }
  for (std::vector<Proof>& children : merges) start_early_merge(key, std::move(children));
}

std::vector<const Proof*> BlockMerger::apply_early_merges(const BlockKey& key,
                                                          const std::vector<const Proof*>& pieces) const {
  const auto found = early_merges_.find(key);
  if (found == early_merges_.end()) return pieces;
  std::vector<const Proof*> children;
  for (auto piece = pieces.begin(); piece != pieces.end(); ++piece) {
    const auto first = piece;
    children.push_back(*first);
    for (const EarlyMerge& merge : found->second) {
      if (merge.begin != (*first)->statement.begin) continue;
      const auto last =
          std::find_if(piece, pieces.end(), [&](const Proof* other) { return other->statement.end == merge.end; });
      if (last == pieces.end()) continue;
      piece = last;
      children.back() = merge.proof ? &*merge.proof : nullptr;
    }
  }
  return children;
}

void BlockMerger::start_early_merge(const BlockKey& key, std::vector<Proof> children) {
  const TaskId task = context_.provers.create_task();
  early_merges_[key].push_back({children.front().statement.begin, children.back().statement.end, task});
  context_.provers.merge_proofs(task, std::move(children), [this, key, task](Result<Proof> proof) {
    std::vector<EarlyMerge>& merges = early_merges_.at(key);
    const auto merge = std::ranges::find(merges, task, &EarlyMerge::task);
    if (proof) {
      merge->proof = std::move(*proof);
      context_.holder.request_update();
    } else {
      merges.erase(merge);
    }
  });
}

void BlockMerger::resolve_conflict(const BlockKey& key, uint32_t transaction_index) {
  tasks_[key] = context_.provers.create_task();
  context_.pipeline.compute_checkpoint(key.height, transaction_index, [this, key](const Checkpoint& checkpoint) {
    tasks_.erase(key);
    context_.proofs.remove_contradicting_proofs(key, checkpoint);
    context_.holder.request_update();
  });
}

void BlockMerger::update(Height proven_height) {
  const auto is_needed = [&](const BlockKey& key) {
    return key.height > proven_height && context_.pipeline.find_block(key) != nullptr;
  };
  for (auto entry = collections_.begin(); entry != collections_.end();) {
    if (is_needed(entry->first) && !publish_collected_proof(entry->first, entry->second)) {
      ++entry;
      continue;
    }
    context_.provers.cancel_task(entry->second.task);
    entry = collections_.erase(entry);
  }
  std::erase_if(early_merges_, [&](const auto& entry) {
    if (is_needed(entry.first)) return false;
    for (const EarlyMerge& merge : entry.second) context_.provers.cancel_task(merge.task);
    return true;
  });
  std::erase_if(tasks_, [&](const auto& entry) {
    if (is_needed(entry.first)) return false;
    context_.provers.cancel_task(entry.second);
    return true;
  });
}

}  // namespace proofledger
