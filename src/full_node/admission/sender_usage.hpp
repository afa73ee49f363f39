#pragma once

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/time.hpp"
#include "ledger/flat_array.hpp"

namespace proofledger {

/// A sender's rank is the bit width of its recent transaction count, so it rises by one when its rate doubles.
inline constexpr uint32_t sender_rank_count = 17;
/// Fewer than 32 recent transactions at one producer.
inline constexpr uint32_t light_sender_rank_max = 5;

/// Counts the recent transactions of each key in constant memory, as a count-min sketch whose counts decay.
class SenderUsage {
 public:
  /// Clients choose the keys, so `hash_seed` must be secret.
  explicit SenderUsage(uint64_t hash_seed) : hash_seed_(hash_seed) {}

  void prefetch_slots(uint64_t key) {
    for (const Slot* slot : locate_slots(key)) prefetch_address(slot);
  }

  uint32_t get_rank(uint64_t key, TimePoint now) {
    const auto [first, second] = find_slots(key, now);
    return std::bit_width(std::min(first->count, second->count));
  }

  /// Counts it `weight` times. Returns the rank that `key` had before.
  uint32_t count_transaction(uint64_t key, TimePoint now, size_t weight = 1) {
    const std::array slots = find_slots(key, now);
    const uint16_t count = std::min(slots[0]->count, slots[1]->count);
    const auto new_count = static_cast<uint16_t>(std::min<size_t>(count + weight, UINT16_MAX));
    for (Slot* slot : slots) slot->count = std::max(slot->count, new_count);
    return std::bit_width(count);
  }

 private:
  static constexpr Duration half_life = 1s;
  static constexpr size_t slot_count = 65536;

  struct Slot {
    uint16_t count = 0;
    /// The number of the half-life in which `count` last decayed, modulo 2^16.
    uint16_t period = 0;
  };

  std::array<Slot*, 2> locate_slots(uint64_t key) {
    const uint64_t hash = XXH3_64bits_withSeed(&key, sizeof(key), hash_seed_);
    return {&slots_[hash % slot_count], &slots_[(hash >> 32) % slot_count]};
  }

  std::array<Slot*, 2> find_slots(uint64_t key, TimePoint now) {
    const auto period = static_cast<uint16_t>(now.time_since_epoch() / half_life);
    const std::array slots = locate_slots(key);
    for (Slot* slot : slots) {
      const int shift = std::min<int>(static_cast<uint16_t>(period - slot->period), 16);
      *slot = {static_cast<uint16_t>(slot->count >> shift), period};
    }
    return slots;
  }

  uint64_t hash_seed_;
  std::vector<Slot> slots_{slot_count};
};

}  // namespace proofledger
