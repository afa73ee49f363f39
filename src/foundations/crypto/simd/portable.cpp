// One slot in 64-bit integer registers.

#include "crypto/simd/backend.hpp"

#define PROOFLEDGER_SIMD
#define PROOFLEDGER_SIMD_INLINE [[gnu::always_inline]] inline

namespace proofledger::simd {
namespace {

using Vector = uint64_t;
/// All bits are equal.
using Mask = uint64_t;

PROOFLEDGER_SIMD_INLINE Mask compare_equal(Vector left, uint64_t right) {
  Mask mask = -static_cast<Mask>(left == right);
  // Hides that the mask has only two values, so that the compiler cannot branch on it.
  asm("" : "+r"(mask));
  return mask;
}

PROOFLEDGER_SIMD_INLINE Vector select_slots(Mask mask, Vector if_set, Vector if_clear) {
  return if_clear ^ (mask & (if_set ^ if_clear));
}

PROOFLEDGER_SIMD_INLINE Vector permute_slots(Vector values, Vector) {
  return values;
}

PROOFLEDGER_SIMD_INLINE void transpose_slots(Vector*) {}

PROOFLEDGER_SIMD_INLINE Vector add_small_product(Vector sum, Vector left, Vector right) {
  return sum + left * right;
}

PROOFLEDGER_SIMD_INLINE Vector make_operand(Vector limb) {
  return limb;
}

}  // namespace
}  // namespace proofledger::simd

#include "crypto/simd/operations.hpp"

namespace proofledger::simd {
namespace {

/// A square needs only the products on and above the diagonal.
template <bool is_square>
PROOFLEDGER_SIMD_INLINE Element multiply_factors(const Factor& left, const Factor& right) {
  Element result;
  PROOFLEDGER_UNROLL
  for (size_t index = 0; index < limb_count; ++index) {
    __uint128_t sum = 0;
    PROOFLEDGER_UNROLL
    for (size_t row = 0; row < limb_count; ++row) {
      const size_t column = (index + limb_count - row) % limb_count;
      if (is_square && row > column) continue;
      const uint64_t left_limb = left.limbs[row] * (is_square && row < column ? 2 : 1);
      const uint64_t right_limb = right.limbs[column] * (row > index ? 19 : 1);
      sum += __uint128_t{left_limb} * right_limb;
    }
    result.limbs[index] += static_cast<uint64_t>(sum) & limb_mask;
    result.limbs[(index + 1) % limb_count] +=
        static_cast<uint64_t>(sum >> limb_bit_count) * (index + 1 == limb_count ? 19 : 1);
  }
  return result;
}

}  // namespace

constinit const Backend portable_backend = backend;

}  // namespace proofledger::simd
