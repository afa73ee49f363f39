#include "execution/commit_queue.hpp"

#include <algorithm>

namespace proofledger {
namespace {

using Kind = CommitCall::Kind;

bool is_witness_before(const CommitCall& left, const CommitCall& right) {
  return std::pair(left.height, left.transaction_index) < std::pair(right.height, right.transaction_index);
}

}  // namespace

void CommitQueue::submit_entry(Entry entry) {
  entry.submit_time = scheduler_.get_time();
  std::unique_lock lock(mutex_);
  if (entry.call.kind == Kind::witness) ++witness_count_;
  entries_.push_back(std::move(entry));
  lock.unlock();
  run_job(
      job_queue_,
      [this] {
        Entry next = take_next_entry();
        const TimePoint start_time = scheduler_.get_time();
        next.work();
        const bool moves_cursor = next.call.kind == Kind::commit || next.call.kind == Kind::witness;
        return std::pair(std::move(next.on_done), moves_cursor ? scheduler_.get_time() - start_time : Duration());
      },
      [this](const std::pair<Callback, Duration>& result) {
        cursor_time_ += result.second;
        result.first();
      });
}

CommitQueue::Entry CommitQueue::take_next_entry() {
  const std::scoped_lock lock(mutex_);
  const auto next = select_next_entry();
  Entry entry = std::move(*next);
  entries_.erase(next);
  if (entry.call.kind == Kind::witness) --witness_count_;
  return entry;
}

std::deque<CommitQueue::Entry>::iterator CommitQueue::select_next_entry() {
  const auto oldest = entries_.begin();
  if (witness_count_ == 0) return oldest;
  const Duration delay = scheduler_.get_time() - oldest->submit_time;
  if (delay < backlog_delay_min || delay >= overtaken_delay_max) return oldest;
  auto witness = entries_.end();
  for (auto entry = oldest; entry != entries_.end() && entry->call.kind != Kind::barrier; ++entry) {
    if (entry->call.kind != Kind::witness) continue;
    if (witness == entries_.end() || is_witness_before(entry->call, witness->call)) witness = entry;
  }
  if (witness == entries_.end()) return oldest;
  return std::find_if(oldest, witness, [&](const Entry& entry) {
    return entry.call.kind == Kind::append ||
           (entry.call.kind == Kind::commit && entry.call.height < witness->call.height);
  });
}

}  // namespace proofledger
