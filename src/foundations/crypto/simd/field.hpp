#pragma once

// Arithmetic modulo p = 2^255 - 19 on one element in each slot. It takes constant time.
//
// A backend defines these before it includes this file, and multiply_factors() afterwards:
// - PROOFLEDGER_SIMD and PROOFLEDGER_SIMD_INLINE, the attributes that enable its instructions. A compiler flag would
//   also enable them in the inline functions of other headers.
// - Vector, with a uint64_t in each slot, and Mask, with compare_equal() and select_slots().
// - permute_slots(values, indexes), which takes the indexes modulo the slot count.
// - transpose_slots(rows), for a square matrix.
// - add_small_product(sum, left, right), for a product below 2^32.
// - make_operand(limb), which converts a limb below 2^52 to the multiplier's format.

#include <algorithm>
#include <numeric>

#include "crypto/simd/backend.hpp"

namespace proofledger::simd {
namespace {

constexpr size_t slot_count = sizeof(Vector) / 8;
constexpr size_t limb_count = 5;
constexpr unsigned limb_bit_count = 51;
constexpr uint64_t limb_mask = (uint64_t{1} << limb_bit_count) - 1;

using Slots = std::array<uint64_t, slot_count>;

/// A 256-bit integer in each slot, least significant word first.
struct alignas(sizeof(Vector)) Words {
  Vector words[4]{};  // A template argument would lose the vector attribute.
};

/// Limbs of weight 2^51, least significant first. Those of a product are below 2^59, and sums need no carries.
struct alignas(sizeof(Vector)) Element {
  Vector limbs[limb_count]{};
};

/// An element whose limbs are below 2^51 + 2^18, in the format of make_operand().
struct alignas(sizeof(Vector)) Factor {
  Vector limbs[limb_count]{};
};

/// Returns the number of vectors for `count` values.
constexpr size_t count_groups(size_t count) {
  return (count + slot_count - 1) / slot_count;
}

constexpr uint64_t get_prime_limb(size_t index) {
  return limb_mask - (index == 0 ? 18 : 0);
}

PROOFLEDGER_SIMD_INLINE Slots split_slots(Vector vector) {
  Slots values;
  std::memcpy(values.data(), &vector, sizeof(vector));
  return values;
}

PROOFLEDGER_SIMD_INLINE Vector join_slots(const Slots& values) {
  Vector vector;
  std::memcpy(&vector, values.data(), sizeof(vector));
  return vector;
}

/// Returns 1 for each slot of `mask`, and 0 for the others.
PROOFLEDGER_SIMD_INLINE Slots split_mask(Mask mask) {
  return split_slots(select_slots(mask, Vector{} + 1, Vector{}));
}

PROOFLEDGER_SIMD_INLINE Vector get_slot_indexes() {
  Slots indexes;
  std::iota(indexes.begin(), indexes.end(), 0);
  return join_slots(indexes);
}

PROOFLEDGER_SIMD_INLINE Vector broadcast_slot(const Vector& vector, size_t slot) {
  uint64_t value = 0;
  std::memcpy(&value, reinterpret_cast<const std::byte*>(&vector) + slot * sizeof(value), sizeof(value));
  return Vector{} + value;
}

/// Returns `get_value(index)` for the indexes from `first_index` on. The slots from `count` on repeat the last value.
template <typename Function>
PROOFLEDGER_SIMD Words load_words(size_t first_index, size_t count, Function get_value) {
  std::array<Slots, 4> columns{};
  for (size_t slot = 0; slot < slot_count; ++slot) {
    const auto words = std::bit_cast<std::array<uint64_t, 4>>(get_value(std::min(first_index + slot, count - 1)));
    for (size_t index = 0; index < words.size(); ++index) columns[index][slot] = words[index];
  }
  return {{join_slots(columns[0]), join_slots(columns[1]), join_slots(columns[2]), join_slots(columns[3])}};
}

/// Loads `member` of the first equations.
template <typename Member>
PROOFLEDGER_SIMD Words load_member(std::span<const Equation> group, Member Equation::* member) {
  return load_words(0, group.size(), [&](size_t slot) { return group[slot].*member; });
}

template <typename Value>
  requires requires(Value value) { value.limbs; }
PROOFLEDGER_SIMD_INLINE Value select_slots(Mask mask, const Value& if_set, const Value& if_clear) {
  Value result;
  PROOFLEDGER_UNROLL
  for (size_t index = 0; index < limb_count; ++index)
    result.limbs[index] = select_slots(mask, if_set.limbs[index], if_clear.limbs[index]);
  return result;
}

/// `value` is below 2^51.
PROOFLEDGER_SIMD_INLINE Element make_constant(uint64_t value) {
  Element result;
  result.limbs[0] += value;
  return result;
}

PROOFLEDGER_SIMD_INLINE Element operator+(const Element& left, const Element& right) {
  Element sum;
  PROOFLEDGER_UNROLL
  for (size_t index = 0; index < limb_count; ++index) sum.limbs[index] = left.limbs[index] + right.limbs[index];
  return sum;
}

/// Adds 1024 p so that no limb underflows. `right` is a sum of at most three products.
PROOFLEDGER_SIMD_INLINE Element operator-(const Element& left, const Element& right) {
  Element difference;
  PROOFLEDGER_UNROLL
  for (size_t index = 0; index < limb_count; ++index) {
    difference.limbs[index] = left.limbs[index] + 1024 * get_prime_limb(index) - right.limbs[index];
  }
  return difference;
}

PROOFLEDGER_SIMD_INLINE Element carry_limbs(const Element& value) {
  Element result;
  // 2^255 is congruent to 19.
  result.limbs[0] = add_small_product(value.limbs[0] & limb_mask, value.limbs[4] >> limb_bit_count, Vector{} + 19);
  PROOFLEDGER_UNROLL
  for (size_t index = 1; index < limb_count; ++index)
    result.limbs[index] = (value.limbs[index] & limb_mask) + (value.limbs[index - 1] >> limb_bit_count);
  return result;
}

PROOFLEDGER_SIMD_INLINE Factor reduce_limbs(const Element& value) {
  const Element carried = carry_limbs(value);
  Factor result;
  PROOFLEDGER_UNROLL
  for (size_t index = 0; index < limb_count; ++index) result.limbs[index] = make_operand(carried.limbs[index]);
  return result;
}

/// With `is_square`, `left` and `right` are equal.
template <bool is_square>
PROOFLEDGER_SIMD_INLINE Element multiply_factors(const Factor& left, const Factor& right);

PROOFLEDGER_SIMD_INLINE Element operator*(const Factor& left, const Factor& right) {
  return multiply_factors<false>(left, right);
}

PROOFLEDGER_SIMD_INLINE Element compute_square(const Factor& value) {
  return multiply_factors<true>(value, value);
}

/// For code outside the inner loops, where inlining would only cost space.
PROOFLEDGER_SIMD [[gnu::noinline]] inline Element multiply_elements(const Element& left, const Element& right) {
  return reduce_limbs(left) * reduce_limbs(right);
}

/// Returns base^(2^square_count) * factor.
PROOFLEDGER_SIMD [[gnu::noinline]] inline Element square_and_multiply(const Element& base, int square_count,
                                                                      const Element& factor) {
  Element power = base;
  for (int index = 0; index < square_count; ++index) power = compute_square(reduce_limbs(power));
  return multiply_elements(power, factor);
}

/// Raises `value` to (p - 5) / 8 = 2^252 - 3. `ones_N` has an exponent of N set bits.
PROOFLEDGER_SIMD inline Element raise_for_root(const Element& value) {
  const Element ones_2 = square_and_multiply(value, 1, value);
  const Element ones_5 = square_and_multiply(square_and_multiply(ones_2, 2, ones_2), 1, value);
  const Element ones_10 = square_and_multiply(ones_5, 5, ones_5);
  const Element ones_25 = square_and_multiply(square_and_multiply(ones_10, 10, ones_10), 5, ones_5);
  const Element ones_50 = square_and_multiply(ones_25, 25, ones_25);
  const Element ones_125 = square_and_multiply(square_and_multiply(ones_50, 50, ones_50), 25, ones_25);
  return square_and_multiply(square_and_multiply(ones_125, 125, ones_125), 2, value);
}

/// Raises `value` to p - 2 = 8 (2^252 - 3) + 3.
PROOFLEDGER_SIMD inline Element invert_element(const Element& value) {
  return square_and_multiply(raise_for_root(value), 3, square_and_multiply(value, 1, value));
}

/// Ignores bit 255.
PROOFLEDGER_SIMD inline Element decode_element(const Words& value) {
  const auto& words = value.words;
  return {{words[0] & limb_mask, ((words[0] >> 51) | (words[1] << 13)) & limb_mask,
           ((words[1] >> 38) | (words[2] << 26)) & limb_mask, ((words[2] >> 25) | (words[3] << 39)) & limb_mask,
           (words[3] >> 12) & limb_mask}};
}

/// Returns the representative below p.
PROOFLEDGER_SIMD inline Words encode_element(const Element& value) {
  Element reduced = carry_limbs(value);
  auto& limbs = reduced.limbs;
  // The value is below 2p, and at least p exactly if adding 19 carries into bit 255.
  Vector carry = Vector{} + 19;
  for (const Vector& limb : limbs) carry = (limb + carry) >> limb_bit_count;
  carry *= 19;
  for (Vector& limb : limbs) {
    limb += carry;
    carry = limb >> limb_bit_count;
    limb &= limb_mask;
  }
  return {{limbs[0] | (limbs[1] << 51), (limbs[1] >> 13) | (limbs[2] << 38), (limbs[2] >> 26) | (limbs[3] << 25),
           (limbs[3] >> 39) | (limbs[4] << 12)}};
}

PROOFLEDGER_SIMD inline Mask find_zero_slots(const Element& value) {
  const Words encoded = encode_element(value);
  return compare_equal(encoded.words[0] | encoded.words[1] | encoded.words[2] | encoded.words[3], 0);
}

}  // namespace
}  // namespace proofledger::simd
