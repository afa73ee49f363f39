// Four slots with AVX2. Its integer multiplier reads only 32 bits, so limbs are multiplied as doubles: two fused
// multiply-adds give both halves of a product exactly, in every rounding mode. No value is subnormal.

#include "crypto/simd/backend.hpp"

#ifdef __x86_64__

#include <immintrin.h>

#define PROOFLEDGER_SIMD [[gnu::target("avx2,fma")]]
#define PROOFLEDGER_SIMD_INLINE PROOFLEDGER_SIMD [[gnu::always_inline]] inline

namespace proofledger::simd {
namespace {

using Vector [[gnu::vector_size(32)]] = uint64_t;
/// All bits of a slot are equal.
using Mask = Vector;

PROOFLEDGER_SIMD_INLINE Mask compare_equal(Vector left, uint64_t right) {
  return Mask(left == right);
}

PROOFLEDGER_SIMD_INLINE Vector select_slots(Mask mask, Vector if_set, Vector if_clear) {
  return Vector(_mm256_blendv_pd(__m256d(if_clear), __m256d(if_set), __m256d(mask)));
}

PROOFLEDGER_SIMD_INLINE Vector permute_slots(Vector values, Vector indexes) {
  const Vector low_halves = (indexes & 3) << 1;
  return Vector(_mm256_permutevar8x32_epi32(__m256i(values), __m256i(low_halves | ((low_halves + 1) << 32))));
}

PROOFLEDGER_SIMD_INLINE void transpose_slots(Vector* rows) {
  const Vector upper_even = __builtin_shufflevector(rows[0], rows[1], 0, 4, 2, 6);
  const Vector upper_odd = __builtin_shufflevector(rows[0], rows[1], 1, 5, 3, 7);
  const Vector lower_even = __builtin_shufflevector(rows[2], rows[3], 0, 4, 2, 6);
  const Vector lower_odd = __builtin_shufflevector(rows[2], rows[3], 1, 5, 3, 7);
  rows[0] = __builtin_shufflevector(upper_even, lower_even, 0, 1, 4, 5);
  rows[1] = __builtin_shufflevector(upper_odd, lower_odd, 0, 1, 4, 5);
  rows[2] = __builtin_shufflevector(upper_even, lower_even, 2, 3, 6, 7);
  rows[3] = __builtin_shufflevector(upper_odd, lower_odd, 2, 3, 6, 7);
}

PROOFLEDGER_SIMD_INLINE Vector add_small_product(Vector sum, Vector left, Vector right) {
  return sum + Vector(_mm256_mul_epu32(__m256i(left), __m256i(right)));
}

/// Returns the bits of the double that equals `limb`.
PROOFLEDGER_SIMD_INLINE Vector make_operand(Vector limb) {
  return Vector(__m256d(limb | std::bit_cast<uint64_t>(0x1p52)) - 0x1p52);
}

}  // namespace
}  // namespace proofledger::simd

#include "crypto/simd/operations.hpp"

namespace proofledger::simd {
namespace {

/// The mantissa of this plus a product below 2^103 is the high half: the product in units of 2^51, rounded.
constexpr double high_offset = 0x1p103;
/// The mantissa of this plus the rounding error, which is between -2^51 and 2^51, has units of 1.
constexpr double low_offset = 0x3p51;

/// Returns the sum of the offsets' bits in a column of the schoolbook product.
constexpr uint64_t compute_column_offset(size_t index) {
  const size_t low_count = index < limb_count ? index + 1 : 2 * limb_count - 1 - index;
  const size_t high_count = index < limb_count ? index : 2 * limb_count - index;
  return low_count * std::bit_cast<uint64_t>(low_offset) + high_count * std::bit_cast<uint64_t>(high_offset);
}

/// Integer sums of the bits of doubles.
struct Halves {
  Vector low{};
  Vector high{};

  PROOFLEDGER_SIMD_INLINE void add_product(Vector left, Vector right) {
    const __m256d rounded = _mm256_fmadd_pd(__m256d(left), __m256d(right), _mm256_set1_pd(high_offset));
    high += Vector(rounded);
    low += Vector(_mm256_fmadd_pd(__m256d(left), __m256d(right), (high_offset + low_offset) - rounded));
    // Without this barrier, GCC computes all products before their sums, and spills them.
    asm("" : "+x"(low), "+x"(high));
  }
};

/// Sums the products whose limb indexes add up to `index`. In a square, those off the diagonal come in equal pairs.
template <bool is_square>
PROOFLEDGER_SIMD_INLINE Halves sum_column(const Factor& left, const Factor& right, size_t index) {
  Halves sum;
  PROOFLEDGER_UNROLL
  for (size_t row = 0; row < limb_count; ++row) {
    const size_t column = index - row;
    if (column < limb_count && (!is_square || row < column)) sum.add_product(left.limbs[row], right.limbs[column]);
  }
  if (!is_square) return sum;
  sum = {sum.low + sum.low, sum.high + sum.high};
  if (index % 2 == 0) sum.add_product(left.limbs[index / 2], left.limbs[index / 2]);
  return sum;
}

template <bool is_square>
PROOFLEDGER_SIMD_INLINE Element multiply_factors(const Factor& left, const Factor& right) {
  Element result;
  Vector previous_high{};
  PROOFLEDGER_UNROLL
  for (size_t index = 0; index < 2 * limb_count; ++index) {
    const Halves halves = sum_column<is_square>(left, right, index);
    const Vector sum = halves.low + previous_high;
    previous_high = halves.high;
    if (index < limb_count) {
      // A limb has at most 77 low halves, so 80 p keeps it positive.
      result.limbs[index] = sum + (80 * get_prime_limb(index) - compute_column_offset(index) -
                                   19 * compute_column_offset(index + limb_count));
    } else {
      result.limbs[index - limb_count] += sum + (sum << 1) + (sum << 4);
    }
  }
  return result;
}

}  // namespace

constinit const Backend avx2_backend = backend;

}  // namespace proofledger::simd

#endif
