#pragma once

#include <deque>
#include <map>

#include "admission/sender_usage.hpp"

namespace proofledger {

/// Holds transactions while the lane is at its limit, and releases those of the lowest sender rank first. It only
/// smooths the flow: a heavy sender's backlog is refused, and so stays with its client. Sizes are sums of the items'
/// get_weight().
template <typename Item>
class RankQueue {
 public:
  size_t get_size() const { return size_; }

  /// Returns true if a new item of `rank` would probably time out.
  bool is_overdue(uint32_t rank, TimePoint now) const {
    return std::any_of(
        queues_.begin(), queues_.upper_bound(rank),
        [time = now - get_timeout(rank) / 2](const auto& entry) { return entry.second.front().time < time; });
  }

  void push_item(uint32_t rank, TimePoint now, Item item) {
    size_ += item.get_weight();
    queues_[rank].push_back({now, std::move(item)});
  }

  /// Requires an item.
  Item pop_item() {
    std::deque<Entry>& queue = queues_.begin()->second;
    Item item = std::move(queue.front().item);
    queue.pop_front();
    size_ -= item.get_weight();
    if (queue.empty()) queues_.erase(queues_.begin());
    return item;
  }

  /// Calls expire(item) for the items that have timed out, removes them and returns their size.
  template <typename Expire>
  size_t expire_items(TimePoint now, const Expire& expire) {
    const size_t initial_size = size_;
    for (auto entry = queues_.begin(); entry != queues_.end();) {
      auto& [rank, queue] = *entry;
      for (; !queue.empty() && queue.front().time < now - get_timeout(rank); queue.pop_front()) {
        size_ -= queue.front().item.get_weight();
        expire(queue.front().item);
      }
      entry = queue.empty() ? queues_.erase(entry) : std::next(entry);
    }
    return initial_size - size_;
  }

 private:
  struct Entry {
    TimePoint time;
    Item item;
  };

  /// The heaviest senders wait less than the 400 ms after which a client takes this producer to be late.
  static Duration get_timeout(uint32_t rank) {
    const uint32_t halving_count = rank - std::min(rank, light_sender_rank_max);
    return std::max<Duration>(3000ms / (1 << halving_count), 300ms);
  }

  /// By rank. None is empty.
  std::map<uint32_t, std::deque<Entry>> queues_;
  size_t size_ = 0;
};

}  // namespace proofledger
