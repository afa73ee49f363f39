#include "producer/conflict_monitor.hpp"

#include "base/hex.hpp"
#include "chain/halt_recovery.hpp"

namespace proofledger {
namespace {

constexpr FileFormat conflict_format{{'P', 'L', 'C', 'O', 'N', 'F', 'L', 'T'}, 1};
/// Limits both the running checks and the deferred proofs.
constexpr size_t proof_count_max = 16;

struct Comparison {
  /// The headers from the first one that conflicts or is above the finalized height. None if the proof is invalid.
  FinalityProof remainder;
  /// Set if the first of them conflicts.
  std::optional<Hash> own_header_hash;
};

/// Skips the headers that are pruned or damaged here. Blocking.
Comparison compare_proof(FinalityProof proof, Height finalized_height, const HeaderStore& header_store,
                         const EpochSource& epochs) {
  const std::shared_ptr<const ChainContext> chain = epochs.find_chain(proof.certificate.vote.epoch);
  if (!chain || !verify_finality_proof(*chain, proof)) return {};
  std::optional<Hash> own_header_hash;
  const auto first = std::ranges::find_if(proof.headers, [&](const BlockHeader& header) {
    if (header.height > finalized_height) return true;
    const Result<BlockHeader> own_header = header_store.read_header(header.height);
    if (own_header && *own_header != header) own_header_hash = hash_header(*own_header);
    return own_header_hash.has_value();
  });
  proof.headers.erase(proof.headers.begin(), first);
  return {std::move(proof), own_header_hash};
}

}  // namespace

ConflictMonitor::ConflictMonitor(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      queue_(dependencies_.context.runtime.scheduler.create_job_queue("conflict-check", 1)),
      file_(dependencies_.context, dependencies_.path, conflict_format),
      conflict_(file_.read_value()) {
  if (conflict_ && conflict_->proof.headers.empty()) conflict_.reset();
}

void ConflictMonitor::handle_report(FinalityProof proof) {
  if (job_count_ < proof_count_max) check_proof(std::move(proof));
}

void ConflictMonitor::check_deferred_proofs() {
  while (!deferred_proofs_.empty() &&
         deferred_proofs_.begin()->first <= dependencies_.pipeline.get_finalized_height()) {
    check_proof(std::move(deferred_proofs_.extract(deferred_proofs_.begin()).mapped()));
  }
}

void ConflictMonitor::check_proof(FinalityProof proof) {
  ++job_count_;
  run_job(
      queue_,
      [this, proof = std::move(proof), height = dependencies_.pipeline.get_finalized_height()] {
        return compare_proof(proof, height, dependencies_.header_store, dependencies_.epochs);
      },
      [this](Comparison comparison) {
        --job_count_;
        auto& [remainder, own_header_hash] = comparison;
        if (own_header_hash) return record_conflict({std::move(remainder), *own_header_hash});
        if (remainder.headers.empty()) return;
        const Height height = remainder.headers.front().height;
        deferred_proofs_.try_emplace(height, std::move(remainder));
        if (deferred_proofs_.size() > proof_count_max) deferred_proofs_.erase(std::prev(deferred_proofs_.end()));
      });
}

void ConflictMonitor::record_conflict(FinalityConflict conflict) {
  const BlockHeader& header = conflict.proof.headers.front();
  if (is_loss_declared(header)) {
    ++declared_count_;
    return;
  }
  if (conflict_ && conflict_->proof.headers.front().height <= header.height) return;
  dependencies_.context.runtime.logger.error(
      "a client has a finality certificate for header {} at height {}, where this holder has {}; see {}",
      format_hex(hash_header(header)), header.height, format_hex(conflict.own_header_hash),
      dependencies_.path.string());
  file_.write_value(conflict, [] {});
  conflict_ = std::move(conflict);
}

// A generation's number is the time of its recovery, which a later rollback's blocks exceed.
bool ConflictMonitor::is_loss_declared(const BlockHeader& header) const {
  const Registry& registry = dependencies_.pipeline.get_executor().get_executed_registry();
  return std::ranges::any_of(registry.generations, [&](const Generation& generation) {
    return generation.lock_height < header.height && header.timestamp_ms / milliseconds_per_view <= generation.number;
  });
}

void ConflictMonitor::add_status(NodeStatus& status) const {
  status.numbers["declared_conflicts_total"] = declared_count_;
  status.numbers["conflict_height"] = 0;
  if (!conflict_) return;
  const BlockHeader& header = conflict_->proof.headers.front();
  if (is_loss_declared(header)) return;
  status.numbers["conflict_height"] = header.height;
  status.labels["conflict_header_hash"] = format_hex(hash_header(header));
  status.labels["conflict_own_header_hash"] = format_hex(conflict_->own_header_hash);
}

}  // namespace proofledger
