#include "producer/leader_role.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// How long a new leader waits for the other holders' custody certificates.
constexpr Duration report_timeout = 150ms;
/// How long it then tries to fetch the ancestry of a certified block.
constexpr Duration ancestry_timeout = 500ms;

}  // namespace

LeaderRole::LeaderRole(const ProducerContext& context, const ActiveView& view)
    : context_(context), view_(view), start_time_(context.holder.get_time()) {}

std::optional<BlockKey> LeaderRole::update_tip() {
  if (!has_selected_tail_) return select_tail();
  drop_unprovable_blocks();
  return std::nullopt;
}

std::optional<BlockKey> LeaderRole::select_tail() {
  BlockTree& tree = context_.tree;
  const BlockKey base{view_.base.height, view_.base.ordering_id};
  if (base.height > tree.get_final_height() && !tree.is_on_chain(base)) {
    const Linkage linkage = tree.select_tip(base);
    if (linkage.state == Linkage::State::incomplete) return linkage.key;
    if (linkage.state == Linkage::State::rejected) return std::nullopt;
  }
  const Duration elapsed = context_.holder.get_time() - start_time_;
  if (elapsed < report_timeout && !have_holders_reported()) return std::nullopt;

  // Pending outcomes were shown for certified blocks, so the highest one that extends the base is kept.
  Height kept_height = std::max(base.height, tree.get_final_height());
  for (const BlockKey& certified : context_.custody.list_certified_blocks()) {
    if (certified.height <= kept_height) break;
    const Linkage linkage = tree.find_linkage(certified);
    if (linkage.state == Linkage::State::incomplete && elapsed < report_timeout + ancestry_timeout) return linkage.key;
    if (linkage.state != Linkage::State::linked || linkage.key.height < base.height) continue;
    if (!tree.is_on_chain(certified)) tree.select_tip(certified);
    kept_height = certified.height;
  }
  // Above that, only blocks whose data is here: the previous leader may have withheld the rest.
  tree.select_tip(tree.get_key(std::max(kept_height, tree.get_durable_height())));
  has_selected_tail_ = true;
  return std::nullopt;
}

bool LeaderRole::have_holders_reported() const {
  const PeerTable& peers = context_.holder.peers;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    const bool is_expected = peers.is_live(index) && peers.get_excess_delay(index) < report_timeout;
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

bool LeaderRole::order_block() {
  const uint64_t capacity = context_.get_tail_capacity();
  if (!has_selected_tail_ || !context_.is_tip_executed() || capacity == 0 || context_.is_epoch_ending()) return false;
  const size_t pooled_count = context_.pool.get_transaction_count();
  const bool is_tail_empty = context_.tree.get_tip().height == context_.tree.get_final_height();
  if (pooled_count == 0 && !is_tail_empty) return false;

  const TimePoint now = context_.holder.get_time();
  const bool is_block_full = std::min<uint64_t>(pooled_count, capacity) >= block_transaction_count_max;
  const Duration interval = pooled_count == 0 ? context_.settings.idle_block_interval : context_.get_block_interval();
  if (last_block_time_ && now < *last_block_time_ + interval && !is_block_full) {
    if (wake_up_time_ != *last_block_time_ + interval) {
      wake_up_time_ = *last_block_time_ + interval;
      context_.holder.runtime.scheduler.schedule(wake_up_time_ - now, context_.holder.request_update);
    }
    return false;
  }
  const std::optional<uint64_t> timestamp_ms = context_.clock.choose_timestamp();
  if (!timestamp_ms) return false;
  last_block_time_ = now;
  OrderedBlockPtr block =
      create_block(context_.tree.get_tip(), *timestamp_ms,
                   context_.pool.select_batches(std::min(capacity, context_.settings.block_size_max)));
  context_.holder.peers.broadcast(Channel::ordering,
                                  encode_shared<OrderingMessage>(BlockOrder{view_.view, block->get_manifest()}));
  const BlockKey key = block->block->get_key();
  context_.writer.store_block(std::move(block));
  context_.tree.select_tip(key);
  return true;
}

}  // namespace proofledger
