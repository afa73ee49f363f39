#include "ids/id_read_set.hpp"

#include <xxhash.h>

#include <random>

namespace proofledger {

size_t AccountSlotHash::operator()(const AccountSlot& key) const {
  static_assert(std::has_unique_object_representations_v<AccountSlot>);
  static const uint64_t seed = [] {
    std::random_device random;
    return std::uniform_int_distribution<uint64_t>()(random);
  }();
  return XXH3_64bits_withSeed(&key, sizeof(key), seed);
}

IdReadSet::IdReadSet(std::shared_ptr<const IdStore> store, size_t part_count)
    : store_(std::move(store)), height_(store_->retain_height()), parts_(part_count), unread_part_count_(part_count) {}

void IdReadSet::read_part(size_t part_index, std::span<const AccountSlot> slots) {
  try {
    const std::vector<AttemptStates> states = store_->read_states(slots);
    parts_[part_index].reserve(slots.size());
    for (size_t index = 0; index < slots.size(); ++index) parts_[part_index].emplace_back(slots[index], states[index]);
  } catch (const IdPageError&) {
    parts_[part_index].clear();
  }
  if (--unread_part_count_ != 0) return;
  size_t slot_count = 0;
  for (const auto& part : parts_) slot_count += part.size();
  states_.reserve(slot_count);
  for (const auto& part : std::exchange(parts_, {})) states_.insert(part.begin(), part.end());
}

const AttemptStates* IdReadSet::find_states(const AccountSlot& key) const {
  const auto entry = states_.find(key);
  return entry == states_.end() ? nullptr : &entry->second;
}

}  // namespace proofledger
