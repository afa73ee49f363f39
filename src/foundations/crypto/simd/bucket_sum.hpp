#pragma once

// Pippenger's method for a sum of many multiples with public scalars. Each slot handles another digit of the scalars.

#include "crypto/simd/multiples.hpp"

namespace proofledger::simd {
namespace {

/// One affine point in each slot, and its scalar.
struct TermGroup {
  Addend addend;
  Words scalar;
};

/// For each slot, a point for each magnitude of a digit. That of magnitude 0 is never read.
class BucketTable {
 public:
  PROOFLEDGER_SIMD explicit BucketTable(Radix radix) : radix_(radix), buckets_(slot_count * get_row_size()) {
    for (size_t magnitude = 0; magnitude < get_row_size(); ++magnitude)
      store_buckets(split_slots(Vector{} + magnitude), make_identity());
  }

  /// Adds each term to the buckets of its digits from `first_index` on.
  PROOFLEDGER_SIMD void add_terms(const TermGroup& terms, size_t first_index) {
    // First a digit of all terms in each vector, then all digits of one term. Bit 0 is the sign.
    Vector digits[slot_count]{};
    for (size_t offset = 0; offset < slot_count && first_index + offset < radix_.get_digit_count(); ++offset) {
      const Digit digit = radix_.get_digit(terms.scalar, first_index + offset);
      digits[offset] = 2 * digit.magnitude + select_slots(digit.negative_slots, Vector{} + 1, Vector{});
    }
    transpose_slots(digits);
    for (size_t slot = 0; slot < slot_count; ++slot) {
      Addend addend;
      PROOFLEDGER_UNROLL
      for (size_t index = 0; index < Addend::limb_total; ++index)
        addend.get_limb(index) = broadcast_slot(terms.addend.get_limb(index), slot);
      const Slots magnitudes = split_slots(digits[slot] >> 1);
      Point point = load_buckets(magnitudes);
      add_affine_point(point, addend, compare_equal(digits[slot] & 1, 1));
      store_buckets(magnitudes, point);
    }
  }

  /// Adds each bucket times its magnitude to `sum`.
  PROOFLEDGER_SIMD void add_buckets(Point& sum) const {
    Point upper_sum = make_identity();
    for (size_t magnitude = radix_.get_digit_max(); magnitude > 0; --magnitude) {
      add_projective_point(upper_sum, make_addend(load_buckets(split_slots(Vector{} + magnitude))), Mask{}, true);
      add_projective_point(sum, make_addend(upper_sum), Mask{}, true);
    }
  }

 private:
  static constexpr size_t word_count = count_groups(Point::limb_total) * slot_count;
  struct alignas(sizeof(Vector)) Bucket {
    std::array<uint64_t, word_count> words;
  };

  size_t get_row_size() const { return radix_.get_digit_max() + 1; }

  PROOFLEDGER_SIMD_INLINE Point load_buckets(const Slots& magnitudes) const {
    Point point;
    PROOFLEDGER_UNROLL
    for (size_t word = 0; word < word_count; word += slot_count) {
      Vector rows[slot_count];
      PROOFLEDGER_UNROLL
      for (size_t slot = 0; slot < slot_count; ++slot)
        std::memcpy(&rows[slot], &buckets_[magnitudes[slot] * slot_count + slot].words[word], sizeof(Vector));
      transpose_slots(rows);
      PROOFLEDGER_UNROLL
      for (size_t row = 0; row < slot_count; ++row) {
        if (word + row < Point::limb_total) point.get_limb(word + row) = rows[row];
      }
    }
    return point;
  }

  PROOFLEDGER_SIMD_INLINE void store_buckets(const Slots& magnitudes, const Point& point) {
    // A store could alias the vector's pointer.
    Bucket* const buckets = buckets_.data();
    PROOFLEDGER_UNROLL
    for (size_t word = 0; word < word_count; word += slot_count) {
      Vector rows[slot_count];
      PROOFLEDGER_UNROLL
      for (size_t row = 0; row < slot_count; ++row)
        rows[row] = point.get_limb(std::min(word + row, Point::limb_total - 1));
      transpose_slots(rows);
      PROOFLEDGER_UNROLL
      for (size_t slot = 0; slot < slot_count; ++slot)
        std::memcpy(&buckets[magnitudes[slot] * slot_count + slot].words[word], &rows[slot], sizeof(Vector));
    }
  }

  Radix radix_;
  std::vector<Bucket> buckets_;
};

/// Every scalar of `short_terms` is below 2^short_scalar_bit_count.
constexpr size_t short_scalar_bit_count = 128;

/// Returns the sum of all terms' multiples, in every slot.
PROOFLEDGER_SIMD Point sum_multiples(std::span<const TermGroup> terms, std::span<const TermGroup> short_terms) {
  // A wider digit saves additions for each term, and doubles those for the buckets.
  const size_t term_count = terms.size() * slot_count;
  const Radix radix{term_count < 128 ? 5U : term_count < 384 ? 6U : 7U};
  Point slot_sums = make_identity();
  for (size_t group = count_groups(radix.get_digit_count()); group-- > 0;) {
    const size_t first_index = group * slot_count;
    BucketTable table(radix);
    for (const TermGroup& entry : terms) table.add_terms(entry, first_index);
    if (first_index * radix.bit_count <= short_scalar_bit_count) {
      for (const TermGroup& entry : short_terms) table.add_terms(entry, first_index);
    }
    table.add_buckets(slot_sums);
    if (group > 0) double_point(slot_sums, slot_count * radix.bit_count);
  }
  Point sum = make_identity();
  for (size_t slot = slot_count; slot-- > 0;) {
    Point slot_sum;
    for (size_t index = 0; index < Point::limb_total; ++index)
      slot_sum.get_limb(index) = broadcast_slot(slot_sums.get_limb(index), slot);
    add_projective_point(sum, make_addend(slot_sum), Mask{}, true);
    if (slot > 0) double_point(sum, radix.bit_count);
  }
  return sum;
}

}  // namespace
}  // namespace proofledger::simd
