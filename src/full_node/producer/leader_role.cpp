#include "producer/leader_role.hpp"

#include <algorithm>
#include <ranges>

#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

/// How long a new leader waits for the other holders' custody certificates. After a working view it has had their
/// attestations all along, so the time of the Join counts.
constexpr Duration report_timeout = 150ms;
/// How long it then tries to fetch the ancestry of a certified block.
constexpr Duration ancestry_timeout = 500ms;
/// The first vote round is due for the blocks of this long an interval above the proven height, which hides a round
/// behind their proving. A view change may have to wait for the proofs of all such blocks.
constexpr Duration order_ahead_duration = 450ms;
constexpr int64_t order_ahead_count_min = 2;
constexpr int64_t order_ahead_count_max = 16;
/// Custody is slow if it trails the tip by this many blocks more than are ordered in a usual round trip.
constexpr Height custody_lag_max = 4;
/// A faulty leader can leave its successor thousands of blocks that no other holder has.
constexpr Height kept_uncertified_count_max = 256;
/// The transactions that waited for the view are ordered in this many blocks, so that the oldest are final before the
/// newest are proven.
constexpr uint64_t backlog_block_count = 4;
constexpr uint64_t backlog_block_size_min = 256;

}  // namespace

LeaderRole::LeaderRole(const ProducerContext& context, const ActiveView& view, bool follows_working_view)
    : context_(context),
      view_(view),
      follows_working_view_(follows_working_view),
      start_time_(context.holder.get_time()) {}

std::optional<BlockKey> LeaderRole::update_tip(std::span<const BlockKey> inherited_tips,
                                               const std::set<BlockKey>& recovered_blocks) {
  if (!has_selected_tail_) return select_tail(inherited_tips, recovered_blocks);
  if (inherited_tips.empty() && available_tail_height_) {
    BlockTree& tree = context_.tree;
    const Height height = std::max({*std::exchange(available_tail_height_, std::nullopt), tree.get_durable_height(),
                                    context_.custody.get_available_height(), context_.pipeline.get_executed_height()});
    if (height < tree.get_tip().height) tree.select_tip(tree.get_key(height));
  }
  drop_unprovable_blocks();
  return std::nullopt;
}

std::optional<BlockKey> LeaderRole::select_tail(std::span<const BlockKey> inherited_tips,
                                                const std::set<BlockKey>& recovered_blocks) {
  BlockTree& tree = context_.tree;
  const BlockKey base{view_.base.height, view_.base.ordering_id};
  if (base.height > tree.get_final_height() && !tree.is_on_chain(base)) {
    const Linkage linkage = tree.select_tip(base);
    if (linkage.state == Linkage::State::incomplete) return linkage.key;
    if (linkage.state == Linkage::State::rejected) return std::nullopt;
  }
  const Duration elapsed = context_.holder.get_time() - start_time_;
  const Duration report_wait = elapsed + (follows_working_view_ ? view_.join_duration : 0s);
  if (is_awaiting_reports_ && report_wait < report_timeout && !have_holders_reported()) return std::nullopt;
  is_awaiting_reports_ = false;

  // After a working view, the custody certificate of a locked block is known here unless a faulty leader has hidden it.
  // So missing blocks without one are not awaited. If they are locked, this view fails, and the next leader keeps them.
  Height inherited_height = base.height;
  Duration timeout = report_timeout;
  for (const BlockKey& inherited : inherited_tips) {
    const Linkage linkage = tree.find_linkage(inherited);
    timeout += ancestry_timeout;
    if (linkage.state == Linkage::State::incomplete && elapsed < timeout && !follows_working_view_) return linkage.key;
    if (linkage.state != Linkage::State::linked || linkage.key.height < base.height) continue;
    if (!tree.is_on_chain(inherited)) tree.select_tip(inherited);
    inherited_height = inherited.height;
    break;
  }

  // Pending outcomes were shown for certified blocks, so the highest one that extends those blocks is kept.
  Height kept_height = std::max(base.height, tree.get_final_height());
  for (const BlockKey& certified : context_.custody.list_certified_blocks()) {
    if (certified.height <= kept_height) break;
    const Linkage linkage = tree.find_linkage(certified);
    if (linkage.state == Linkage::State::incomplete && elapsed < report_timeout + ancestry_timeout) return linkage.key;
    if (linkage.state != Linkage::State::linked || linkage.key.height < inherited_height) continue;
    if (!tree.is_on_chain(certified)) tree.select_tip(certified);
    kept_height = certified.height;
  }
  // Custody certificates are not stored, so after a restart of all holders a whole tail lacks them.
  for (const BlockKey& recovered : recovered_blocks | std::views::reverse) {
    if (recovered.height <= kept_height) break;
    if (tree.is_on_chain(recovered)) kept_height = recovered.height;
  }
  if (follows_working_view_) inherited_height = std::min(inherited_height, context_.pipeline.get_executed_height());
  // Above that, only blocks whose data is here: the previous leader may have withheld the rest.
  const Height stored_height = std::min(tree.get_durable_height(), kept_height + kept_uncertified_count_max);
  tree.select_tip(tree.get_key(std::max({kept_height, inherited_height, stored_height})));
  available_tail_height_ = kept_height;
  has_selected_tail_ = true;
  return std::nullopt;
}

bool LeaderRole::is_preparing_view() const {
  const bool is_ordering_backlog = block_count_ != 0 && block_count_ < backlog_block_count &&
                                   context_.pool.get_transaction_count() >= backlog_block_size_;
  // A leader that lacks the base, or has no room for the backlog, must still propose.
  return (is_awaiting_reports_ || is_ordering_backlog) && context_.holder.get_time() < start_time_ + 2 * report_timeout;
}

bool LeaderRole::have_holders_reported() const {
  const PeerTable& peers = context_.holder.peers;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    const bool is_expected = peers.is_responsive(index) && peers.get_excess_delay(index) < report_timeout;
    if (is_expected && peers.get_status(index).view < view_.view) return false;
  }
  return true;
}

void LeaderRole::drop_unprovable_blocks() {
  const std::set<Hash>& invalid_batches = context_.exchange.get_invalid_batches();
  if (invalid_batches.empty()) return;
  const Pipeline& pipeline = context_.pipeline;
  for (Height height = pipeline.get_finalized_height() + 1; height <= pipeline.get_executed_height(); ++height) {
    const auto& batches = pipeline.get_block(height).ordered->batches;
    if (std::ranges::none_of(batches, [&](const auto& batch) { return invalid_batches.contains(batch.hash); }))
      continue;
    context_.holder.runtime.logger.warn("rebuilding the tail from block {}, which has an invalid signature", height);
    if (context_.tree.is_on_chain(pipeline.get_key(height))) context_.tree.select_tip(pipeline.get_key(height - 1));
    return;
  }
}

Height LeaderRole::find_due_height(const Progress& progress) const {
  const Duration interval = std::max(context_.get_block_interval(), Duration(1));
  const int64_t block_count = order_ahead_duration / interval;
  const Height height = progress.proven_height + std::clamp(block_count, order_ahead_count_min, order_ahead_count_max);
  // A commit needs custody of its justify's whole order tip, so that tip must not outrun slow disks.
  const Height available_height = context_.custody.get_available_height();
  const Height lag_max = custody_lag_max + context_.delay_meter.get_usual_base_round_trip() / interval;
  const bool is_custody_slow =
      progress.ordered_height > available_height || context_.tree.get_tip().height > available_height + lag_max;
  return is_custody_slow ? std::min(height, available_height) : height;
}

std::vector<BlockDescriptor> LeaderRole::list_ordered_blocks(const BlockKey& parent, Height height_min,
                                                             const Progress& progress) const {
  const BlockTree& tree = context_.tree;
  if (!has_selected_tail_ || !tree.is_on_chain(parent)) return {};
  const Height last_height = std::min({std::max(height_min, find_due_height(progress)), tree.get_tip().height,
                                       parent.height + extension_header_count_max});
  std::vector<BlockDescriptor> descriptors;
  for (Height height = parent.height + 1; height <= last_height; ++height) {
    const BlockTree::Entry* entry = tree.find_entry(tree.get_key(height));
    if (entry == nullptr || !entry->data) break;
    descriptors.push_back(entry->manifest.descriptor);
  }
  return descriptors;
}

uint64_t LeaderRole::get_block_size_max() const {
  return std::min(block_count_ < backlog_block_count ? backlog_block_size_ : UINT64_MAX,
                  context_.settings.block_size_max);
}

bool LeaderRole::can_order_block() const {
  return has_selected_tail_ && context_.is_tip_executed() && context_.get_tail_capacity() != 0 &&
         !context_.is_epoch_ending() && context_.fence.is_confirmed();
}

bool LeaderRole::cut_block() {
  const TimePoint now = context_.holder.get_time();
  expected_proposal_time_ = now + (now - std::exchange(proposal_time_, now));
  // With a longer interval, proving is the bottleneck, and an early block would only add a merge.
  const Duration interval = context_.settings.block_interval;
  return can_order_block() && context_.generation_guard.allows_transactions() &&
         context_.pool.get_transaction_count() != 0 && context_.get_block_interval() == interval && last_block_time_ &&
         now >= *last_block_time_ + interval / 2 && append_block();
}

bool LeaderRole::order_block() {
  if (!can_order_block()) return false;
  if (!context_.generation_guard.allows_transactions()) {
    const BatchPtr batch = context_.generation_guard.seal_start_batch();
    return batch && append_block(batch);
  }
  const uint64_t capacity = context_.get_tail_capacity();
  const size_t pooled_count = context_.pool.get_transaction_count();
  if (!last_block_time_ && context_.get_block_interval() == context_.settings.block_interval) {
    backlog_block_size_ = std::max<size_t>(pooled_count / backlog_block_count, backlog_block_size_min);
  }
  const bool is_tail_empty = context_.tree.get_tip().height == context_.tree.get_final_height();
  if (pooled_count == 0 && !is_tail_empty) return false;

  const TimePoint now = context_.holder.get_time();
  const bool is_block_full = std::min<uint64_t>(pooled_count, capacity) >= get_block_size_max();
  const Duration interval = pooled_count == 0 ? context_.settings.idle_block_interval : context_.get_block_interval();
  if (!last_block_time_ || is_block_full) return append_block();
  TimePoint due_time = *last_block_time_ + interval;
  // A block shortly before a proposal would keep cut_block() from including what arrives in between.
  if (interval == context_.settings.block_interval && due_time < expected_proposal_time_ &&
      expected_proposal_time_ < due_time + interval / 2)
    due_time += interval / 2;
  if (now >= due_time) return append_block();
  if (std::exchange(wake_up_time_, due_time) != due_time) {
    context_.holder.runtime.scheduler.schedule(due_time - now, context_.holder.request_update);
  }
  return false;
}

bool LeaderRole::append_block(const BatchPtr& only_batch) {
  const std::optional<uint64_t> timestamp_ms = context_.clock.choose_timestamp();
  if (!timestamp_ms) return false;
  const auto bounds = context_.finality_guard.choose_bounds(*timestamp_ms, /*may_raise_count=*/!only_batch);
  if (!bounds) return false;
  // The whole tail is executed, so none of it is withheld.
  available_tail_height_.reset();
  last_block_time_ = context_.holder.get_time();
  context_.change_guard.drop_unsafe_batches();
  OrderedBlockPtr block =
      create_block(context_.tree.get_tip(), *timestamp_ms,
                   only_batch ? std::vector{only_batch}
                              : context_.pool.select_batches(get_block_size_max(), context_.get_tail_capacity()),
                   current_rules_version, bounds->certified_account_count, bounds->paused_ms);
  ++block_count_;
  record_trace_event("block_created", block->block->descriptor.height, block->block->transactions.size());
  context_.holder.peers.broadcast(Channel::ordering,
                                  encode_shared<OrderingMessage>(BlockOrder{view_.view, block->get_manifest()}));
  const BlockKey key = block->block->get_key();
  context_.writer.store_block(std::move(block));
  context_.tree.select_tip(key);
  return true;
}

}  // namespace proofledger
