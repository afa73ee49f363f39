#include "availability/block_writer.hpp"

#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

/// A commit takes no further repaired block once it has this many of their transactions: about 2.5 MB.
constexpr size_t repaired_transaction_count_target = 16384;

}  // namespace

void BlockWriter::store_block(OrderedBlockPtr block) {
  record_trace_event("batches_received", block->block->descriptor.height);
  fork_meter_.record_stored(*block);
  tree_.add_data(block);
  waiting_blocks_.push_back(std::move(block));
  if (!is_writing_) write_waiting_blocks();
}

void BlockWriter::store_repaired_block(OrderedBlockPtr block, Callback on_durable) {
  tree_.add_data(block);
  waiting_repairs_.emplace_back(std::move(block), std::move(on_durable));
  if (!is_writing_) write_waiting_blocks();
}

void BlockWriter::write_waiting_blocks() {
  std::vector<Callback> callbacks;
  for (size_t count = 0; count < repaired_transaction_count_target && !waiting_repairs_.empty();) {
    auto& [block, on_durable] = waiting_repairs_.front();
    count += block->block->transactions.size();
    waiting_blocks_.push_back(std::move(block));
    callbacks.push_back(std::move(on_durable));
    waiting_repairs_.pop_front();
  }
  is_writing_ = !waiting_blocks_.empty();
  if (!is_writing_) return;
  run_job(
      queue_,
      [this, blocks = std::exchange(waiting_blocks_, {})] {
        store_.append_blocks(blocks);
        return blocks;
      },
      [this, callbacks = std::move(callbacks)](const std::vector<OrderedBlockPtr>& blocks) {
        for (const OrderedBlockPtr& block : blocks) {
          record_trace_event("block_synced", block->block->descriptor.height);
          tree_.mark_durable(block->block->get_key());
        }
        for (const Callback& on_durable : callbacks) on_durable();
        context_.request_update();
        write_waiting_blocks();
      });
}

}  // namespace proofledger
