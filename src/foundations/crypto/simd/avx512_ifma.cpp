// Eight slots with AVX-512 IFMA, whose multiplier reads 52 bits of each operand.

#include "crypto/simd/backend.hpp"

#ifdef __x86_64__

#include <immintrin.h>

#define PROOFLEDGER_SIMD [[gnu::target("avx512f,avx512ifma")]]
#define PROOFLEDGER_SIMD_INLINE PROOFLEDGER_SIMD [[gnu::always_inline]] inline

namespace proofledger::simd {
namespace {

using Vector [[gnu::vector_size(64)]] = uint64_t;
/// One bit for each slot.
using Mask = __mmask8;

PROOFLEDGER_SIMD_INLINE Vector add_low_product(Vector sum, Vector left, Vector right) {
  return Vector(_mm512_madd52lo_epu64(__m512i(sum), __m512i(left), __m512i(right)));
}

PROOFLEDGER_SIMD_INLINE Vector add_high_product(Vector sum, Vector left, Vector right) {
  return Vector(_mm512_madd52hi_epu64(__m512i(sum), __m512i(left), __m512i(right)));
}

PROOFLEDGER_SIMD_INLINE Mask compare_equal(Vector left, uint64_t right) {
  return _mm512_cmpeq_epu64_mask(__m512i(left), __m512i(Vector{} + right));
}

PROOFLEDGER_SIMD_INLINE Vector select_slots(Mask mask, Vector if_set, Vector if_clear) {
  return Vector(_mm512_mask_blend_epi64(mask, __m512i(if_clear), __m512i(if_set)));
}

PROOFLEDGER_SIMD_INLINE Vector permute_slots(Vector values, Vector indexes) {
  return Vector(_mm512_maskz_permutexvar_epi64(0xff, __m512i(indexes), __m512i(values)));
}

/// Each stage exchanges one bit of the row index with that bit of the slot index.
PROOFLEDGER_SIMD_INLINE void transpose_slots(Vector* rows) {
  const Vector slot_indexes{0, 1, 2, 3, 4, 5, 6, 7};
  PROOFLEDGER_UNROLL
  for (unsigned stage = 0; stage < 3; ++stage) {
    const uint64_t bit = uint64_t{1} << stage;
    const Vector sources = (slot_indexes & ~bit) | ((slot_indexes & bit) << (3 - stage));
    PROOFLEDGER_UNROLL
    for (size_t row = 0; row < 8; ++row) {
      if ((row & bit) != 0) continue;
      const auto upper = __m512i(rows[row]);
      const auto lower = __m512i(rows[row + bit]);
      rows[row] = Vector(_mm512_permutex2var_epi64(upper, __m512i(sources), lower));
      rows[row + bit] = Vector(_mm512_permutex2var_epi64(upper, __m512i(sources | bit), lower));
    }
  }
}

PROOFLEDGER_SIMD_INLINE Vector add_small_product(Vector sum, Vector left, Vector right) {
  return add_low_product(sum, left, right);
}

PROOFLEDGER_SIMD_INLINE Vector make_operand(Vector limb) {
  return limb;
}

}  // namespace
}  // namespace proofledger::simd

#include "crypto/simd/operations.hpp"

namespace proofledger::simd {
namespace {

/// The ten columns of a schoolbook product.
struct alignas(64) Columns {
  Vector sums[2 * limb_count]{};

  /// Adds the products of `left` and `right` whose limb indexes satisfy `is_included`: their low halves, or their high
  /// halves. A high half starts at bit 52, so it belongs in the next column twice.
  template <bool is_high, bool (*is_included)(size_t, size_t)>
  PROOFLEDGER_SIMD_INLINE void add_products(const Factor& left, const Factor& right) {
    PROOFLEDGER_UNROLL
    for (size_t row = 0; row < limb_count; ++row) {
      PROOFLEDGER_UNROLL
      for (size_t column = 0; column < limb_count; ++column) {
        if (!is_included(row, column)) continue;
        Vector& sum = sums[row + column + (is_high ? 1 : 0)];
        sum = is_high ? add_high_product(sum, left.limbs[row], right.limbs[column])
                      : add_low_product(sum, left.limbs[row], right.limbs[column]);
      }
    }
  }

  PROOFLEDGER_SIMD_INLINE void double_sums() {
    PROOFLEDGER_UNROLL
    for (Vector& sum : sums) sum += sum;
  }

  PROOFLEDGER_SIMD_INLINE Element fold_columns() const {
    Element result;
    PROOFLEDGER_UNROLL
    for (size_t index = 0; index < limb_count; ++index) {
      const Vector high = sums[index + limb_count];
      result.limbs[index] = sums[index] + high + (high << 1) + (high << 4);
    }
    return result;
  }
};

constexpr bool is_any_pair(size_t, size_t) {
  return true;
}
constexpr bool is_diagonal_pair(size_t row, size_t column) {
  return row == column;
}
constexpr bool is_upper_pair(size_t row, size_t column) {
  return row < column;
}

template <bool is_square>
PROOFLEDGER_SIMD_INLINE Element multiply_factors(const Factor& left, const Factor& right) {
  Columns columns;
  if constexpr (is_square) {
    columns.add_products<true, is_upper_pair>(left, right);
    columns.double_sums();
    columns.add_products<false, is_upper_pair>(left, right);
    columns.add_products<true, is_diagonal_pair>(left, right);
    columns.double_sums();
    columns.add_products<false, is_diagonal_pair>(left, right);
  } else {
    columns.add_products<true, is_any_pair>(left, right);
    columns.double_sums();
    columns.add_products<false, is_any_pair>(left, right);
  }
  return columns.fold_columns();
}

}  // namespace

constinit const Backend avx512_ifma_backend = backend;

}  // namespace proofledger::simd

#endif
