#include "availability/finality_sync_tracker.hpp"

#include <algorithm>

#include "chain/release_quorum.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {

FinalitySyncTracker::FinalitySyncTracker(const HolderContext& context, HeaderStore& header_store, Callback on_synced)
    : context_(context),
      header_store_(header_store),
      on_synced_(std::move(on_synced)),
      queue_(context.runtime.scheduler.create_job_queue("header-sync", sync_operation_count_max)),
      heights_(producer_count_max) {
  heights_[context.self_index] = header_store.get_last_header().height;
}

void FinalitySyncTracker::start_sync() {
  const Height height = header_store_.get_last_header().height;
  if (running_operation_count_ != 0 || height <= get_own_height()) return;
  // Receipts and reads wait for the running sync and the next one, so the files are synced in parallel.
  for (Callback& operation : list_sync_operations(header_store_)) {
    ++running_operation_count_;
    queue_.submit(std::move(operation), [this, height] {
      if (--running_operation_count_ != 0) return;
      heights_[context_.self_index] = height;
      on_synced_();
      start_sync();
    });
  }
}

Height FinalitySyncTracker::get_quorum_height() const {
  const Membership& membership = context_.chain->membership;
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (!membership.producers[index].is_vacant()) indexes.push_back(index);
  }
  std::ranges::sort(indexes, std::greater(), [this](uint32_t index) { return heights_[index]; });
  const auto get_domain = [&](uint32_t index) { return membership.producers[index].failure_domain; };
  // Every membership has three failure domains.
  const uint32_t other_domain_index =
      *std::ranges::find_if(indexes, [&](uint32_t index) { return get_domain(index) != get_domain(indexes.front()); });
  return std::min(heights_[indexes[compute_release_count(membership) - 1]], heights_[other_domain_index]);
}

}  // namespace proofledger
