#include "recovery/block_restorer.hpp"

namespace proofledger {
namespace {

/// Both windows together stay within the requests that one BlockServer queues for a holder.
constexpr ptrdiff_t repair_window_size = 24;
constexpr ptrdiff_t probe_window_size = 4;
constexpr size_t repair_count_max = 64;
constexpr Duration responsive_delay_max = 1s;
constexpr Duration probe_timeout = 10s;
constexpr Duration header_retry_delay = 50ms;

void append_ranges(std::deque<HeightRange>& plan, const HeightSet& heights) {
  for (const HeightInterval& interval : heights) plan.push_back({interval.lower(), interval.upper()});
}

}  // namespace

BlockRestorer::BlockRestorer(const RecoveryContext& context, BlockInventory& inventory, BlockFetcher& fetcher)
    : context_(context),
      inventory_(inventory),
      fetcher_(fetcher),
      queue_(context.holder.runtime.scheduler.create_job_queue("block-restore", 1)) {}

HeightSet BlockRestorer::get_needed_heights() const {
  return inventory_.get_missing_heights() - HeightInterval(0, context_.expiring_height + 1);
}

void BlockRestorer::check_block(Height height) {
  if (height <= context_.block_store.get_offloaded_height() || height > context_.pipeline.get_finalized_height() ||
      !inventory_.is_stored(height))
    return;
  if (repairs_.size() < repair_count_max) repairs_.try_emplace(height, Repair{context_.holder.get_time()});
}

void BlockRestorer::update() {
  if (context_.holder.get_time() >= next_plan_time_) plan_repairs();
  for (auto entry = repairs_.begin(); entry != repairs_.end();) {
    entry = update_repair(entry->first, entry->second) ? std::next(entry) : repairs_.erase(entry);
  }
  const ptrdiff_t probe_count = std::ranges::count_if(
      repairs_, [&](const auto& entry) { return boost::icl::contains(unobtainable_heights_, entry.first); });
  start_repairs(plan_, repair_window_size - (std::ssize(repairs_) - probe_count));
  start_repairs(probe_plan_, probe_window_size - probe_count);
}

Height BlockRestorer::find_reported_height() const {
  const PeerTable& peers = context_.holder.peers;
  Height height = context_.pipeline.get_finalized_height();
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    if (index == context_.holder.self_index || context_.get_holder(index).is_vacant()) continue;
    const HistoryClaim& claim = peers.get_status(index).history;
    if (!peers.is_live(index) || claim.state < HistoryState::restoring ||
        claim.stored_ranges.size() == stored_range_count_max) {
      return 0;
    }
    height = std::min(height, claim.finalized_height);
  }
  return height;
}

void BlockRestorer::plan_repairs() {
  plan_.clear();
  probe_plan_.clear();
  const HeightSet needed_heights = get_needed_heights();
  unobtainable_heights_ = needed_heights;
  if (needed_heights.empty()) return lost_heights_.clear();
  next_plan_time_ = context_.holder.get_time() + holder_status_interval;

  const PeerTable& peers = context_.holder.peers;
  std::vector<HeightSet> holdings;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    if (index == context_.holder.self_index || !peers.is_live(index)) continue;
    holdings.push_back(get_held_heights(peers.get_status(index)));
    if (fetcher_.get_sources().estimate_delay(index) < responsive_delay_max) unobtainable_heights_ -= holdings.back();
  }
  const std::vector<HeightSet> groups = group_by_copy_count(needed_heights, holdings);
  // A height stays lost while a holder is down, and until one claims it.
  lost_heights_ += HeightInterval(0, find_reported_height() + 1);
  lost_heights_ &= groups.front();
  for (const HeightSet& heights : std::span(groups).subspan(1)) {
    append_ranges(plan_, heights - unobtainable_heights_);
    append_ranges(probe_plan_, heights & unobtainable_heights_);
  }
  append_ranges(probe_plan_, groups.front() - lost_heights_);
}

void BlockRestorer::start_repairs(std::deque<HeightRange>& plan, ptrdiff_t count_max) {
  for (ptrdiff_t count = 0; count < count_max && !plan.empty();) {
    const Height height = plan.front().begin++;
    if (plan.front().begin == plan.front().end) plan.pop_front();
    if (!inventory_.is_missing(height) || repairs_.contains(height)) continue;
    read_block(height, repairs_.emplace(height, Repair{context_.holder.get_time()}).first->second);
    ++count;
  }
}

bool BlockRestorer::update_repair(Height height, Repair& repair) {
  if (repair.is_in_job) return true;
  if (repair.key && !fetcher_.is_repairing(*repair.key)) {
    inventory_.mark_stored(height);
    return false;
  }
  const TimePoint now = context_.holder.get_time();
  if (height <= std::max({context_.expiring_height, context_.header_store.get_pruned_height(),
                          context_.block_store.get_offloaded_height()}) ||
      boost::icl::contains(inventory_.get_omitted_heights(), height) ||
      (now >= repair.start_time + probe_timeout && boost::icl::contains(unobtainable_heights_, height))) {
    return repair.key && !fetcher_.cancel_repair(*repair.key);
  }
  if (!repair.key && now >= repair.next_read_time) read_block(height, repair);
  return true;
}

void BlockRestorer::read_block(Height height, Repair& repair) {
  repair.is_in_job = true;
  // The key of the final block, or nothing if that block is intact.
  using MissingKey = std::optional<BlockKey>;
  run_job(
      queue_,
      [this, height] {
        return context_.header_store.read_header(height).map([&](const BlockHeader& header) {
          const BlockKey key{height, header.ordering_id};
          return context_.block_store.read_block(key) ? MissingKey() : key;
        });
      },
      [this, height, &repair](const Result<MissingKey>& key) {
        context_.holder.request_update();
        repair.is_in_job = false;
        if (!key) {
          // The failed read has started the repair of the header.
          repair.next_read_time = context_.holder.get_time() + header_retry_delay;
          inventory_.mark_missing(height);
        } else if (*key) {
          repair.key = *key;
          inventory_.mark_missing(height);
          fetcher_.request_repair(**key);
        } else {
          inventory_.mark_stored(height);
          repairs_.erase(height);
        }
      });
}

}  // namespace proofledger
