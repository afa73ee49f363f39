#pragma once

#include "ledger/account.hpp"

namespace proofledger {

/// The working form of an account, without its key: half a cache line.
struct alignas(32) AccountRecord {
  Amount balance = 0;
  /// Belongs to NonceTable: the index of the account's nonce set if it has one, and otherwise the count of its used
  /// nonces, which have no gap.
  uint64_t nonce_value = 0;
  CurrencyCode currency{};
  /// Bits 0 to 3 of one byte of the leaf.
  uint8_t is_registrar : 1 = 0;
  uint8_t is_frozen : 1 = 0;
  /// GCC 12 cannot initialize an aggregate with a bit-field of a scoped enumeration.
  uint8_t mode_bits : 2 = 0;
  uint8_t unused_flags : 4 = 0;
  uint32_t has_nonce_set : 1 = 0;
  /// Belongs to ReservationTable.
  uint32_t has_reservations : 1 = 0;
  /// Belongs to ControlTable.
  uint32_t has_controls : 1 = 0;
  /// Belongs to VersionLog.
  uint32_t store_value : 29 = 0;
  uint64_t salt = 0;

  AccountMode get_mode() const { return static_cast<AccountMode>(mode_bits); }
  void set_mode(AccountMode mode) { mode_bits = static_cast<uint8_t>(mode) & 3U; }
};
static_assert(sizeof(AccountRecord) == 32);

struct KeyedRecord {
  const PublicKey* key = nullptr;
  const AccountRecord* record = nullptr;
};

/// The array's operator== calls memcmp(), whose 32-byte load reaches into the next record and misses the cache.
inline bool has_currency(const AccountRecord& record, const CurrencyCode& code) {
  return ((record.currency[0] ^ code[0]) | (record.currency[1] ^ code[1]) | (record.currency[2] ^ code[2])) == 0;
}

inline bool have_same_currency(const AccountRecord& left, const AccountRecord& right) {
  return has_currency(left, right.currency);
}

}  // namespace proofledger
