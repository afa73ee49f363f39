#include "ids/id_entry.hpp"

namespace proofledger {
namespace {

void combine_equal_slots(std::vector<IdEntry>& entries) {
  size_t count = 0;
  for (const IdEntry& entry : entries) {
    if (count != 0 && entries[count - 1].slot == entry.slot) {
      entries[count - 1].states.add_states(entry.states);
    } else {
      entries[count++] = entry;
    }
  }
  entries.resize(count);
}

}  // namespace

IdPrefix IdPrefix::from_slot(const IdSlot& slot, uint32_t length) {
  IdPrefix prefix{.length = static_cast<uint8_t>(length)};
  for (uint32_t bit_index = 0; bit_index < std::min(length, slot_bit_count); bit_index += 64) {
    const uint64_t mask = UINT64_MAX << (64 - std::min(length - bit_index, 64U));
    boost::endian::store_big_u64(&prefix.bits.bytes[bit_index / 8], get_slot_word(slot, bit_index) & mask);
  }
  return prefix;
}

IdPrefix IdPrefix::truncate_to_match(const IdSlot& slot) const {
  return from_slot(bits, std::min<uint32_t>(length, count_common_bits(bits, slot)));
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
  if (left.size() < right.size()) std::swap(left, right);
  IdEntries merged;
  merged.reserve(left.size() + right.size());
  for (const IdEntry& entry : right) {
    auto next = std::ranges::lower_bound(left, entry.slot, SlotLess(), &IdEntry::slot);
    merged.insert(merged.end(), left.begin(), next);
    merged.push_back(entry);
    if (next != left.end() && next->slot == entry.slot) merged.back().states.add_states(next++->states);
    left = {next, left.end()};
  }
  merged.insert(merged.end(), left.begin(), left.end());
  return merged;
}

IdEntries normalize_entries(std::vector<IdEntry> entries) {
  std::ranges::sort(entries, SlotLess(), &IdEntry::slot);
  combine_equal_slots(entries);
  return entries;
}

}  // namespace proofledger
