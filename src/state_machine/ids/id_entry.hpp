#pragma once

// The entries of an account's id trie. docs/reference/formats.md specifies them.

#include <bit>
#include <boost/endian/conversion.hpp>

#include "crypto/hash.hpp"

namespace proofledger {

/// Locates the entry that has the states of 64 consecutive numbers in one attempt.
using IdSlot = FixedBytes<24, struct IdSlotTag>;

inline constexpr uint32_t slot_bit_count = 8 * sizeof(IdSlot);
/// A subtree with more entries is a branch.
inline constexpr size_t id_leaf_entry_count_max = 8;

/// Only `unused` changes.
enum class AttemptState : uint8_t { unused, applied, failed, cancelled };
constexpr AttemptState get_last_enumerator(AttemptState /*state*/) {
  return AttemptState::cancelled;
}

/// 64 states of two bits. Each `index` is below 64.
struct AttemptStates {
  std::array<uint64_t, 2> words{};

  AttemptState get_state(uint32_t index) const {
    return static_cast<AttemptState>((words[index / 32] >> (index % 32 * 2)) & 3);
  }
  void set_state(uint32_t index, AttemptState state) {
    uint64_t& word = words[index / 32];
    word = (word & ~(uint64_t{3} << (index % 32 * 2))) | (uint64_t{static_cast<uint8_t>(state)} << (index % 32 * 2));
  }
  // For the next two, a state that both objects use must be equal in both.
  void add_states(const AttemptStates& other) { words = {words[0] | other.words[0], words[1] | other.words[1]}; }
  void remove_states(const AttemptStates& other) { words = {words[0] & ~other.words[0], words[1] & ~other.words[1]}; }
  bool is_unused() const { return (words[0] | words[1]) == 0; }

  bool operator==(const AttemptStates&) const = default;
};

/// Its memory is its encoding. In a trie, at least one state is used.
struct IdEntry {
  IdSlot slot;
  AttemptStates states;

  bool operator==(const IdEntry&) const = default;
};
static_assert(sizeof(IdEntry) == 40);

/// Ascending by slot, without duplicates.
using IdEntries = std::vector<IdEntry>;
using IdEntrySpan = std::span<const IdEntry>;

/// Bit 0 is the most significant bit of the first byte.
inline bool get_slot_bit(const IdSlot& slot, uint32_t bit_index) {
  return ((slot.bytes[bit_index / 8] >> (7 - bit_index % 8)) & 1) != 0;
}

/// Returns the 64 bits from `bit_index`, which is a multiple of 64.
inline uint64_t get_slot_word(const IdSlot& slot, uint32_t bit_index) {
  return boost::endian::load_big_u64(&slot.bytes[bit_index / 8]);
}

/// Returns the length of the common prefix.
inline uint32_t count_common_bits(const IdSlot& left, const IdSlot& right) {
  for (uint32_t bit_index = 0; bit_index < slot_bit_count; bit_index += 64) {
    const uint64_t difference = get_slot_word(left, bit_index) ^ get_slot_word(right, bit_index);
    if (difference != 0) return bit_index + static_cast<uint32_t>(std::countl_zero(difference));
  }
  return slot_bit_count;
}

/// The order of IdSlot's operators, without their call of memcmp().
struct SlotLess {
  bool operator()(const IdSlot& left, const IdSlot& right) const {
    uint32_t bit_index = 0;
    while (bit_index + 64 < slot_bit_count && get_slot_word(left, bit_index) == get_slot_word(right, bit_index))
      bit_index += 64;
    return get_slot_word(left, bit_index) < get_slot_word(right, bit_index);
  }
};

/// The first `length` bits of a slot. The other bits of `bits` are zero.
struct IdPrefix {
  IdSlot bits;
  uint8_t length = 0;

  static IdPrefix from_slot(const IdSlot& slot, uint32_t length = slot_bit_count);
  /// Returns the longest prefix of this one that `slot` matches.
  IdPrefix truncate_to_match(const IdSlot& slot) const;
  bool matches(const IdSlot& slot) const { return count_common_bits(bits, slot) >= length; }
  /// Returns the prefix of the slots in one child of a branch with this prefix.
  IdPrefix append_bit(bool bit) const;
  bool starts_with(const IdPrefix& other) const { return length >= other.length && other.matches(bits); }
  bool is_valid() const { return length <= slot_bit_count && *this == from_slot(bits, length); }

  bool operator==(const IdPrefix&) const = default;
};

/// `entries` must not be empty.
IdPrefix compute_common_prefix(IdEntrySpan entries);

inline IdSlot get_slot(const IdSlot& slot) {
  return slot;
}
inline IdSlot get_slot(const IdEntry& entry) {
  return entry.slot;
}

/// Returns those of the ascending slots or entries that match `prefix`.
template <typename Element>
std::span<const Element> select_by_prefix(std::span<const Element> elements, const IdPrefix& prefix) {
  const auto begin = std::ranges::partition_point(
      elements, [&](const Element& element) { return SlotLess()(get_slot(element), prefix.bits); });
  return {begin, std::partition_point(begin, elements.end(),
                                      [&](const Element& element) { return prefix.matches(get_slot(element)); })};
}

/// Returns the entries of the two children of a branch with `prefix`, which all `entries` must match.
std::array<IdEntrySpan, 2> split_entries(IdEntrySpan entries, const IdPrefix& prefix);

/// Returns true if the slots ascend strictly and each entry has a used state.
bool are_valid_entries(IdEntrySpan entries);

/// Returns unused states if `entries` lack `slot`.
AttemptStates find_states(IdEntrySpan entries, const IdSlot& slot);

/// Returns the union of the used states. A state that both arguments use must be equal in both.
IdEntries merge_entries(IdEntrySpan left, IdEntrySpan right);
/// Appends that union to `output`, which must not contain the arguments.
void append_merged_entries(IdEntrySpan left, IdEntrySpan right, IdEntries& output);

/// Sorts `entries`, and merges those with equal slots. Returns the result, which is at their start.
IdEntrySpan normalize_entries(std::span<IdEntry> entries);

}  // namespace proofledger
