#pragma once

#include <algorithm>
#include <chrono>
#include <map>

namespace proofledger {

/// Orders items so that each gets an equal share of the service time, whatever one step of it costs.
template <typename Item>
class VirtualTimeQueue {
 public:
  bool is_empty() const { return items_.empty(); }
  void push_item(Item item) { items_.emplace(virtual_time_, std::move(item)); }
  Item& get_first_item() { return items_.begin()->second; }

  /// Charges `cost` to the first item, and requeues it or, if `is_finished`, removes it.
  void charge_first_item(std::chrono::nanoseconds cost, bool is_finished) {
    virtual_time_ = std::max(virtual_time_ + cost / std::ssize(items_), items_.begin()->first);
    auto node = items_.extract(items_.begin());
    if (is_finished) return;
    node.key() += cost;
    items_.insert(std::move(node));
  }

 private:
  /// By the virtual time at the item's arrival plus the service time that it has received since.
  std::multimap<std::chrono::nanoseconds, Item> items_;
  /// The service time of an item that has always been queued.
  std::chrono::nanoseconds virtual_time_{};
};

}  // namespace proofledger
