#pragma once

// The group law and the encoding of Edwards25519. They take constant time.

#include <utility>

#include "crypto/simd/field.hpp"

namespace proofledger::simd {
namespace {

/// The affine point (x / z, y / z), with t = x y / z. The formulas are those of RFC 8032, section 5.1.4, which hold for
/// all curve points.
struct Point {
  Element x;
  Element y;
  Element z;
  Element t;

  static constexpr size_t limb_total = 4 * limb_count;
  [[gnu::always_inline]] const Vector& get_limb(size_t index) const {
    const size_t coordinate = index / limb_count;
    return (coordinate == 0 ? x : coordinate == 1 ? y : coordinate == 2 ? z : t).limbs[index % limb_count];
  }
  [[gnu::always_inline]] Vector& get_limb(size_t index) {
    return const_cast<Vector&>(std::as_const(*this).get_limb(index));
  }
};

/// The form of a point that is cheapest to add: y + x, y - x and 2 d t.
struct Addend {
  Factor sum;
  Factor difference;
  Factor product;

  static constexpr size_t limb_total = 3 * limb_count;
  [[gnu::always_inline]] const Vector& get_limb(size_t index) const {
    return (index < limb_count ? sum : index < 2 * limb_count ? difference : product).limbs[index % limb_count];
  }
  [[gnu::always_inline]] Vector& get_limb(size_t index) {
    return const_cast<Vector&>(std::as_const(*this).get_limb(index));
  }
};

struct ProjectiveAddend {
  Addend addend;
  Factor doubled_z;

  static constexpr size_t limb_total = Addend::limb_total + limb_count;
  [[gnu::always_inline]] const Vector& get_limb(size_t index) const {
    return index < Addend::limb_total ? addend.get_limb(index) : doubled_z.limbs[index % limb_count];
  }
};

struct Constants {
  Element curve_d;
  Element root_of_minus_one;
};

PROOFLEDGER_SIMD const Constants& get_constants() {
  static const Constants constants{
      .curve_d = multiply_elements(Element() - make_constant(121665), invert_element(make_constant(121666))),
      .root_of_minus_one = square_and_multiply(raise_for_root(make_constant(2)), 1, make_constant(2))};
  return constants;
}

PROOFLEDGER_SIMD_INLINE Point make_identity() {
  return {.y = make_constant(1), .z = make_constant(1)};
}

PROOFLEDGER_SIMD_INLINE void set_point(Point& point, const Element& wide_e, const Element& wide_f,
                                       const Element& wide_g, const Element& wide_h, bool has_t) {
  const Factor e = reduce_limbs(wide_e);
  const Factor f = reduce_limbs(wide_f);
  const Factor g = reduce_limbs(wide_g);
  const Factor h = reduce_limbs(wide_h);
  point.x = e * f;
  point.y = g * h;
  point.z = f * g;
  if (has_t) point.t = e * h;
}

/// Multiplies `point` by 2^doubling_count. It does not read `point.t`.
PROOFLEDGER_SIMD [[gnu::noinline]] void double_point(Point& point, unsigned doubling_count) {
  for (; doubling_count > 0; --doubling_count) {
    const Element a = compute_square(reduce_limbs(point.x));
    const Element b = compute_square(reduce_limbs(point.y));
    const Element z_squared = compute_square(reduce_limbs(point.z));
    const Element h = a + b;
    const Element g = a - b;
    set_point(point, h - compute_square(reduce_limbs(point.x + point.y)), z_squared + z_squared + g, g, h,
              doubling_count == 1);
  }
}

/// Adds `addend`, or subtracts it in `negative_slots`. `z_product` is twice the product of both points' z.
/// Without `has_t`, the result's t is invalid.
PROOFLEDGER_SIMD [[gnu::noinline]] void add_point(Point& point, const Addend& addend, const Element& z_product,
                                                  Mask negative_slots, bool has_t) {
  const Element a = reduce_limbs(point.y - point.x) * select_slots(negative_slots, addend.sum, addend.difference);
  const Element b = reduce_limbs(point.y + point.x) * select_slots(negative_slots, addend.difference, addend.sum);
  const Element c = reduce_limbs(point.t) * addend.product;
  const Element f = z_product - c;
  const Element g = z_product + c;
  set_point(point, b - a, select_slots(negative_slots, g, f), select_slots(negative_slots, f, g), b + a, has_t);
}

PROOFLEDGER_SIMD void add_projective_point(Point& point, const ProjectiveAddend& other, Mask negative_slots,
                                           bool has_t) {
  add_point(point, other.addend, reduce_limbs(point.z) * other.doubled_z, negative_slots, has_t);
}

PROOFLEDGER_SIMD_INLINE void add_affine_point(Point& point, const Addend& other, Mask negative_slots) {
  add_point(point, other, point.z + point.z, negative_slots, true);
}

PROOFLEDGER_SIMD ProjectiveAddend make_addend(const Point& point) {
  return {{reduce_limbs(point.y + point.x), reduce_limbs(point.y - point.x),
           reduce_limbs(multiply_elements(point.t + point.t, get_constants().curve_d))},
          reduce_limbs(point.z + point.z)};
}

PROOFLEDGER_SIMD Point make_affine_point(const Element& x, const Element& y) {
  return {x, y, make_constant(1), multiply_elements(x, y)};
}

PROOFLEDGER_SIMD Point select_points(Mask mask, const Point& if_set, const Point& if_clear) {
  return {select_slots(mask, if_set.x, if_clear.x), select_slots(mask, if_set.y, if_clear.y),
          select_slots(mask, if_set.z, if_clear.z), select_slots(mask, if_set.t, if_clear.t)};
}

/// The order divides 8 exactly if four times the point is (0, 1) or (0, -1).
PROOFLEDGER_SIMD Mask find_small_order_slots(Point point) {
  double_point(point, 2);
  return find_zero_slots(point.x);
}

/// Follows RFC 8032, section 5.1.3. Returns the identity in the slots that are not the canonical encoding of a point.
PROOFLEDGER_SIMD Point decode_point(const Words& encoded) {
  const Element y = decode_element(encoded);
  const Element y_squared = multiply_elements(y, y);
  const Element u = carry_limbs(y_squared - make_constant(1));
  const Element v = multiply_elements(y_squared, get_constants().curve_d) + make_constant(1);
  const Element u_v3 = multiply_elements(u, square_and_multiply(v, 1, v));
  Element x = multiply_elements(u_v3, raise_for_root(square_and_multiply(v, 2, u_v3)));
  const Element v_x2 = square_and_multiply(x, 1, v);
  const Mask root_slots = find_zero_slots(v_x2 - u);
  x = select_slots(root_slots, x, multiply_elements(x, get_constants().root_of_minus_one));
  const Mask sign_slots = compare_equal((encode_element(x).words[0] & 1) ^ (encoded.words[3] >> 63), 0);
  x = select_slots(sign_slots, x, carry_limbs(Element() - x));

  // Only the values from p on change their lowest word when they are reduced.
  const Mask canonical_slots = compare_equal(encode_element(y).words[0] ^ encoded.words[0], 0);
  return select_points(canonical_slots & (root_slots | find_zero_slots(v_x2 + u)), make_affine_point(x, y),
                       make_identity());
}

PROOFLEDGER_SIMD Point make_base_point() {
  return decode_point(encode_element(multiply_elements(make_constant(4), invert_element(make_constant(5)))));
}

/// Scales `points` to z = 1 with one inversion, and computes their t. No curve point has z = 0.
PROOFLEDGER_SIMD void normalize_points(std::span<Point> points) {
  // Until the second loop, t holds the product of the preceding z.
  Element product = make_constant(1);
  for (Point& point : points) {
    point.t = product;
    product = multiply_elements(product, point.z);
  }
  Element product_inverse = invert_element(product);
  for (size_t index = points.size(); index-- > 0;) {
    Point& point = points[index];
    const Element inverse = multiply_elements(product_inverse, point.t);
    product_inverse = multiply_elements(product_inverse, point.z);
    point = make_affine_point(multiply_elements(point.x, inverse), multiply_elements(point.y, inverse));
  }
}

/// Normalizes `points`, and encodes all their slots.
PROOFLEDGER_SIMD std::vector<EncodedPoint> encode_points(std::span<Point> points) {
  normalize_points(points);
  std::vector<EncodedPoint> encodings;
  encodings.reserve(points.size() * slot_count);
  for (const Point& point : points) {
    Words y = encode_element(point.y);
    y.words[3] |= encode_element(point.x).words[0] << 63;
    const auto words = std::bit_cast<std::array<Slots, 4>>(y);
    for (size_t slot = 0; slot < slot_count; ++slot)
      encodings.push_back(
          std::bit_cast<EncodedPoint>(std::array{words[0][slot], words[1][slot], words[2][slot], words[3][slot]}));
  }
  return encodings;
}

}  // namespace
}  // namespace proofledger::simd
