#pragma once

// Arithmetic modulo L, the order of the Ed25519 base point. It takes constant time.

#include <bit>

#include "base/bytes.hpp"

namespace proofledger {

static_assert(std::endian::native == std::endian::little);

/// A little-endian integer.
using Scalar = FixedBytes<32, struct ScalarTag>;
/// A little-endian integer of 512 bits, such as a SHA-512 digest.
using WideScalar = std::array<Scalar, 2>;

inline constexpr auto base_point_order =
    std::bit_cast<Scalar>(std::array<uint64_t, 4>{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 0x1000000000000000});

Scalar reduce_scalar(const WideScalar& value);
/// Returns (left * right + addend) mod L.
Scalar multiply_and_add_scalars(const Scalar& left, const Scalar& right, const Scalar& addend);

/// Turns the first half of a seed's SHA-512 digest into its secret scalar: RFC 8032, section 5.1.5.
inline void clamp_scalar(Scalar& scalar) {
  scalar.bytes.front() &= 0xf8;
  scalar.bytes.back() = (scalar.bytes.back() & 0x7f) | 0x40;
}

}  // namespace proofledger
