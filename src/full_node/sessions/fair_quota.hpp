#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <variant>

#include "access/grant.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

constexpr size_t subtract_saturating(size_t minuend, size_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

/// Who has a share: a token, with all its sessions, or one session without a token.
using QuotaOwner = std::variant<NodeId, TokenId>;
using QuotaOwnerLookup = std::function<QuotaOwner(NodeId)>;

/// Shares a capacity among owners. No owner may hold more than remains free, so n greedy owners converge to
/// capacity / (n + 1) each, and a share is left for the next owner.
class FairQuota {
 public:
  FairQuota(size_t capacity, QuotaOwnerLookup find_owner) : capacity_(capacity), find_owner_(std::move(find_owner)) {}

  size_t get_total_count() const { return total_count_; }

  /// A client keeps its owner while it holds anything, even after its session has closed.
  QuotaOwner get_owner(NodeId client) const {
    const auto holding = holdings_.find(client);
    return holding == holdings_.end() ? find_owner_(client) : holding->second.owner_entry->first;
  }

  /// Returns what the owner of `client` holds.
  size_t get_count(NodeId client) const {
    const auto entry = counts_by_owner_.find(get_owner(client));
    return entry == counts_by_owner_.end() ? 0 : entry->second;
  }

  /// Returns true if several owners hold something, and that of `client` holds at least their mean.
  bool is_above_equal_share(NodeId client) const {
    return counts_by_owner_.size() > 1 && get_count(client) * counts_by_owner_.size() >= total_count_;
  }

  size_t get_available_count(NodeId client) const {
    return subtract_saturating(capacity_, total_count_ + get_count(client)) / 2;
  }

  /// Returns true if the owner may exceed its share: until it holds four times what remains free.
  bool has_reserve(NodeId client) const { return total_count_ + get_count(client) / 4 < capacity_; }

  void acquire(NodeId client, size_t count) {
    const auto [holding, is_new] = holdings_.try_emplace(client);
    if (is_new) holding->second.owner_entry = counts_by_owner_.try_emplace(find_owner_(client)).first;
    holding->second.count += count;
    holding->second.owner_entry->second += count;
    total_count_ += count;
  }

  void release(NodeId client, size_t count) {
    const auto holding = holdings_.find(client);
    const auto owner_entry = holding->second.owner_entry;
    holding->second.count -= count;
    owner_entry->second -= count;
    if (holding->second.count == 0) holdings_.erase(holding);
    if (owner_entry->second == 0) counts_by_owner_.erase(owner_entry);
    total_count_ -= count;
  }

 private:
  struct Holding {
    std::map<QuotaOwner, size_t>::iterator owner_entry;
    size_t count = 0;
  };

  size_t capacity_;
  QuotaOwnerLookup find_owner_;
  size_t total_count_ = 0;
  std::map<NodeId, Holding> holdings_;
  std::map<QuotaOwner, size_t> counts_by_owner_;
};

}  // namespace proofledger
