#include "availability/block_writer.hpp"

#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

/// A commit takes no further repaired block once it has this many of their transactions: about 2.5 MB.
constexpr size_t repaired_transaction_count_target = 16384;
/// Four times the size at which a node halts. The difference is for headers, index rows and the pruner's own files.
constexpr uint64_t reserved_size = uint64_t{64} << 20;
constexpr uint64_t estimated_transaction_size = 160;
constexpr Duration space_check_interval = 100ms;
/// A commit's delay counts for this long after its end, which covers the vote rounds that waited for it.
constexpr Duration delay_retention = 3s;

}  // namespace

void BlockWriter::store_block(OrderedBlockPtr block) {
  record_trace_event("batches_received", block->block->descriptor.height);
  fork_meter_.record_stored(*block);
  tree_.add_data(block);
  waiting_blocks_.push_back({std::move(block), context_.get_time()});
  if (!is_writing_) write_waiting_blocks();
}

void BlockWriter::store_repaired_block(OrderedBlockPtr block, Callback on_durable) {
  tree_.add_data(block);
  waiting_repairs_.emplace_back(std::move(block), std::move(on_durable));
  if (!is_writing_) write_waiting_blocks();
}

Duration BlockWriter::get_delay() const {
  const TimePoint now = context_.get_time();
  return std::max<Duration>(now - oldest_arrival_time_.value_or(now),
                            now < recent_delay_expiry_time_ ? recent_delay_ : 0s);
}

void BlockWriter::record_delay() {
  const TimePoint now = context_.get_time();
  const Duration delay = now - std::exchange(oldest_arrival_time_, std::nullopt).value_or(now);
  if (delay < get_delay()) return;
  recent_delay_ = delay;
  recent_delay_expiry_time_ = now + delay_retention;
}

std::vector<OrderedBlockPtr> BlockWriter::take_next_blocks() {
  // The tree forgets a fork once the chain has finalized past it, and all blocks when a snapshot is loaded.
  std::erase_if(waiting_blocks_, [this](const WaitingBlock& waiting) {
    return tree_.find_entry(waiting.block->block->get_key()) == nullptr;
  });
  auto end = std::ranges::stable_partition(waiting_blocks_, [this](const WaitingBlock& waiting) {
               return tree_.is_on_chain(waiting.block->block->get_key());
             }).begin();
  if (end != waiting_blocks_.begin()) {
    oldest_arrival_time_ = waiting_blocks_.front().arrival_time;
  } else if (!waiting_blocks_.empty()) {
    ++end;
  }
  std::vector<OrderedBlockPtr> blocks;
  for (WaitingBlock& waiting : std::ranges::subrange(waiting_blocks_.begin(), end))
    blocks.push_back(std::move(waiting.block));
  waiting_blocks_.erase(waiting_blocks_.begin(), end);
  return blocks;
}

void BlockWriter::write_waiting_blocks() {
  std::vector<OrderedBlockPtr> blocks = take_next_blocks();
  std::vector<Callback> callbacks;
  for (size_t count = 0; count < repaired_transaction_count_target && !waiting_repairs_.empty();) {
    auto& [block, on_durable] = waiting_repairs_.front();
    count += block->weight;
    blocks.push_back(std::move(block));
    callbacks.push_back(std::move(on_durable));
    waiting_repairs_.pop_front();
  }
  is_writing_ = !blocks.empty();
  if (!is_writing_) return;
  if (!oldest_arrival_time_) oldest_arrival_time_ = context_.get_time();
  commit_blocks(std::move(blocks), std::move(callbacks));
}

size_t BlockWriter::count_fitting_blocks(std::span<const OrderedBlockPtr> blocks) const {
  if (reserved_directory_.empty()) return blocks.size();
  const uint64_t available_size = context_.runtime.file_system.get_available_size(reserved_directory_);
  uint64_t required_size = reserved_size;
  for (size_t index = 0; index < blocks.size(); ++index) {
    required_size += blocks[index]->weight * estimated_transaction_size;
    if (required_size > available_size) return index;
  }
  return blocks.size();
}

void BlockWriter::commit_blocks(std::vector<OrderedBlockPtr> blocks, std::vector<Callback> callbacks) {
  const auto append_blocks = [this, blocks] {
    const size_t count = count_fitting_blocks(blocks);
    if (count != 0) store_.append_blocks(std::span(blocks).first(count));
    return count;
  };
  run_job(queue_, append_blocks, [this, blocks = std::move(blocks), callbacks = std::move(callbacks)](size_t count) {
    for (const OrderedBlockPtr& block : std::span(blocks).first(count)) {
      record_trace_event("block_synced", block->block->descriptor.height);
      tree_.mark_durable(block->block->get_key());
    }
    record_delay();
    if (count == blocks.size()) {
      is_waiting_for_space_ = false;
      for (const Callback& on_durable : callbacks) on_durable();
      context_.request_update();
      return write_waiting_blocks();
    }
    if (!std::exchange(is_waiting_for_space_, true)) {
      context_.runtime.logger.error("storing no blocks until pruning or the operator frees space in {}",
                                    reserved_directory_.string());
    }
    // A loaded snapshot replaces the tree, and the fetcher refills it. Without this, the queue would have no bound.
    std::erase_if(waiting_blocks_, [this](const WaitingBlock& waiting) {
      return tree_.find_entry(waiting.block->block->get_key()) == nullptr;
    });
    context_.request_update();
    const std::vector remaining_blocks(blocks.begin() + static_cast<ptrdiff_t>(count), blocks.end());
    context_.runtime.scheduler.schedule(space_check_interval,
                                        [=, this] { commit_blocks(remaining_blocks, callbacks); });
  });
}

}  // namespace proofledger
