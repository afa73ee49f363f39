#include "recovery/history_cursor.hpp"

namespace proofledger {
namespace {

constexpr Height backfill_window_size = 16;
constexpr ptrdiff_t scrub_window_size = 8;
/// Half of the backlog at which a producer delays live blocks.
constexpr size_t index_backlog_max = 250'000;
constexpr size_t live_block_count_max = 256;
constexpr size_t live_transaction_count_max = 262'144;
/// Holders that restart advertise their index within this time. Recomputing results takes a second copy of the
/// accounts.
constexpr Duration replay_delay = 10s;
/// A holder that claims results, and has delivered none in this time, no longer delays their recomputation.
constexpr Duration silent_source_timeout = 5s;
constexpr Duration retry_delay = 20ms;
constexpr Duration object_retry_delay = 1s;
constexpr Duration results_timeout = 250ms;
constexpr uint32_t results_timeout_factor_max = 16;

/// Returns null unless `results` lead to the outcome root of `header`.
CommittedBlockPtr rebuild_block(const BlockHeader& header, const BlockPtr& block, BlockResults results) {
  if (results.results.size() != block->transactions.size()) return nullptr;
  BlockOutcomes outcomes = build_block_outcomes(*block, results);
  if (outcomes.records.size() != header.outcome_count || outcomes.tree.get_root() != header.outcome_root)
    return nullptr;
  auto executed = std::make_shared<const ExecutedBlock>(ExecutedBlock{block, std::move(results)});
  return std::make_shared<const CommittedBlock>(CommittedBlock{std::move(executed), header, std::move(outcomes)});
}

}  // namespace

HistoryCursor::HistoryCursor(RecoveryContext& context, BlockInventory& inventory, const BlockRestorer& restorer,
                             Duration scrub_interval, std::function<bool(Height)> is_unrecoverable,
                             std::function<bool(Height)> has_results_source)
    : context_(context),
      inventory_(inventory),
      restorer_(restorer),
      is_unrecoverable_(std::move(is_unrecoverable)),
      has_results_source_(std::move(has_results_source)),
      queue_(context.holder.runtime.scheduler.create_job_queue(
          "history", context.block_store.has_object_stores() ? backfill_window_size : 2)),
      discard_count_(context.outcome_index.get_discard_count()),
      queued_height_(context.outcome_index.get_indexed_height()),
      results_sources_(context.holder),
      replayer_(context),
      scrub_schedule_(
          context.holder.runtime, queue_,
          {.file = {context.snapshot_directory.parent_path() / "scrub-progress", context.holder.chain->chain_id},
           .pass_interval = scrub_interval,
           .has_indexed_blocks = queued_height_ != 0}) {}

void HistoryCursor::handle_finalized(const CommittedBlockPtr& block) {
  const Height height = block->header.height;
  scrub_schedule_.handle_finalized(block->header);
  if (height == queued_height_ + 1) ++queued_height_;
  if (height <= queued_height_) return;
  // The pipeline has moved to another snapshot.
  while (!live_blocks_.empty() && live_blocks_.back()->header.height + 1 != height) drop_oldest_live_block();
  live_blocks_.push_back(block);
  live_transaction_count_ += sum_weights(block->executed->block->transactions);
  while (live_blocks_.size() > live_block_count_max || live_transaction_count_ > live_transaction_count_max) {
    drop_oldest_live_block();
  }
}

void HistoryCursor::drop_oldest_live_block() {
  live_transaction_count_ -= sum_weights(live_blocks_.front()->executed->block->transactions);
  live_blocks_.pop_front();
}

void HistoryCursor::rewind_after_discard() {
  const uint64_t discard_count = context_.outcome_index.get_discard_count();
  if (std::exchange(discard_count_, discard_count) == discard_count) return;
  queued_height_ = context_.outcome_index.get_indexed_height();
  std::erase_if(slots_, [](const auto& entry) { return entry.second.state != Slot::State::in_job; });
}

void HistoryCursor::discard_incomplete_index() {
  const IndexGap gap = context_.outcome_index.get_gap();
  if (gap.first_height <= context_.header_store.get_pruned_height() || !inventory_.is_checked() ||
      gap.last_height > context_.pipeline.get_finalized_height() ||
      boost::icl::intersects(inventory_.get_missing_heights(), HeightInterval(0, gap.last_height + 1)) ||
      !has_results_source_(gap.first_height) || std::exchange(is_discarding_, true)) {
    return;
  }
  queue_.submit([this] { context_.outcome_index.discard_if_incomplete(); }, [this] { is_discarding_ = false; });
}

void HistoryCursor::skip_block(Height height, Slot& slot) {
  slot.state = Slot::State::complete;
  slot.committed = std::make_shared<const CommittedBlock>(make_skipped_block(height));
  context_.holder.request_update();
}

void HistoryCursor::update() {
  discard_incomplete_index();
  rewind_after_discard();
  // Pruning can move the index ahead.
  const Height pruned_height = context_.header_store.get_pruned_height();
  if (context_.outcome_index.get_indexed_height() >= pruned_height)
    queued_height_ = std::max(queued_height_, pruned_height);
  feed_index();
  if (queued_height_ >= context_.pipeline.get_finalized_height()) {
    release_replayer();
    needs_all_blocks_ = false;
    flush_backfilled_blocks();
  }
  std::erase_if(slots_, [&](const auto& entry) {
    const Slot::State state = entry.second.state;
    if (entry.first <= pruned_height) return state != Slot::State::in_job;
    if (entry.first > queued_height_ || state == Slot::State::in_job) return false;
    return state != Slot::State::unread || !inventory_.is_stored(entry.first) ||
           entry.first <= context_.block_store.get_offloaded_height();
  });
  add_backfill_slots();
  add_scrub_slots();
  for (auto& [height, slot] : slots_) update_slot(height, slot);
}

void HistoryCursor::feed_index() {
  while (context_.host.get_index_backlog() < index_backlog_max) {
    while (!live_blocks_.empty() && live_blocks_.front()->header.height <= queued_height_) drop_oldest_live_block();
    const auto slot = slots_.find(queued_height_ + 1);
    if (!live_blocks_.empty() && live_blocks_.front()->header.height == queued_height_ + 1) {
      context_.host.index_block(live_blocks_.front());
    } else if (slot != slots_.end() && slot->second.committed) {
      context_.host.index_block(slot->second.committed);
      ++backfilled_block_count_;
    } else {
      return;
    }
    fed_height_ = ++queued_height_;
  }
}

void HistoryCursor::flush_backfilled_blocks() {
  if (flushed_block_count_ == backfilled_block_count_ || std::exchange(is_flushing_, true)) return;
  context_.host.flush_index([this, block_count = backfilled_block_count_] {
    is_flushing_ = false;
    flushed_block_count_ = block_count;
    context_.holder.request_update();
  });
}

bool HistoryCursor::is_index_complete() const {
  return !is_discarding_ && flushed_block_count_ == backfilled_block_count_ &&
         queued_height_ >= context_.pipeline.get_finalized_height() &&
         context_.outcome_index.get_indexed_height() >= fed_height_ &&
         context_.outcome_index.get_discard_count() == discard_count_;
}

void HistoryCursor::add_backfill_slots() {
  const Height finalized_height = context_.pipeline.get_finalized_height();
  Height last_height = std::min(finalized_height, queued_height_ + backfill_window_size);
  if (!live_blocks_.empty()) last_height = std::min(last_height, live_blocks_.front()->header.height - 1);
  const Height pruned_height = context_.header_store.get_pruned_height();
  if (queued_height_ < std::max(pruned_height, context_.expiring_height)) last_height = 0;
  for (Height height = queued_height_ + 1; height <= last_height; ++height) slots_.try_emplace(height);
}

void HistoryCursor::add_scrub_slots() {
  // During a replay, the header store may not have the headers of all indexed blocks yet.
  if (context_.pipeline.get_finalized_height() < queued_height_) return;
  HeightSet pending_heights;
  for (const auto& [height, slot] : slots_) {
    if (height <= queued_height_) pending_heights += HeightInterval(height, height + 1);
  }
  scrub_schedule_.update(pending_heights, inventory_.get_missing_heights());
  // The ObjectService scrubs the offloaded blocks.
  const Height pruned_height =
      std::max(context_.header_store.get_pruned_height(), context_.block_store.get_offloaded_height());
  while (count_scrub_slots() < scrub_window_size) {
    const auto height = scrub_schedule_.take_height(pruned_height, queued_height_);
    if (!height) return;
    // After a discard of the index, the pass also has heights that the backfill reads.
    if (*height > pruned_height && *height <= queued_height_ && inventory_.is_stored(*height))
      slots_.try_emplace(*height);
  }
}

uint64_t HistoryCursor::count_unverified_blocks() const {
  return is_verified() ? 0 : scrub_schedule_.count_remaining_heights(queued_height_) + count_scrub_slots();
}

void HistoryCursor::update_slot(Height height, Slot& slot) {
  if (slot.state == Slot::State::fetching_results) return request_results(height, slot);
  if (slot.state != Slot::State::unread || context_.holder.get_time() < slot.next_time) return;
  if (inventory_.is_stored(height)) return read_block(height, slot);
  // Any other block is on its way from a holder.
  if (boost::icl::contains(restorer_.get_lost_heights(), height) && is_unrecoverable_(height)) skip_block(height, slot);
}

void HistoryCursor::read_block(Height height, Slot& slot) {
  slot.state = Slot::State::in_job;
  const bool is_scrubbed = height <= queued_height_;
  const bool needs_hash = !is_scrubbed || scrub_schedule_.is_hash_due();
  // The block is null if it is intact and was only scrubbed, so that the protocol thread need not free it.
  using Content = Result<std::pair<BlockHeader, Result<OrderedBlockPtr>>>;
  run_job(
      queue_,
      [this, height, is_scrubbed, needs_hash]() -> Content {
        return context_.header_store.read_header(height).map([&](const BlockHeader& header) {
          const BlockKey key{height, header.ordering_id};
          Result<OrderedBlockPtr> block;
          if (needs_hash || !context_.block_store.has_intact_record(key))
            block = context_.block_store.fetch_block(key, 1);
          if (block && is_scrubbed) block->reset();
          return std::pair(header, std::move(block));
        });
      },
      [this, height, needs_hash, &slot](const Content& content) {
        context_.holder.request_update();
        if (content && content->second) {
          slot.header = content->first;
          return handle_block(slot, *content->second, needs_hash);
        }
        if (content && content->second.error().code != "not_found") {
          context_.holder.runtime.logger.warn("repairing block {}: {}", height, content->second.error().message);
        }
        slot.state = Slot::State::unread;
        const bool is_offloaded = content && height <= context_.block_store.get_offloaded_height();
        slot.next_time = context_.holder.get_time() + (is_offloaded ? object_retry_delay : retry_delay);
        inventory_.mark_missing(height);
      });
}

void HistoryCursor::handle_block(Slot& slot, const OrderedBlockPtr& ordered, bool is_hashed) {
  slot.state = Slot::State::complete;
  if (slot.header.height <= queued_height_) {
    scrub_schedule_.handle_read(slot.header, is_hashed);
  } else if (!ordered) {
    // The index was discarded during the read, so the backfill needs the block.
    slot.state = Slot::State::unread;
  } else if (ordered->block->transactions.empty()) {
    slot.committed = rebuild_block(slot.header, ordered->block, {});
  } else {
    slot.block = ordered->block;
    slot.state = Slot::State::fetching_results;
  }
}

void HistoryCursor::request_results(Height height, Slot& slot) {
  const std::set<uint32_t> holders = context_.list_claiming_holders(height, height);
  if (std::ranges::includes(slot.lacking_holders, holders) && is_unrecoverable_(height))
    return skip_block(height, slot);
  const auto is_unusable = [&](uint32_t index) {
    return slot.lacking_holders.contains(index) || results_sources_.estimate_delay(index) >= silent_source_timeout;
  };
  if (std::ranges::all_of(holders, is_unusable)) replay_results(height, slot);
  if (slot.state != Slot::State::fetching_results ||
      (context_.holder.get_time() < slot.next_time && !results_sources_.is_overdue(slot.results_attempts))) {
    return;
  }
  const auto peer_index = results_sources_.start_attempt(slot.results_attempts, [&](uint32_t index) {
    return holders.contains(index) ? std::optional<Duration>(0s) : std::nullopt;
  });
  if (!peer_index) return;
  const uint32_t timeout_factor = std::min(slot.results_attempts.count, results_timeout_factor_max);
  slot.next_time = context_.holder.get_time() + results_timeout * timeout_factor;
  context_.send(*peer_index, ResultsRequest{height});
}

void HistoryCursor::replay_results(Height height, Slot& slot) {
  // A holder that is cut off knows nothing about the others' indexes.
  if (height != queued_height_ + 1 || is_replayer_in_job_ || context_.list_sources().empty()) return;
  if (!replay_time_) replay_time_ = context_.holder.get_time() + replay_delay;
  if (context_.holder.get_time() < *replay_time_) return;
  is_replayer_in_job_ = true;
  slot.state = Slot::State::in_job;
  run_job(
      queue_,
      [this, header = slot.header, block = slot.block]() -> Result<CommittedBlockPtr> {
        auto results = replayer_.compute_results(header.height);
        PROOFLEDGER_RETURN_IF_ERROR(results);
        if (!*results) return nullptr;
        if (auto committed = rebuild_block(header, block, std::move(**results))) return committed;
        return make_error("outcome_root_mismatch", "the results contradict the header");
      },
      [this, height, &slot](const Result<CommittedBlockPtr>& committed) {
        is_replayer_in_job_ = false;
        slot.committed = committed.value_or(nullptr);
        slot.state = slot.committed ? Slot::State::complete : Slot::State::fetching_results;
        if (slot.committed) ++replayed_block_count_;
        context_.holder.request_update();
        if (committed) return;
        context_.holder.runtime.logger.warn("cannot recompute the results of block {}: {}", height,
                                            committed.error().message);
        needs_all_blocks_ |= committed.error().code == "not_found";
        release_replayer();
      });
}

void HistoryCursor::release_replayer() {
  if (!replay_time_ || is_replayer_in_job_) return;
  replay_time_.reset();
  is_replayer_in_job_ = true;
  queue_.submit([this] { replayer_.release_accounts(); }, [this] { is_replayer_in_job_ = false; });
}

void HistoryCursor::handle_results(uint32_t sender_index, ResultsResponse response) {
  const auto found = slots_.find(response.height);
  if (found == slots_.end() || found->second.state != Slot::State::fetching_results ||
      context_.is_banned[sender_index]) {
    return;
  }
  Slot& slot = found->second;
  // The results of a skipped block are empty.
  if (!response.results || response.results->results.empty()) {
    if (!slot.lacking_holders.insert(sender_index).second) return;
    slot.next_time = TimePoint::min();
    return context_.holder.request_update();
  }
  if (slot.results_attempts.holder_index == sender_index) results_sources_.record_delivery(slot.results_attempts);
  slot.state = Slot::State::in_job;
  run_job(
      queue_,
      [header = slot.header, block = slot.block, results = std::move(*response.results)]() mutable {
        return rebuild_block(header, block, std::move(results));
      },
      [this, sender_index, &slot](CommittedBlockPtr committed) {
        if (!committed && !context_.is_banned[sender_index]) {
          context_.ban_peer(sender_index,
                            fmt::format("its results contradict the header of height {}", slot.header.height));
        }
        slot.state = committed ? Slot::State::complete : Slot::State::fetching_results;
        slot.committed = std::move(committed);
        slot.next_time = TimePoint::min();
        context_.holder.request_update();
      });
}

void HistoryCursor::add_status(NodeStatus& status) const {
  Height history_height = context_.outcome_index.get_indexed_height();
  const HeightSet& missing_heights = inventory_.get_missing_heights();
  if (!missing_heights.empty()) history_height = std::min(history_height, boost::icl::first(missing_heights) - 1);
  status.numbers["history_height"] = history_height;
  status.numbers["unscrubbed_blocks"] = count_unverified_blocks();
  status.numbers["backfilled_blocks_total"] = backfilled_block_count_;
  status.numbers["recomputed_blocks_total"] = replayed_block_count_;
  status.numbers["index_discards_total"] = context_.outcome_index.get_discard_count();
}

}  // namespace proofledger
