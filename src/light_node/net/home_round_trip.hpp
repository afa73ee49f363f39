#pragma once

#include "base/time.hpp"
#include "crypto/hash.hpp"

namespace proofledger {

inline constexpr uint64_t home_downlink_bits_per_second = 50'000'000;
inline constexpr uint64_t home_uplink_bits_per_second = 10'000'000;

/// Returns the emulated round trip between a validator on a home link and any producer: uniform in 40 to 120 ms, and
/// fixed by its arguments. Between two validators the round trip is the mean of their values.
inline Duration get_home_round_trip(const Hash& chain_id, uint32_t validator_index) {
  constexpr Duration minimum = 40ms;
  constexpr Duration maximum = 120ms;
  const Hash hash = hash_values(HashDomain("proofledger home round trip"), chain_id, validator_index);
  const auto draw = Reader(hash.bytes).read<uint64_t>();
  return minimum + Duration(draw % (maximum - minimum).count());
}

}  // namespace proofledger
