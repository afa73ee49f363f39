#include "recovery/copy_counter.hpp"

#include "availability/holdings.hpp"

namespace proofledger {
namespace {

constexpr size_t retained_sample_count = 16;

}  // namespace

CopyCounter::CopyCounter(const RecoveryContext& context, BlockInventory& inventory, JobQueue& queue, Duration interval)
    : context_(context), inventory_(inventory), checker_(context, queue) {
  if (interval != 0s) context.holder.runtime.scheduler.schedule_periodic(interval, [this] { sample_block(); });
}

void CopyCounter::sample_block() {
  const Height last_height = std::exchange(settled_height_, context_.outcome_index.get_indexed_height());
  const Height pruned_height = context_.header_store.get_pruned_height();
  if (is_active_ || last_height <= pruned_height) return;
  is_active_ = true;
  const Height height = last_height - context_.holder.runtime.random.draw_uint64() % (last_height - pruned_height);
  std::set<uint32_t> holders = context_.list_claiming_holders(height, height);
  std::erase_if(holders, [&](uint32_t index) {
    const HolderStatus& status = context_.holder.peers.get_status(index);
    return status.history.is_sharding && !holds_block(status, height) &&
           !context_.shards.is_assigned(context_.shards.get_shard(height), index);
  });
  checker_.start_check(
      {.heights = {height},
       .holders = holders,
       .on_done = [this, claimed_count = holders.size() + 1](const Result<CustodyChecker::Report>& report) {
         is_active_ = false;
         if (report) handle_report(*report, claimed_count);
       }});
}

void CopyCounter::handle_report(const CustodyChecker::Report& report, uint64_t claimed_count) {
  for (const BlockKey& key : report.own.damaged_blocks) inventory_.mark_missing(key.height);
  if (report.own.stored_heights.empty()) return;
  ++sample_count_;
  const Height height = report.own.stored_heights.front();
  const auto is_local = [&](uint32_t index) {
    return height > context_.holder.peers.get_status(index).history.offload.height;
  };
  const uint64_t local_count =
      std::ranges::count_if(report.passed_holders, is_local) + (is_local(context_.holder.self_index) ? 1 : 0);
  // Each answer for an offloaded block proves block_copy_count_min copies, which may be the same for all.
  copy_counts_.push_back(local_count + (local_count <= report.passed_holders.size() ? block_copy_count_min : 0));
  const uint64_t expected_count = std::min<uint64_t>(claimed_count, block_copy_count_min);
  shortfall_count_ = expected_count - std::min(expected_count, copy_counts_.back());
  if (copy_counts_.size() > retained_sample_count) copy_counts_.pop_front();
}

void CopyCounter::add_status(NodeStatus& status) const {
  status.numbers["custody_samples_total"] = sample_count_;
  if (copy_counts_.empty()) return;
  status.numbers["block_copy_count"] = copy_counts_.back();
  status.numbers["block_copy_shortfall"] = shortfall_count_;
  status.numbers["block_copy_count_min"] = std::ranges::min(copy_counts_);
}

}  // namespace proofledger
