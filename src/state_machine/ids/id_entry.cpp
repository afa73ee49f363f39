#include "ids/id_entry.hpp"

#include <bit>

namespace proofledger {
namespace {

constexpr HashDomain leaf_domain("proofledger id leaf");
constexpr HashDomain branch_domain("proofledger id branch");

/// Preimages are padded with zeros to whole blocks, which hash_many() requires.
constexpr size_t compute_padded_size(size_t size) {
  return (size + hash_block_size - 1) / hash_block_size * hash_block_size;
}

Hash hash_leaf(IdEntrySpan entries) {
  std::array<uint8_t, compute_padded_size(id_leaf_entry_count_max * sizeof(IdEntry))> preimage{};
  std::memcpy(preimage.data(), entries.data(), entries.size_bytes());
  return hash_bytes(leaf_domain, ByteSpan(preimage).first(compute_padded_size(entries.size_bytes())));
}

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
  std::copy_n(slot.bytes.begin(), length / 8, prefix.bits.bytes.begin());
  if (length % 8 != 0) {
    prefix.bits.bytes[length / 8] = static_cast<uint8_t>(slot.bytes[length / 8] & (0xff00U >> (length % 8)));
  }
  return prefix;
}

IdPrefix IdPrefix::truncate_to_match(const IdSlot& slot) const {
  for (uint32_t index = 0; 8 * index < length; ++index) {
    const auto difference = static_cast<uint8_t>(bits.bytes[index] ^ slot.bytes[index]);
    if (difference == 0) continue;
    const uint32_t common_length = 8 * index + static_cast<uint32_t>(std::countl_zero(difference));
    return common_length < length ? from_slot(bits, common_length) : *this;
  }
  return *this;
}

IdPrefix IdPrefix::append_bit(bool bit) const {
  IdPrefix result{bits, static_cast<uint8_t>(length + 1)};
  if (bit) result.bits.bytes[length / 8] |= static_cast<uint8_t>(0x80U >> (length % 8));
  return result;
}

IdPrefix compute_common_prefix(IdEntrySpan entries) {
  return IdPrefix::from_slot(entries.front().slot).truncate_to_match(entries.back().slot);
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
  const auto entry = std::ranges::lower_bound(entries, slot, {}, &IdEntry::slot);
  return entry != entries.end() && entry->slot == slot ? entry->states : AttemptStates();
}

IdEntries merge_entries(IdEntrySpan left, IdEntrySpan right) {
  IdEntries merged(left.size() + right.size());
  std::ranges::merge(left, right, merged.begin(), {}, &IdEntry::slot, &IdEntry::slot);
  combine_equal_slots(merged);
  return merged;
}

IdEntries normalize_entries(std::vector<IdEntry> entries) {
  std::ranges::sort(entries, {}, &IdEntry::slot);
  combine_equal_slots(entries);
  return entries;
}

Hash hash_id_branch(const IdPrefix& prefix, const Hash& left_hash, const Hash& right_hash) {
  struct Preimage {
    Hash left_hash;
    Hash right_hash;
    IdPrefix prefix;
    std::array<uint8_t, hash_block_size - sizeof(IdPrefix)> padding{};
  };
  return hash_bytes(branch_domain,
                    std::bit_cast<std::array<uint8_t, 2 * hash_block_size>>(Preimage{left_hash, right_hash, prefix}));
}

Hash hash_id_subtree(IdEntrySpan entries) {
  if (entries.size() <= id_leaf_entry_count_max) return hash_leaf(entries);
  const IdPrefix prefix = compute_common_prefix(entries);
  const auto [left, right] = split_entries(entries, prefix);
  return hash_id_branch(prefix, hash_id_subtree(left), hash_id_subtree(right));
}

}  // namespace proofledger
