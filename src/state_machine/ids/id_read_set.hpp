#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "ids/id_store.hpp"

namespace proofledger {

/// Senders choose the slots, so the seed is secret. No result may depend on the order of a table with this hash.
struct AccountSlotHash {
  using is_avalanching = void;
  size_t operator()(const AccountSlot& key) const;
};

template <typename Value>
using AccountSlotMap = boost::unordered_flat_map<AccountSlot, Value, AccountSlotHash>;

/// A copy of a store's states of some slots, so that an IdOverlayView needs no page for them. The copy may lack what
/// the store finalizes later, so the view keeps those changes while this object exists.
class IdReadSet {
 public:
  IdReadSet(std::shared_ptr<const IdStore> store, size_t part_count);
  IdReadSet(const IdReadSet&) = delete;
  IdReadSet& operator=(const IdReadSet&) = delete;
  ~IdReadSet() { store_->release_height(height_); }

  /// Must be called once for each part, on any thread. It loads the pages into the cache. Blocking. After a failed
  /// read, IdStore::has_failed() holds, and the set lacks some slots.
  void read_part(size_t part_index, std::span<const AccountSlot> slots);
  /// Returns null if no part has `key`. Only after the last read_part().
  const AttemptStates* find_states(const AccountSlot& key) const;

 private:
  std::shared_ptr<const IdStore> store_;
  Height height_;
  std::vector<std::vector<std::pair<AccountSlot, AttemptStates>>> parts_;
  std::atomic<size_t> unread_part_count_;
  AccountSlotMap<AttemptStates> states_;
};

using IdReadSetPtr = std::shared_ptr<const IdReadSet>;

}  // namespace proofledger
