// The part of EpochTracker that compares the stored hand-overs of a stalled replica with those of bootstrap endpoints.
// After a lost change of the holders, it has no other link on which to compare hashes.

#include <algorithm>

#include "membership/epoch_tracker.hpp"

namespace proofledger {
namespace {

/// Several empty blocks of an idle ledger.
constexpr Duration stall_timeout = 15s;
constexpr Duration comparison_interval = 60s;

struct Comparison {
  /// The stored hand-overs before this epoch equal the endpoint's.
  Epoch epoch = 0;
  /// The endpoint's verified hand-overs from `epoch` on, if the stored one of `stored_proof` differs.
  std::optional<HandoverCandidates::Candidate> other_chain;
  FinalityProof stored_proof;
};

/// Blocking.
Comparison compare_with_store(const HandoverStore& store, Epoch first_epoch, const std::vector<Handover>& handovers) {
  const std::vector<Handover> stored = store.read_handovers(first_epoch, handover_batch_size_max);
  const auto get_header = [](const Handover& handover) { return handover.finality.headers.front(); };
  const auto [own, other] = std::ranges::mismatch(stored, handovers, {}, get_header, get_header);
  Comparison comparison{.epoch = first_epoch + static_cast<Epoch>(own - stored.begin())};
  if (own == stored.end() || other == handovers.end()) return comparison;
  const std::shared_ptr<const ChainContext> chain = store.find_chain(comparison.epoch);
  if (!chain) return comparison;
  if (auto candidate = HandoverCandidates::verify_candidate(chain, {other, handovers.end()})) {
    comparison.other_chain = std::move(*candidate);
    comparison.stored_proof = own->finality;
  }
  return comparison;
}

}  // namespace

bool EpochTracker::is_comparing() const {
  return dependencies_.role == NodeRole::replica && dependencies_.on_handover_refuted &&
         compared_epoch_ < stored_epoch_ && dependencies_.runtime.scheduler.get_time() >= comparison_time_;
}

void EpochTracker::postpone_comparison() {
  comparison_time_ = dependencies_.runtime.scheduler.get_time() + stall_timeout;
  compared_epoch_ = 0;
}

void EpochTracker::compare_handovers(const std::vector<Handover>& handovers) {
  if (handovers.empty() || handovers.front().delta.epoch != compared_epoch_ || std::exchange(has_comparison_job_, true))
    return;
  run_job(
      read_queue_,
      [&store = dependencies_.store, epoch = compared_epoch_, handovers] {
        return compare_with_store(store, epoch, handovers);
      },
      [this](const Comparison& comparison) {
        has_comparison_job_ = false;
        if (!is_comparing()) return;
        if (const auto& other_chain = comparison.other_chain) {
          if (candidates_.count_reported_handovers(*other_chain, {}, /*trusts_any_pair=*/false) != 0) {
            dependencies_.runtime.logger.warn("the holders have another hand-over of epoch {}", comparison.epoch);
            return dependencies_.on_handover_refuted(comparison.stored_proof);
          }
          add_bootstrap_addresses(*other_chain->chain);
        }
        compared_epoch_ = comparison.epoch;
        if (compared_epoch_ == stored_epoch_) {
          comparison_time_ = dependencies_.runtime.scheduler.get_time() + comparison_interval;
          compared_epoch_ = 0;
        }
        if (peers_.contains(bootstrap_peer)) send_status(bootstrap_peer);
      });
}

}  // namespace proofledger
