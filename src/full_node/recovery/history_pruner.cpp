#include "recovery/history_pruner.hpp"

#include "history/pruned_timestamps.hpp"
#include "recovery/copy_map.hpp"
#include "storage/pruned_height_file.hpp"

namespace proofledger {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr Duration failure_delay = 2s;

HeightSet make_height_set(const HeightRange& range) {
  return HeightSet(HeightInterval(range.begin, range.end));
}

}  // namespace

HistoryPruner::HistoryPruner(RecoveryContext& context, JobQueue& queue, const RetentionPolicy& policy)
    : context_(context),
      queue_(queue),
      policy_(policy),
      checker_(context, queue),
      verified_height_(context.header_store.get_pruned_height()) {
  if (verified_height_ != 0) prune_stores(verified_height_);
}

std::set<uint32_t> HistoryPruner::list_archives(Height last_height) const {
  const Height first_height = context_.header_store.get_pruned_height() + 1;
  auto indexes = context_.list_claiming_holders(first_height, last_height);
  const HeightSet own_heights =
      HeightSet(HeightInterval(first_height, last_height + 1)) - make_height_set(context_.get_index_gap());
  // Custody checks cover blocks, but a receipt also needs results, which cannot be recomputed after a lost block.
  std::erase_if(indexes, [&](uint32_t index) {
    return !context_.get_holder(index).is_archive ||
           boost::icl::intersects(own_heights, make_height_set(context_.holder.peers.get_status(index).index_gap));
  });
  return indexes;
}

bool HistoryPruner::are_enough_archives(const auto& holder_indexes) const {
  std::set<uint32_t> failure_domains;
  for (const uint32_t index : holder_indexes) failure_domains.insert(context_.get_holder(index).failure_domain);
  return failure_domains.size() >= policy_.archive_count;
}

bool HistoryPruner::can_prune() const {
  if (!is_enabled()) return false;
  std::vector<uint32_t> archive_indexes;
  for (uint32_t index = 0; index < context_.holder.chain->membership.producers.size(); ++index) {
    if (context_.get_holder(index).is_archive) archive_indexes.push_back(index);
  }
  return are_enough_archives(archive_indexes);
}

Height HistoryPruner::find_claimed_height(Height height_max) const {
  Height claimed_height = 0;
  for (const uint32_t index : list_archives(0)) {
    const Height height = round_down(std::min(height_max, context_.holder.peers.get_status(index).indexed_height));
    if (height > claimed_height && are_enough_archives(list_archives(height))) claimed_height = height;
  }
  return claimed_height;
}

void HistoryPruner::update(Height snapshot_height) {
  if (is_active_) return;
  if (std::exchange(snapshot_height_, snapshot_height) == snapshot_height && context_.holder.get_time() < next_time_)
    return;
  const Height pruned_height = context_.header_store.get_pruned_height();
  // A discarded index starts at height 0 again.
  if (context_.outcome_index.get_indexed_height() < pruned_height) return prune_stores(pruned_height);
  if (!is_enabled() || snapshot_height == 0) return;

  const Height finalized_height = context_.pipeline.get_finalized_height();
  // The header of the snapshot stays, because a start compares their state roots.
  const Height released_height =
      round_down(std::min(snapshot_height - 1, finalized_height - std::min(finalized_height, policy_.block_count)));
  overdue_block_count_ = released_height - std::min(released_height, pruned_height);
  const Height target_height = overdue_block_count_ == 0 ? 0 : find_claimed_height(released_height);
  context_.expiring_height = has_failed_ ? 0 : target_height;
  if (verified_height_ == pruned_height) verification_epoch_ = context_.holder.get_epoch();
  if (target_height > verified_height_ && !is_membership_changing()) return verify_next_blocks(target_height);
  // What was verified must not be relied on after a pause.
  verified_height_ = pruned_height;
  next_time_ = context_.holder.get_time() + poll_interval;
}

void HistoryPruner::verify_next_blocks(Height target_height) {
  is_active_ = true;
  run_job(
      queue_, [this, height = verified_height_ + 1] { return context_.block_store.list_next_blocks(height); },
      [this, target_height](const std::vector<BlockKey>& keys) {
        std::vector<Height> heights;
        for (const BlockKey& key : keys) {
          if (key.height > target_height || heights.size() == check_height_count_max) break;
          if (heights.empty() || heights.back() != key.height) heights.push_back(key.height);
        }
        if (heights.empty()) return finish_verification(target_height);
        check_archives(std::move(heights));
      });
}

void HistoryPruner::check_archives(std::vector<Height> heights) {
  const Height last_height = heights.back();
  const auto on_done = [this, last_height](const Result<CustodyChecker::Report>& report) {
    if (report && (report->own.stored_heights.empty() || are_enough_archives(report->passed_holders))) {
      return finish_verification(last_height);
    }
    is_active_ = false;
    has_failed_ = true;
    context_.expiring_height = 0;
    verified_height_ = context_.header_store.get_pruned_height();
    next_time_ = context_.holder.get_time() + failure_delay;
  };
  checker_.start_check({.heights = std::move(heights),
                        .holders = list_archives(last_height),
                        .is_sufficient = [this](auto indexes) { return are_enough_archives(indexes); },
                        .on_done = on_done});
}

void HistoryPruner::finish_verification(Height height) {
  is_active_ = false;
  verified_height_ = height;
  context_.holder.request_update();
  if (round_down(height) <= context_.header_store.get_pruned_height() || is_membership_changing()) return;
  has_failed_ = false;
  context_.holder.runtime.logger.info("pruning the blocks up to height {}", round_down(height));
  prune_stores(round_down(height));
}

void HistoryPruner::prune_stores(Height height) {
  is_active_ = true;
  queue_.submit(
      [this, height, chain_id = context_.holder.chain->chain_id] {
        // A snapshot is listed as soon as it is renamed, which can be before its name is durable.
        FileSystem& file_system = context_.holder.runtime.file_system;
        if (file_system.exists(context_.snapshot_directory)) file_system.sync_directory(context_.snapshot_directory);
        const std::filesystem::path data_directory = context_.snapshot_directory.parent_path();
        record_pruned_timestamps(file_system, data_directory, chain_id, context_.header_store, context_.block_store,
                                 height);
        write_pruned_height(file_system, data_directory, chain_id, height);
        context_.header_store.prune_through(height);
        context_.outcome_index.prune_through(height);
        context_.block_store.prune_through(height);
      },
      [this] {
        is_active_ = false;
        context_.holder.request_update();
      });
}

void HistoryPruner::add_status(NodeStatus& status) const {
  status.numbers["prunable_blocks"] = overdue_block_count_;
}

}  // namespace proofledger
