#pragma once

// A test for the subgroup of prime order with two exponentiations, instead of a multiplication by that order.
//
// The curve's Montgomery form is v^2 = u^3 + A u^2 + u. The curve Y^2 = X (X - A - 2) (X - A + 2) has a 2-isogeny to
// it, whose image is the even points: those with a square u. On that curve, the Tate pairing with a point Q of order 4
// is 1 exactly for the preimages of the points of odd order. journal/decisions/ledger/batch-verification.md derives it.

#include "crypto/simd/point.hpp"

namespace proofledger::simd {
namespace {

constexpr uint64_t montgomery_a = 486662;

struct SubgroupConstants {
  /// A square root of -A - 2, which scales v.
  Element v_factor;
  /// Of the tangent at Q, which passes through 2 Q = (A + 2, 0): 2 plus the even square root of A + 2.
  Element tangent_slope;
};

/// The result is valid in the slots where its square is `value`.
PROOFLEDGER_SIMD Element compute_square_root(const Element& value) {
  const Element root = multiply_elements(raise_for_root(value), value);
  return select_slots(find_zero_slots(multiply_elements(root, root) - value), root,
                      multiply_elements(root, get_constants().root_of_minus_one));
}

PROOFLEDGER_SIMD SubgroupConstants compute_subgroup_constants() {
  const Element root = compute_square_root(make_constant(montgomery_a + 2));
  const Mask odd_slots = compare_equal(encode_element(root).words[0] & 1, 1);
  return {.v_factor = multiply_elements(root, get_constants().root_of_minus_one),
          .tangent_slope = carry_limbs(select_slots(odd_slots, Element() - root, root) + make_constant(2))};
}

/// Returns the slots whose point has the order L. It does not read `point.t`.
PROOFLEDGER_SIMD Mask find_prime_order_slots(const Point& point) {
  static const SubgroupConstants constants = compute_subgroup_constants();
  // u = u_numerator / u_denominator, and its square root is root / u_denominator.
  const Element u_numerator = carry_limbs(point.z + point.y);
  const Element u_denominator = carry_limbs(point.z - point.y);
  const Element radicand = multiply_elements(u_numerator, u_denominator);
  const Element root = compute_square_root(radicand);
  const Mask even_slots = find_zero_slots(multiply_elements(root, root) - radicand);

  // The preimage has X = A + 2 u + 2 v / sqrt(u) = numerator / denominator, and Y = 2 sqrt(u) X.
  const Element denominator = multiply_elements(u_denominator, point.x);
  const Element half_sum =
      multiply_elements(u_numerator, point.x) + multiply_elements(multiply_elements(root, point.z), constants.v_factor);
  const Element numerator = multiply_elements(denominator, make_constant(montgomery_a)) + half_sum + half_sum;
  // The vertical line through 2 Q, times denominator.
  const Element vertical = carry_limbs(half_sum + half_sum - (denominator + denominator));
  const Element tangent = multiply_elements(root + root, numerator) -
                          multiply_elements(multiply_elements(vertical, u_denominator), constants.tangent_slope);
  // Up to fourth powers, this is the inverse of Miller's function tangent^2 / vertical.
  const Element value =
      square_and_multiply(multiply_elements(tangent, u_denominator), 1, multiply_elements(denominator, vertical));
  // (p - 1) / 4 = 2 (p - 5) / 8 + 1.
  return even_slots & find_zero_slots(square_and_multiply(raise_for_root(value), 1, value) - make_constant(1));
}

}  // namespace
}  // namespace proofledger::simd
