#pragma once

#include <cstring>
#include <utility>
#include <vector>

#include "crypto/hash.hpp"
#include "ledger/flat_array.hpp"

namespace proofledger {

/// The hashes of recent transactions whose signatures are known to be valid. A hash covers the signature, so a
/// duplicate needs no second check. Direct-mapped: a client that chooses colliding slots only causes misses.
class VerifiedHashCache {
 public:
  /// Growing a large table stalls the protocol thread for 300 ms, so a ledger of many accounts starts with one.
  explicit VerifiedHashCache(uint32_t account_count) : slots_(slot_count_min) {
    if (account_count >= large_account_count_min) slots_.resize(slot_count_max);
  }

  void prefetch_slot(const Hash& hash) const { prefetch_address(&slots_[get_slot_index(hash)]); }
  bool contains_hash(const Hash& hash) const { return slots_[get_slot_index(hash)] == hash; }

  void insert_hash(const Hash& hash) {
    if (++insertion_count_ > slots_.size() / growth_factor && slots_.size() < slot_count_max) grow_table();
    slots_[get_slot_index(hash)] = hash;
  }

 private:
  /// 64 MiB. At 150,000 transactions a second, a hash is still present after 1 s with probability 0.93.
  static constexpr size_t slot_count_max = size_t{1} << 21;
  static constexpr size_t slot_count_min = 512;
  static constexpr uint32_t large_account_count_min = 500'000;
  static constexpr size_t growth_factor = 4;

  size_t get_slot_index(const Hash& hash) const {
    uint64_t word = 0;
    std::memcpy(&word, hash.bytes.data(), sizeof(word));
    return word & (slots_.size() - 1);
  }

  void grow_table() {
    for (const Hash& hash : std::exchange(slots_, std::vector<Hash>(growth_factor * slots_.size()))) {
      if (hash != Hash()) slots_[get_slot_index(hash)] = hash;
    }
  }

  std::vector<Hash> slots_;
  size_t insertion_count_ = 0;
};

}  // namespace proofledger
