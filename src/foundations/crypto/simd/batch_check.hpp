#pragma once

// Checks many claimed commitments with one sum. The result is that of the cofactorless equations, except with
// probability 2^-128: the sum decides the components of prime order, and a test of each equation the others.

#include <sodium.h>

#include "crypto/hash.hpp"
#include "crypto/simd/bucket_sum.hpp"
#include "crypto/simd/subgroup.hpp"

namespace proofledger::simd {
namespace {

constexpr HashDomain weight_domain("proofledger batch weights");
using Weight = std::array<uint8_t, short_scalar_bit_count / 8>;

/// The weights depend on all equations, so that nobody can choose errors that cancel.
std::vector<Weight> derive_weights(std::span<const Equation> equations) {
  const Hash seed =
      hash_bytes(weight_domain, {reinterpret_cast<const uint8_t*>(equations.data()), equations.size_bytes()});
  std::vector<Weight> weights(equations.size());
  randombytes_buf_deterministic(weights.data(), weights.size() * sizeof(Weight), seed.bytes.data());
  return weights;
}

/// Returns commitment + [challenge mod 8]key. Its component of small order is that of the equation's error.
PROOFLEDGER_SIMD Point compute_torsion_witness(const Addend& commitment, const Addend& key, const Words& challenge) {
  const Addend identity = make_addend(make_identity()).addend;
  Point point = make_identity();
  for (unsigned bit = 3; bit-- > 0;) {
    const Mask set_slots = compare_equal((challenge.words[0] >> bit) & 1, 1);
    Addend addend;
    for (size_t index = 0; index < Addend::limb_total; ++index)
      addend.get_limb(index) = select_slots(set_slots, key.get_limb(index), identity.get_limb(index));
    add_affine_point(point, addend, Mask{});
    if (bit > 0) double_point(point, 1);
  }
  add_affine_point(point, commitment, Mask{});
  return point;
}

/// Returns for each equation whether its claimed_commitment is certainly the result of compute_commitments(). One wrong
/// claim can make all entries false.
PROOFLEDGER_SIMD std::vector<bool> confirm_commitments(std::span<const Equation> equations) {
  const std::vector<Weight> weights = derive_weights(equations);
  std::vector<bool> is_confirmed(equations.size());
  std::vector<TermGroup> key_terms;
  std::vector<TermGroup> commitment_terms;
  key_terms.reserve(count_groups(equations.size()) + 1);
  commitment_terms.reserve(count_groups(equations.size()));
  Scalar response_sum;
  for (size_t first = 0; first < equations.size(); first += slot_count) {
    const std::span<const Equation> group = equations.subspan(first, std::min(slot_count, equations.size() - first));
    const Point key = decode_point(load_member(group, &Equation::key));
    const Point commitment = decode_point(load_member(group, &Equation::claimed_commitment));
    const Addend key_addend = make_addend(key).addend;
    const Addend commitment_addend = make_addend(commitment).addend;
    const Slots is_rejected = split_mask(find_small_order_slots(key) | find_small_order_slots(commitment));
    const Slots is_torsion_free = split_mask(find_prime_order_slots(
        compute_torsion_witness(commitment_addend, key_addend, load_member(group, &Equation::challenge))));

    std::array<Scalar, slot_count> key_scalars{};
    std::array<Scalar, slot_count> commitment_scalars{};
    for (size_t slot = 0; slot < group.size(); ++slot) {
      if (is_rejected[slot] != 0 || is_torsion_free[slot] == 0) continue;
      is_confirmed[first + slot] = true;
      std::ranges::copy(weights[first + slot], commitment_scalars[slot].bytes.begin());
      key_scalars[slot] = multiply_and_add_scalars(commitment_scalars[slot], group[slot].challenge, {});
      response_sum = multiply_and_add_scalars(commitment_scalars[slot], group[slot].response, response_sum);
    }
    key_terms.push_back({key_addend, load_words(0, slot_count, [&](size_t slot) { return key_scalars[slot]; })});
    commitment_terms.push_back(
        {commitment_addend, load_words(0, slot_count, [&](size_t slot) { return commitment_scalars[slot]; })});
  }
  Point difference = sum_multiples(key_terms, commitment_terms);
  Point base_multiple = make_identity();
  get_base_table().add_multiple(base_multiple, load_words(0, 1, [&](size_t) { return response_sum; }));
  add_projective_point(difference, make_addend(base_multiple), compare_equal(Vector{}, 0), true);
  if (split_mask(find_small_order_slots(difference))[0] == 0) is_confirmed.assign(equations.size(), false);
  return is_confirmed;
}

}  // namespace
}  // namespace proofledger::simd
