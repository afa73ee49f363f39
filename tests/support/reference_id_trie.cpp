#include "support/reference_id_trie.hpp"

namespace proofledger {
namespace {

using StateBytes = std::array<uint8_t, 16>;
using ModelEntries = std::map<IdSlot, StateBytes>;

uint8_t mask_bit(const IdSlot& slot, size_t bit_index) {
  return slot.bytes.at(bit_index / 8) & (0x80U >> (bit_index % 8));
}

Hash hash_entries(const ModelEntries& entries) {
  if (entries.size() <= 8) {
    Writer writer;
    for (const auto& [slot, states] : entries) {
      writer.write(slot);
      writer.write(states);
    }
    while (writer.get_bytes().size() % 64 != 0) writer.write(uint8_t{0});
    return hash_bytes(HashDomain("proofledger id leaf"), writer.get_bytes());
  }
  const IdSlot& first = entries.begin()->first;
  IdSlot prefix;
  uint8_t length = 0;
  for (; mask_bit(first, length) == mask_bit(entries.rbegin()->first, length); ++length) {
    prefix.bytes.at(length / 8) |= mask_bit(first, length);
  }
  ModelEntries left;
  ModelEntries right;
  for (const auto& entry : entries) (mask_bit(entry.first, length) == 0 ? left : right).insert(entry);
  return hash_values(HashDomain("proofledger id branch"), hash_entries(left), hash_entries(right), prefix, length,
                     std::array<uint8_t, 39>());
}

}  // namespace

Hash compute_reference_id_root(const std::map<PaymentAttempt, AttemptState>& attempts) {
  ModelEntries entries;
  for (const auto& [payment, state] : attempts) {
    const uint32_t index = get_payment_number(payment.id) % 64;
    entries[derive_id_slot(payment)].at(index / 4) |=
        static_cast<uint8_t>(static_cast<unsigned>(state) << (index % 4 * 2));
  }
  return hash_entries(entries);
}

}  // namespace proofledger
