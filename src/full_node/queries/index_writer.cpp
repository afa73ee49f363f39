#include "queries/index_writer.hpp"

namespace proofledger {
namespace {

/// These headers are still in memory. A query scans the remainder itself.
constexpr Height timestamp_scan_interval = HeaderStore::recent_header_count / 2;

}  // namespace

IndexWriter::IndexWriter(const ClientService::Dependencies& dependencies, TimestampIndex& timestamps)
    : scheduler_(dependencies.runtime.scheduler),
      index_(dependencies.outcome_index),
      job_queue_(scheduler_.create_job_queue("index", 1)),
      flush_queue_(scheduler_.create_job_queue("index-flush", 1)),
      timestamps_(timestamps),
      timestamp_queue_(scheduler_.create_job_queue("timestamps", 1)) {}

void IndexWriter::scan_timestamps(Height height) {
  next_scan_height_ = UINT64_MAX;
  run_job(
      timestamp_queue_, [this, height] { return timestamps_.index_through(height); },
      [this, height](const Status& status) {
        if (!status && status.error().code == "index_lagging") return scan_timestamps(height);
        next_scan_height_ = height + timestamp_scan_interval;
      });
}

void IndexWriter::add_block(const CommittedBlockPtr& block) {
  // A skipped block has no data.
  const size_t transaction_count = block->executed ? sum_weights(block->executed->block->transactions) : 0;
  if (block->header.height >= next_scan_height_) scan_timestamps(block->header.height);
  ++added_block_count_;
  backlog_transaction_count_ += transaction_count;
  const auto index_block = [this, block] {
    // The index ignores a replayed block, and one after a gap, which look-ups report as a lagging index.
    index_.add_block(*block);
  };
  job_queue_.submit(index_block, [this, transaction_count] {
    ++processed_block_count_;
    backlog_transaction_count_ -= transaction_count;
    while (!waiters_.empty() && waiters_.begin()->first.first <= processed_block_count_) {
      resume_waiter(waiters_.begin()->first);
    }
  });
}

void IndexWriter::flush_index(Callback on_done) {
  // The empty job waits for the blocks that were added before this call.
  job_queue_.submit([] {},
                    [this, on_done = std::move(on_done)] { flush_queue_.submit([this] { index_.flush(); }, on_done); });
}

void IndexWriter::wait_for_backlog(Duration timeout, Callback on_done) {
  if (processed_block_count_ == added_block_count_) {
    on_done();
    return;
  }
  const WaiterKey key{added_block_count_, next_waiter_id_++};
  waiters_.emplace(key, std::move(on_done));
  scheduler_.schedule(timeout, [this, key] { resume_waiter(key); });
}

void IndexWriter::resume_waiter(const WaiterKey& key) {
  if (const auto waiter = waiters_.extract(key)) waiter.mapped()();
}

}  // namespace proofledger
