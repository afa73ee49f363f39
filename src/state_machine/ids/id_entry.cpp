#include "ids/id_entry.hpp"

namespace proofledger {

IdPrefix IdPrefix::from_slot(const IdSlot& slot, uint32_t length) {
  IdPrefix prefix{.length = static_cast<uint8_t>(length)};
  for (uint32_t bit_index = 0; bit_index < std::min(length, slot_bit_count); bit_index += 64) {
    const uint64_t mask = UINT64_MAX << (64 - std::min(length - bit_index, 64U));
    boost::endian::store_big_u64(&prefix.bits.bytes[bit_index / 8], get_slot_word(slot, bit_index) & mask);
  }
  return prefix;
}

IdPrefix IdPrefix::truncate_to_match(const IdSlot& slot) const {
  const uint32_t common_length = count_common_bits(bits, slot);
  return common_length >= length ? *this : from_slot(bits, common_length);
}

IdPrefix IdPrefix::append_bit(bool bit) const {
  IdPrefix result{bits, static_cast<uint8_t>(length + 1)};
  if (bit) result.bits.bytes[length / 8] |= static_cast<uint8_t>(0x80U >> (length % 8));
  return result;
}

IdPrefix compute_common_prefix(IdEntrySpan entries) {
  return IdPrefix::from_slot(entries.front().slot, count_common_bits(entries.front().slot, entries.back().slot));
}

std::array<IdEntrySpan, 2> split_entries(IdEntrySpan entries, const IdPrefix& prefix) {
  const auto middle = std::ranges::partition_point(
      entries, [&](const IdEntry& entry) { return !get_slot_bit(entry.slot, prefix.length); });
  return {IdEntrySpan(entries.begin(), middle), IdEntrySpan(middle, entries.end())};
}

bool are_valid_entries(IdEntrySpan entries) {
  return std::ranges::adjacent_find(entries, std::greater_equal(), &IdEntry::slot) == entries.end() &&
         std::ranges::none_of(entries, &AttemptStates::is_unused, &IdEntry::states);
}

AttemptStates find_states(IdEntrySpan entries, const IdSlot& slot) {
  const auto entry = std::ranges::lower_bound(entries, slot, SlotLess(), &IdEntry::slot);
  return entry != entries.end() && entry->slot == slot ? entry->states : AttemptStates();
}

IdEntries merge_entries(IdEntrySpan left, IdEntrySpan right) {
  IdEntries merged;
  merged.reserve(left.size() + right.size());
  append_merged_entries(left, right, merged);
  return merged;
}

void append_merged_entries(IdEntrySpan left, IdEntrySpan right, IdEntries& output) {
  if (left.size() < right.size()) std::swap(left, right);
  for (const IdEntry& entry : right) {
    // A linear search mispredicts one branch, and the entries that it passes are copied anyway.
    auto next = std::ranges::find_if(left, [&](const IdEntry& other) { return !SlotLess()(other.slot, entry.slot); });
    output.insert(output.end(), left.begin(), next);
    output.push_back(entry);
    if (next != left.end() && !SlotLess()(entry.slot, next->slot)) output.back().states.add_states(next++->states);
    left = {next, left.end()};
  }
  output.insert(output.end(), left.begin(), left.end());
}

IdEntrySpan normalize_entries(std::span<IdEntry> entries) {
  if (entries.size() <= 1) return entries;
  std::ranges::sort(entries, SlotLess(), &IdEntry::slot);
  size_t count = 0;
  for (const IdEntry& entry : entries) {
    if (count != 0 && entries[count - 1].slot == entry.slot) {
      entries[count - 1].states.add_states(entry.states);
    } else {
      entries[count++] = entry;
    }
  }
  return entries.first(count);
}

}  // namespace proofledger
