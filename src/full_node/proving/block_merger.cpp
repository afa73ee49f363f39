#include "proving/block_merger.hpp"

namespace proofledger {

void BlockMerger::merge_block(const BlockKey& key, const std::vector<const Proof*>& pieces) {
  const BlockHeader* parent = context_.pipeline.find_header(key.height - 1);
  if (parent == nullptr || tasks_.contains(key)) return;
  if (const Checkpoint boundary = make_boundary_checkpoint(*parent); pieces.front()->statement.begin != boundary) {
    context_.proofs.remove_contradicting_proofs(key, boundary);
    return context_.holder.request_update();
  }
  const TaskId task = tasks_[key] = context_.provers.create_task();
  std::vector<Proof> proofs;
  for (const Proof* piece : pieces) {
    if (!proofs.empty() && piece->statement.begin != proofs.back().statement.end) {
      return resolve_conflict(key, piece->statement.begin.transaction_index);
    }
    proofs.push_back(*piece);
  }
  context_.provers.merge_proofs(task, std::move(proofs),
                                [this, key, start_time = context_.holder.get_time()](Result<Proof> proof) {
                                  context_.record_step("block_merge", start_time);
                                  tasks_.erase(key);
                                  if (proof) return context_.proofs.publish_proof(std::move(*proof));
                                  context_.holder.runtime.logger.error("cannot merge the proofs of block {}: {}",
                                                                       key.height, proof.error().message);
                                });
}

void BlockMerger::resolve_conflict(const BlockKey& key, uint32_t transaction_index) {
  context_.pipeline.compute_checkpoint(key.height, transaction_index, [this, key](const Checkpoint& checkpoint) {
    tasks_.erase(key);
    context_.proofs.remove_contradicting_proofs(key, checkpoint);
    context_.holder.request_update();
  });
}

void BlockMerger::update(Height proven_height) {
  std::erase_if(tasks_, [&](const auto& entry) {
    if (entry.first.height > proven_height && context_.pipeline.find_block(entry.first) != nullptr) return false;
    context_.provers.cancel_task(entry.second);
    return true;
  });
}

}  // namespace proofledger
