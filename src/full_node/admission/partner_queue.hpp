#pragma once

#include <map>
#include <set>

#include "admission/rank_queue.hpp"

namespace proofledger {

/// Has a RankQueue for each partner, and releases equal weights of all partners that wait. So whatever one partner
/// sends, another that stays within an equal share neither waits nor is refused. An item has get_weight().
template <typename Item>
class PartnerQueue {
 public:
  size_t get_size() const { return size_; }

  /// Returns false if a new item of `rank` would probably time out, or the partner has used up its share of memory.
  bool can_accept(uint64_t partner_key, uint32_t rank, TimePoint now) const {
    const auto entry = partners_.find(partner_key);
    if (entry == partners_.end()) return size_ < size_max;
    // A partner holds at most four times what remains free.
    const RankQueue<Item>& queue = entry->second.queue;
    return size_ + queue.get_size() / 4 < (rank <= light_sender_rank_max ? size_max : size_max / 2) &&
           !queue.is_overdue(rank, now);
  }

  void push_item(uint64_t partner_key, uint32_t rank, TimePoint now, Item item) {
    const auto [entry, is_new] = partners_.try_emplace(partner_key);
    if (is_new) turns_.emplace(entry->second.turn = current_turn_, partner_key);
    size_ += item.get_weight();
    entry->second.queue.push_item(rank, now, std::move(item));
  }

  /// Calls release(item) while can_release() holds, and then expire(item) for the items that have timed out.
  template <typename CanRelease, typename Release, typename Expire>
  void take_items(TimePoint now, const CanRelease& can_release, const Release& release, const Expire& expire) {
    while (!turns_.empty() && can_release()) {
      auto turn = turns_.extract(turns_.begin());
      const auto entry = partners_.find(turn.value().second);
      Partner& partner = entry->second;
      const Item item = partner.queue.pop_item();
      size_ -= item.get_weight();
      current_turn_ = partner.turn;
      turn.value().first = partner.turn += item.get_weight();
      if (partner.queue.get_size() == 0) {
        partners_.erase(entry);
      } else {
        turns_.insert(std::move(turn));
      }
      release(item);
    }
    for (auto entry = partners_.begin(); entry != partners_.end();) {
      auto& [partner_key, partner] = *entry;
      size_ -= partner.queue.expire_items(now, expire);
      if (partner.queue.get_size() == 0) turns_.erase({partner.turn, partner_key});
      entry = partner.queue.get_size() == 0 ? partners_.erase(entry) : std::next(entry);
    }
  }

 private:
  static constexpr size_t size_max = 262144;

  struct Partner {
    RankQueue<Item> queue;
    /// The weight that it has released, plus current_turn_ as of its first item. The lowest goes first.
    uint64_t turn = 0;
  };

  /// Those with items.
  std::map<uint64_t, Partner> partners_;
  /// The turn and the key of each.
  std::set<std::pair<uint64_t, uint64_t>> turns_;
  uint64_t current_turn_ = 0;
  size_t size_ = 0;
};

}  // namespace proofledger
