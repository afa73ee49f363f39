#pragma once

// The ids that wallets derive from idempotency keys. docs/reference/formats.md has the derivation.

#include "chain/outcome.hpp"
#include "ids/id_entry.hpp"

namespace proofledger {

/// A time prefix (4 bytes, big-endian), a digest (20) and a number (4, little-endian).
using PaymentId = FixedBytes<28, struct PaymentIdTag>;

/// The size of the time prefix and the digest, which the keys of one series share.
inline constexpr size_t payment_id_stem_size = 24;
inline constexpr uint32_t slot_number_count = 64;
/// In Unicode scalar values.
inline constexpr size_t idempotency_key_length_max = 255;

struct PaymentAttempt {
  PaymentId id;
  uint16_t attempt = 0;

  auto operator<=>(const PaymentAttempt&) const = default;
};

/// Fails with "idempotency_key_invalid" unless `key` is UTF-8 with 1 to idempotency_key_length_max scalar values.
Result<PaymentId> derive_payment_id(const Hash& chain_id, AccountId account_id, std::string_view key);

uint32_t get_payment_number(const PaymentId& id);
PaymentId replace_payment_number(PaymentId id, uint32_t number);

IdSlot derive_id_slot(const PaymentAttempt& payment);

/// Returns the index of the id's state in the entry of its slot.
inline uint32_t get_state_index(const PaymentId& id) {
  return get_payment_number(id) % slot_number_count;
}

/// Returns true if the first 16 bytes are zero. Only the transactions of an import use such ids.
bool is_reserved_id(const PaymentId& id);
inline constexpr PaymentId begin_import_id{};
inline constexpr PaymentId enable_ids_id = [] {
  PaymentId id;
  id.bytes[payment_id_stem_size] = 1;
  return id;
}();

}  // namespace proofledger
