#pragma once

#include <deque>

#include "admission/sender_usage.hpp"

namespace proofledger {

/// The queue has a rank for each light sender's rank at each level of its client's usage, and then the heavy senders'.
inline constexpr uint32_t client_level_count = (sender_rank_count + 1) / 2;
inline constexpr uint32_t light_queue_rank_max = (client_level_count * (light_sender_rank_max + 1)) - 1;
inline constexpr uint32_t queue_rank_count = light_queue_rank_max + sender_rank_count - light_sender_rank_max;

/// Orders light senders by their client first, because one client can spread its load over any number of wallets.
constexpr uint32_t compute_queue_rank(uint32_t client_rank, uint32_t sender_rank) {
  return sender_rank <= light_sender_rank_max ? (client_rank / 2 * (light_sender_rank_max + 1)) + sender_rank
                                              : light_queue_rank_max + sender_rank - light_sender_rank_max;
}

/// Holds transactions while the lane is at its limit, and releases those of the lowest queue rank first. It only
/// smooths the flow: a heavy sender's backlog is refused, and so stays with its client.
template <typename Item>
class RankQueue {
 public:
  size_t get_size() const { return size_; }

  /// Returns true if a new item of `rank` would be behind another.
  bool has_item_ahead(uint32_t rank) const { return has_item_before(rank, TimePoint::max()); }

  /// Returns false if a new item of `rank` would probably time out.
  bool can_accept(uint32_t rank, TimePoint now) const {
    return size_ < (rank <= light_queue_rank_max ? size_max : size_max / 2) &&
           !has_item_before(rank, now - get_timeout(rank) / 2);
  }

  void push_item(uint32_t rank, TimePoint now, Item item) {
    queues_[rank].push_back({now, std::move(item)});
    ++size_;
  }

  /// Calls release(item) while can_release(rank) holds, and then expire(item) for the items that have timed out.
  template <typename CanRelease, typename Release, typename Expire>
  void take_items(TimePoint now, const CanRelease& can_release, const Release& release, const Expire& expire) {
    for (uint32_t rank = 0; rank < queue_rank_count; ++rank) {
      for (std::deque<Entry>& queue = queues_[rank]; !queue.empty(); queue.pop_front(), --size_) {
        if (can_release(rank)) {
          release(queue.front().item);
        } else if (queue.front().time < now - get_timeout(rank)) {
          expire(queue.front().item);
        } else {
          break;
        }
      }
    }
  }

 private:
  static constexpr size_t size_max = 262144;

  struct Entry {
    TimePoint time;
    Item item;
  };

  /// The heaviest senders wait less than the 400 ms after which a client takes this producer to be late.
  static Duration get_timeout(uint32_t rank) {
    const uint32_t halving_count = rank - std::min(rank, light_queue_rank_max);
    return std::max<Duration>(3000ms / (1 << halving_count), 300ms);
  }

  bool has_item_before(uint32_t rank, TimePoint time) const {
    return size_ > 0 && std::any_of(queues_.begin(), queues_.begin() + rank + 1,
                                    [time](const auto& queue) { return !queue.empty() && queue.front().time < time; });
  }

  std::array<std::deque<Entry>, queue_rank_count> queues_;
  size_t size_ = 0;
};

}  // namespace proofledger
