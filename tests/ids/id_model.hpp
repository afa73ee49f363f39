#pragma once

// A naive model of the id trie, which shares no code with it.

#include <map>
#include <random>

#include "ids/id_entry.hpp"

namespace proofledger {

inline std::mt19937_64 create_generator(uint64_t seed) {
  return std::mt19937_64(seed);
}

struct ModelState {
  IdSlot slot;
  uint32_t index = 0;
  AttemptState state = AttemptState::unused;
};

class IdModel {
 public:
  AttemptState get_state(const IdSlot& slot, uint32_t index) const {
    const auto entry = entries_.find(slot);
    if (entry == entries_.end()) return AttemptState::unused;
    return static_cast<AttemptState>((entry->second[index / 4] >> (index % 4 * 2)) & 3);
  }

  void set_state(const ModelState& change) {
    entries_[change.slot][change.index / 4] |=
        static_cast<uint8_t>(static_cast<uint32_t>(change.state) << (change.index % 4 * 2));
  }

  std::optional<Hash> compute_root() const {
    return entries_.empty() ? std::nullopt : std::optional(hash_subtree({entries_.begin(), entries_.end()}));
  }

  /// Returns an unused state. Its slot is an existing one, differs from one in a single bit, or is random.
  ModelState draw_change(std::mt19937_64& random) const {
    for (;;) {
      ModelState change{.index = static_cast<uint32_t>(random() % 64),
                        .state = static_cast<AttemptState>(1 + random() % 3)};
      for (uint8_t& byte : change.slot.bytes) byte = static_cast<uint8_t>(random());
      if (const auto near = entries_.lower_bound(change.slot); near != entries_.end() && random() % 2 == 0) {
        change.slot = near->first;
        if (random() % 4 != 0) change.slot.bytes[random() % 24] ^= static_cast<uint8_t>(1U << (random() % 8));
      }
      if (get_state(change.slot, change.index) == AttemptState::unused) return change;
    }
  }

  std::vector<IdSlot> list_slots() const {
    std::vector<IdSlot> slots;
    slots.reserve(entries_.size());
    for (const auto& entry : entries_) slots.push_back(entry.first);
    return slots;
  }

 private:
  using StateBytes = std::array<uint8_t, 16>;
  using Entries = std::vector<std::pair<IdSlot, StateBytes>>;

  static Hash hash_subtree(const Entries& entries) {
    Writer writer;
    if (entries.size() <= 8) {
      for (const auto& [slot, states] : entries) {
        writer.write(slot);
        writer.write(states);
      }
      while (writer.get_bytes().size() % 64 != 0) writer.write(uint8_t{0});
      return hash_bytes(HashDomain("proofledger id leaf"), writer.get_bytes());
    }
    IdSlot prefix;
    for (uint8_t length = 0;; ++length) {
      const auto mask = static_cast<uint8_t>(0x80U >> (length % 8));
      std::array<Entries, 2> children;
      for (const auto& entry : entries) children[(entry.first.bytes[length / 8] & mask) != 0 ? 1 : 0].push_back(entry);
      if (children[0].empty()) {
        prefix.bytes[length / 8] |= mask;
      } else if (!children[1].empty()) {
        return hash_values(HashDomain("proofledger id branch"), hash_subtree(children[0]), hash_subtree(children[1]),
                           prefix, length, std::array<uint8_t, 39>{});
      }
    }
  }

  std::map<IdSlot, StateBytes> entries_;
};

}  // namespace proofledger
