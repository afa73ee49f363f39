#pragma once

#include <algorithm>
#include <array>
#include <boost/container/deque.hpp>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "sessions/fair_quota.hpp"

namespace proofledger {

/// Queues items by client, and starts batches of one client's items: in round-robin order among owners, and among the
/// clients of each owner. In all counts and sizes, an item that has get_weight() counts as that many.
template <typename Item>
class FairQueue {
 public:
  struct Limits {
    /// Items that are queued or in a running batch.
    size_t capacity = 0;
    size_t running_batch_count_max = 1;
    /// More batches start while fewer items than this are running, so that tiny batches keep the threads busy.
    size_t running_item_count_min = 0;
    /// Otherwise, fewer items than this wait for more or for a running batch, where larger batches are cheaper.
    size_t queued_item_count_min = 0;
    /// Within the two size limits, a batch takes 1 / parallelism of the unfinished items.
    size_t parallelism = 1;
    size_t batch_size_min = 1;
    size_t batch_size_max = 1;
  };
  /// Must lead to one later call of finish_batch(), never from inside the handler.
  using BatchHandler = std::function<void(NodeId, std::vector<Item>)>;

  FairQueue(const Limits& limits, QuotaOwnerLookup find_owner, BatchHandler handler)
      : limits_(limits), handler_(std::move(handler)), quota_(limits.capacity, std::move(find_owner)) {}

  const FairQuota& get_quota() const { return quota_; }

  /// Returns false if the owner's share is exhausted. The item waits for start_batches(). With `has_priority`, it may
  /// use the reserve, and overtakes the other items of `client`.
  bool push_item(NodeId client, Item item, bool has_priority = false) {
    if (has_priority ? !quota_.has_reserve(client) : quota_.get_available_count(client) == 0) return false;
    quota_.acquire(client, get_item_weight(item));
    const auto [entry, is_new] = items_by_client_.try_emplace(client);
    if (is_new) enqueue_client(client);
    entry->second[has_priority ? 0 : 1].push_back(std::move(item));
    return true;
  }

  void start_batches() {
    while (can_start_batch()) {
      const NodeId client = dequeue_client();
      ++running_batch_count_;
      handler_(client, take_batch(client));
    }
  }

  /// No batch starts until resume_batches().
  void pause_batches() { is_paused_ = true; }
  void resume_batches() {
    is_paused_ = false;
    start_batches();
  }

  void finish_batch(NodeId client, size_t item_count) {
    quota_.release(client, item_count);
    --running_batch_count_;
    running_item_count_ -= item_count;
    start_batches();
  }

 private:
  /// A std::deque allocates once for each item of over 256 bytes, and even while it is empty.
  using Items =
      boost::container::deque<Item, void, boost::container::deque_options_t<boost::container::block_size<16>>>;
  /// Those with priority, and the others.
  using ClientItems = std::array<Items, 2>;

  static size_t get_item_weight(const Item& item) {
    if constexpr (requires { item.get_weight(); }) return item.get_weight();
    return 1;
  }

  bool can_start_batch() const {
    if (is_paused_ || waiting_owners_.empty()) return false;
    if (running_batch_count_ == 0 || running_item_count_ < limits_.running_item_count_min) return true;
    return running_batch_count_ < limits_.running_batch_count_max &&
           quota_.get_total_count() - running_item_count_ >= limits_.queued_item_count_min;
  }

  void enqueue_client(NodeId client) {
    const QuotaOwner owner = quota_.get_owner(client);
    std::deque<NodeId>& clients = waiting_clients_[owner];
    if (clients.empty()) waiting_owners_.push_back(owner);
    clients.push_back(client);
  }

  NodeId dequeue_client() {
    const auto entry = waiting_clients_.find(waiting_owners_.front());
    waiting_owners_.pop_front();
    const NodeId client = entry->second.front();
    entry->second.pop_front();
    if (entry->second.empty()) {
      waiting_clients_.erase(entry);
    } else {
      waiting_owners_.push_back(entry->first);
    }
    return client;
  }

  std::vector<Item> take_batch(NodeId client) {
    ClientItems& queues = items_by_client_.at(client);
    const size_t size_target =
        std::clamp(quota_.get_total_count() / limits_.parallelism, limits_.batch_size_min, limits_.batch_size_max);
    std::vector<Item> batch;
    batch.reserve(std::min(size_target, queues[0].size() + queues[1].size()));
    size_t weight = 0;
    for (Items& items : queues) {
      auto end = items.begin();
      while (end != items.end() && weight < size_target) weight += get_item_weight(*end++);
      batch.insert(batch.end(), std::make_move_iterator(items.begin()), std::make_move_iterator(end));
      items.erase(items.begin(), end);
    }
    running_item_count_ += weight;
    if (queues[0].empty() && queues[1].empty()) {
      items_by_client_.erase(client);
    } else {
      enqueue_client(client);
    }
    return batch;
  }

  Limits limits_;
  BatchHandler handler_;
  FairQuota quota_;
  std::map<NodeId, ClientItems> items_by_client_;
  std::map<QuotaOwner, std::deque<NodeId>> waiting_clients_;
  std::deque<QuotaOwner> waiting_owners_;
  size_t running_batch_count_ = 0;
  size_t running_item_count_ = 0;
  bool is_paused_ = false;
};

}  // namespace proofledger
