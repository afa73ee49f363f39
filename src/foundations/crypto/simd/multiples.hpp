#pragma once

// Scalar multiplication with signed digits, and its precomputed tables.

#include "crypto/simd/point.hpp"

namespace proofledger::simd {
namespace {

struct Digit {
  Vector magnitude;
  Mask negative_slots;
};

/// A scalar below 2^255 is a sum of digits in base 2^bit_count, from -get_digit_max() to get_digit_max().
struct Radix {
  unsigned bit_count;

  constexpr size_t get_digit_count() const { return 255 / bit_count + 1; }
  constexpr size_t get_digit_max() const { return size_t{1} << (bit_count - 1); }

  /// Booth's recoding: a digit depends only on its own bits and the bit below them.
  PROOFLEDGER_SIMD_INLINE Digit get_digit(const Words& scalar, size_t index) const {
    Vector bits = scalar.words[0] << 1;
    if (index > 0) {
      const size_t word_index = (index * bit_count - 1) / 64;
      const size_t shift = (index * bit_count - 1) % 64;
      bits = scalar.words[word_index] >> shift;
      if (word_index < 3) bits |= (scalar.words[word_index + 1] << 1) << (63 - shift);
    }
    bits &= 4 * get_digit_max() - 1;
    const Mask negative_slots = compare_equal(bits >> bit_count, 1);
    const Vector value = (bits + 1) >> 1;
    return {select_slots(negative_slots, 2 * get_digit_max() - value, value), negative_slots};
  }
};

/// Row i holds the multiples of one point for digit i. Addresses depend on the digits, so scalars must be public.
class PublicTable {
 public:
  /// All slots of `point` are equal.
  PROOFLEDGER_SIMD PublicTable(Point point, Radix radix, size_t row_count)
      : radix_(radix), entries_(row_count * get_row_size()) {
    std::vector<Point> multiples;
    multiples.reserve(count_groups(row_count) * get_row_size());
    for (size_t first_row = 0; first_row < row_count; first_row += slot_count) {
      Point multiple = point;
      for (size_t slot = 0; slot < std::min(slot_count, row_count - first_row); ++slot) {
        multiple = select_points(compare_equal(get_slot_indexes(), slot), point, multiple);
        double_point(point, radix.bit_count);
      }
      const ProjectiveAddend step = make_addend(multiple);
      multiples.push_back(make_identity());
      multiples.push_back(multiple);
      for (size_t magnitude = 2; magnitude < get_row_size(); ++magnitude) {
        add_projective_point(multiple, step, Mask{}, true);
        multiples.push_back(multiple);
      }
    }
    normalize_points(multiples);
    for (size_t index = 0; index < multiples.size(); ++index)
      store_multiples(make_addend(multiples[index]).addend, index / get_row_size() * slot_count,
                      index % get_row_size());
  }

  PROOFLEDGER_SIMD_INLINE Addend load_multiples(size_t row, Vector magnitudes) const {
    const Slots offsets = split_slots(magnitudes);
    Matrix matrix;
    PROOFLEDGER_UNROLL
    for (size_t word = 0; word < entry_word_count; word += slot_count) {
      PROOFLEDGER_UNROLL
      for (size_t slot = 0; slot < slot_count; ++slot)
        std::memcpy(&matrix[word + slot], &entries_[row * get_row_size() + offsets[slot]].words[word], sizeof(Vector));
      transpose_slots(&matrix[word]);
    }
    Addend addend;
    PROOFLEDGER_UNROLL
    for (size_t word = 0; word < Addend::limb_total; ++word) addend.get_limb(word) = matrix[word];
    return addend;
  }

  PROOFLEDGER_SIMD void add_digit(Point& point, const Digit& digit, size_t row) const {
    add_affine_point(point, load_multiples(row, digit.magnitude), digit.negative_slots);
  }

  /// Requires a row for every digit.
  PROOFLEDGER_SIMD void add_multiple(Point& point, const Words& scalar) const {
    Digit digit = radix_.get_digit(scalar, 0);
    for (size_t row = 1; row < radix_.get_digit_count(); ++row) {
      const Digit next_digit = radix_.get_digit(scalar, row);
      for (const uint64_t magnitude : split_slots(next_digit.magnitude)) {
        const Entry& entry = entries_[row * get_row_size() + magnitude];
        __builtin_prefetch(&entry.words.front());
        __builtin_prefetch(&entry.words.back());
      }
      add_digit(point, digit, row - 1);
      digit = next_digit;
    }
    add_digit(point, digit, radix_.get_digit_count() - 1);
  }

 private:
  static constexpr size_t entry_word_count = 16;
  /// The limbs of one slot of an Addend, padded to whole vectors.
  struct alignas(64) Entry {
    std::array<uint64_t, entry_word_count> words;
  };
  using Matrix = Vector[entry_word_count];

  size_t get_row_size() const { return radix_.get_digit_max() + 1; }

  /// Stores slot i in row `first_row` + i, if that exists.
  PROOFLEDGER_SIMD void store_multiples(const Addend& addend, size_t first_row, size_t magnitude) {
    Matrix matrix{};
    PROOFLEDGER_UNROLL
    for (size_t word = 0; word < Addend::limb_total; ++word) matrix[word] = addend.get_limb(word);
    for (size_t word = 0; word < entry_word_count; word += slot_count) {
      transpose_slots(&matrix[word]);
      for (size_t slot = 0; slot < slot_count; ++slot) {
        const size_t index = (first_row + slot) * get_row_size() + magnitude;
        if (index < entries_.size()) std::memcpy(&entries_[index].words[word], &matrix[word + slot], sizeof(Vector));
      }
    }
  }

  Radix radix_;
  std::vector<Entry> entries_;
};

/// Of the base point's tables, and of those of busy keys. A table for all digits takes 516 KiB.
constexpr Radix wide_radix{8};

PROOFLEDGER_SIMD const PublicTable& get_base_table() {
  static const auto& table = *new PublicTable(make_base_point(), wide_radix, wide_radix.get_digit_count());
  return table;
}

/// The multiples of the base point, for secret scalars: a look-up reads its whole row, and permutes it in registers.
class ConstantTimeBaseTable {
 public:
  PROOFLEDGER_SIMD ConstantTimeBaseTable() : rows_(radix.get_digit_count()) {
    const PublicTable table(make_base_point(), radix, rows_.size());
    for (size_t row = 0; row < rows_.size(); ++row) {
      for (size_t group = 0; group < group_count; ++group)
        rows_[row][group] = table.load_multiples(row, get_slot_indexes() + (group * slot_count + 1));
    }
  }

  PROOFLEDGER_SIMD Point compute_multiple(const Words& scalar) const {
    Point point = make_identity();
    const Factor one = reduce_limbs(make_constant(1));
    for (size_t row = 0; row < rows_.size(); ++row) {
      const Digit digit = radix.get_digit(scalar, row);
      // A magnitude of 0 wraps around, matches no group, and leaves the identity.
      const Vector offsets = digit.magnitude - 1;
      Addend addend{.sum = one, .difference = one};
      PROOFLEDGER_UNROLL
      for (size_t index = 0; index < Addend::limb_total; ++index) {
        Vector& limb = addend.get_limb(index);
        PROOFLEDGER_UNROLL
        for (size_t group = 0; group < group_count; ++group) {
          limb = select_slots(compare_equal(offsets / slot_count, group),
                              permute_slots(rows_[row][group].get_limb(index), offsets), limb);
        }
      }
      add_affine_point(point, addend, digit.negative_slots);
    }
    return point;
  }

 private:
  /// More slots make a longer row affordable.
  static constexpr Radix radix{slot_count == 1 ? 4 : 6};
  static constexpr size_t group_count = radix.get_digit_max() / slot_count;

  std::vector<std::array<Addend, group_count>> rows_;
};

/// The small multiples of another point in each slot, for public scalars.
class SlotTable {
 public:
  static constexpr Radix radix{4};

  PROOFLEDGER_SIMD explicit SlotTable(Point point) : multiples_{make_addend(make_identity()), make_addend(point)} {
    for (size_t magnitude = 2; magnitude < multiple_count; ++magnitude) {
      add_projective_point(point, multiples_[1], Mask{}, true);
      multiples_[magnitude] = make_addend(point);
    }
  }

  /// One step of Horner's method: adds digit `index` of `scalar`, and multiplies by the radix unless `index` is 0. The
  /// last step leaves `point.t` invalid.
  PROOFLEDGER_SIMD void accumulate_digit(Point& point, const Words& scalar, size_t index) const {
    const Digit digit = radix.get_digit(scalar, index);
    add_projective_point(point, select_multiples(digit.magnitude), digit.negative_slots, false);
    if (index > 0) double_point(point, radix.bit_count);
  }

 private:
  static constexpr size_t multiple_count = radix.get_digit_max() + 1;

  PROOFLEDGER_SIMD_INLINE ProjectiveAddend select_multiples(Vector magnitudes) const {
    if (slot_count == 1) return multiples_[split_slots(magnitudes)[0]];
    ProjectiveAddend selected;
    PROOFLEDGER_UNROLL
    for (size_t index = 0; index < ProjectiveAddend::limb_total; ++index) {
      Vector limb = multiples_[0].get_limb(index);
      PROOFLEDGER_UNROLL
      for (size_t magnitude = 1; magnitude < multiple_count; ++magnitude)
        limb = select_slots(compare_equal(magnitudes, magnitude), multiples_[magnitude].get_limb(index), limb);
      (index < Addend::limb_total ? selected.addend.get_limb(index) : selected.doubled_z.limbs[index % limb_count]) =
          limb;
    }
    return selected;
  }

  std::array<ProjectiveAddend, multiple_count> multiples_;
};

}  // namespace
}  // namespace proofledger::simd
