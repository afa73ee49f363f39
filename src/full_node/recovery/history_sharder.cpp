#include "recovery/history_sharder.hpp"

#include <numeric>

namespace proofledger {
namespace {

constexpr Duration poll_interval = 250ms;
/// Longer than the time that the tolerated number of silent holders can cost, one after another.
constexpr Duration failed_holder_delay = 30s;
/// A backfill of the index needs every block. The larger of these two ranges ahead of it is fetched.
constexpr uint64_t backfill_segment_count = 3;
constexpr uint64_t backfill_block_count_min = 128;

}  // namespace

HistorySharder::HistorySharder(const RecoveryContext& context, BlockInventory& inventory, const HistoryCursor& history,
                               JobQueue& queue, uint64_t unsharded_block_count)
    : context_(context),
      inventory_(inventory),
      history_(history),
      queue_(queue),
      unsharded_block_count_(unsharded_block_count),
      checker_(context, queue),
      retry_times_(producer_count_max, TimePoint::min()) {
  update_optional_heights();
}

HeightInterval HistorySharder::get_segment(Height height) const {
  const Height first_height = round_down(height - 1) + 1;
  return {first_height, first_height + context_.shards.get_segment_height_count()};
}

void HistorySharder::update_optional_heights() {
  if (!is_enabled()) return;
  const Height final_height = history_.needs_all_blocks() ? 0 : context_.header_store.get_last_header().height;
  Bounds bounds{.epoch = context_.holder.get_epoch(),
                .sharded_height = round_down(final_height - std::min(final_height, unsharded_block_count_)),
                .indexed_height = round_down(history_.get_queued_height())};
  if (const IndexGap gap = context_.outcome_index.get_gap(); gap.first_height != 0) {
    bounds.gap_heights = boost::icl::hull(get_segment(gap.first_height), get_segment(gap.last_height));
  }
  if (std::exchange(bounds_, bounds) == bounds) return;
  const Height backfill_height = bounds.indexed_height + 1;
  const uint64_t backfill_block_count = std::max(backfill_segment_count * context_.shards.get_segment_height_count(),
                                                 round_down(backfill_block_count_min));
  inventory_.set_optional_heights(
      context_.shards.list_unassigned_heights(context_.holder.self_index, bounds.sharded_height) - bounds.gap_heights -
      HeightInterval(backfill_height, backfill_height + backfill_block_count));
}

HeightSet HistorySharder::list_surplus_heights() const {
  return inventory_.get_optional_heights() - inventory_.get_omitted_heights() -
         HeightInterval(0, context_.header_store.get_pruned_height() + 1);
}

void HistorySharder::update(Height snapshot_height) {
  update_optional_heights();
  if (!is_enabled() || is_active_ || context_.holder.get_time() < next_time_ || !inventory_.is_checked()) return;
  next_time_ = context_.holder.get_time() + poll_interval;
  // A restart replays the blocks above the snapshot.
  const Height last_height = round_down(std::min(snapshot_height, context_.outcome_index.get_indexed_height()));
  const HeightSet surplus_heights = list_surplus_heights() & HeightInterval(0, last_height + 1);
  // A shard that too few holders have yet must not delay the later ones.
  for (Height height = 1;; height = context_.shards.get_shard(height).heights.upper()) {
    const auto interval = surplus_heights.lower_bound(HeightInterval(height, height + 1));
    if (interval == surplus_heights.end()) return;
    height = std::max(height, interval->lower());
    const HeightInterval heights = get_segment(height);
    if (std::set<uint32_t> holders = select_holders(heights); !holders.empty()) {
      return verify_blocks({context_.holder.get_epoch(), heights, std::move(holders)}, heights.lower());
    }
  }
}

// A holder that has decided to delete the segment, in this epoch or an earlier one, no longer claims it.
bool HistorySharder::claims_segment(uint32_t holder_index, const HeightInterval& heights) const {
  const HolderStatus& status = context_.holder.peers.get_status(holder_index);
  return status.epoch == context_.holder.get_epoch() &&
         context_.claims_heights(holder_index, heights.lower(), boost::icl::last(heights)) &&
         std::ranges::any_of(status.history.stored_ranges, [&](const HeightRange& range) {
           return range.begin <= heights.lower() && heights.upper() <= range.end;
         });
}

std::set<uint32_t> HistorySharder::select_holders(const HeightInterval& heights) const {
  std::set<uint32_t> holders;
  const ShardAssignment::Shard shard = context_.shards.get_shard(heights.lower());
  for (const uint32_t index : shard.ranking) {
    if (index == context_.holder.self_index) break;
    if (!context_.shards.is_assigned(shard, index) && context_.holder.get_time() < unassigned_retry_times_[index])
      continue;
    if (context_.holder.get_time() < retry_times_[index] || !claims_segment(index, heights)) continue;
    holders.insert(index);
    if (holders.size() < context_.shards.get_copy_count()) continue;
    std::vector<CustodyAttestation> signers(holders.size());
    std::ranges::transform(holders, signers.begin(), [](uint32_t signer) { return CustodyAttestation{signer}; });
    if (check_custody_policy(context_.holder.chain->membership, signers)) return holders;
  }
  return {};
}

bool HistorySharder::is_valid(const Verification& verification) const {
  return !context_.is_membership_changing(verification.epoch) && context_.host.has_current_state() &&
         boost::icl::contains(inventory_.get_optional_heights(), verification.heights) &&
         std::ranges::all_of(verification.holders,
                             [&](uint32_t index) { return claims_segment(index, verification.heights); });
}

void HistorySharder::verify_blocks(const Verification& verification, Height first_height) {
  is_active_ = is_valid(verification);
  if (!is_active_) return;
  if (first_height == verification.heights.upper()) return remove_segment(verification.heights);
  const Height end_height = std::min(verification.heights.upper(), first_height + check_height_count_max);
  std::vector<Height> heights(end_height - first_height);
  std::iota(heights.begin(), heights.end(), first_height);
  const auto on_done = [this, verification, end_height](const Result<CustodyChecker::Report>& report) {
    is_active_ = false;
    if (!report) return;
    if (report->own.stored_heights.empty() || report->passed_holders.size() == verification.holders.size()) {
      return verify_blocks(verification, end_height);
    }
    for (const uint32_t index : verification.holders) {
      if (std::ranges::count(report->passed_holders, index) != 0) continue;
      // An unassigned holder may have deleted its copy meanwhile.
      if (context_.shards.is_assigned(context_.shards.get_shard(end_height - 1), index)) {
        retry_times_[index] = context_.holder.get_time() + failed_holder_delay;
      } else if (claims_segment(index, verification.heights)) {
        unassigned_retry_times_[index] = context_.holder.get_time() + failed_holder_delay;
      }
    }
  };
  checker_.start_check({.heights = std::move(heights), .holders = verification.holders, .on_done = on_done});
}

void HistorySharder::remove_segment(const HeightInterval& heights) {
  context_.holder.runtime.logger.info("deleting the blocks {} to {}, which are assigned to other holders",
                                      heights.lower(), boost::icl::last(heights));
  inventory_.mark_missing(HeightSet(heights));
  is_removing_segment_ = true;
  queue_.submit(
      [this, heights] {
        // A snapshot is listed as soon as it is renamed, which can be before its name is durable.
        context_.holder.runtime.file_system.sync_directory(context_.snapshot_directory);
        context_.block_store.remove_segment(heights.lower());
      },
      [this] {
        is_active_ = is_removing_segment_ = false;
        next_time_ = TimePoint::min();
        context_.holder.request_update();
      });
}

void HistorySharder::add_status(NodeStatus& status) const {
  status.numbers["omitted_blocks"] = boost::icl::length(inventory_.get_omitted_heights());
  status.numbers["surplus_blocks"] = boost::icl::length(list_surplus_heights());
}

}  // namespace proofledger
