#include "crypto/scalar.hpp"

namespace proofledger {
namespace {

/// Least significant word first.
template <size_t size>
using Integer = std::array<uint64_t, size>;

/// floor(2^512 / L), which is less than 0.23 below the exact quotient.
constexpr Integer<5> order_reciprocal{0xed9ce5a30a2c131b, 0x2106215d086329a7, 0xffffffffffffffeb, 0xffffffffffffffff,
                                      0x000000000000000f};
/// 2^256 - L.
constexpr Integer<4> negated_order{0xa7ed9ce5a30a2c13, 0xeb2106215d086329, 0xffffffffffffffff, 0xefffffffffffffff};

/// Returns the low `size` words of left * right + sum. The words of `sum` from `right_size` on must be 0.
template <size_t size, size_t left_size, size_t right_size>
Integer<size> multiply_and_add(const Integer<left_size>& left, const Integer<right_size>& right, Integer<size> sum) {
#pragma GCC unroll 5
  for (size_t row = 0; row < left_size; ++row) {
    uint64_t carry = 0;
#pragma GCC unroll 5
    for (size_t column = 0; column < right_size; ++column) {
      if (row + column >= size) continue;
      const __uint128_t total = __uint128_t{left[row]} * right[column] + sum[row + column] + carry;
      sum[row + column] = static_cast<uint64_t>(total);
      carry = static_cast<uint64_t>(total >> 64);
    }
    if (row + right_size < size) sum[row + right_size] = carry;
  }
  return sum;
}

}  // namespace

// Barrett reduction. The estimated quotient is at most 1 too small.
Scalar reduce_scalar(const WideScalar& value) {
  const auto words = std::bit_cast<Integer<8>>(value);
  const auto scaled =
      multiply_and_add<10>(Integer<5>{words[3], words[4], words[5], words[6], words[7]}, order_reciprocal, {});
  const auto remainder = multiply_and_add(Integer<4>{scaled[5], scaled[6], scaled[7], scaled[8]}, negated_order,
                                          std::bit_cast<Integer<4>>(value[0]));
  uint64_t quotient_error = ~multiply_and_add(Integer<1>{1}, negated_order, remainder)[3] >> 63;
  // Hides that the value is 0 or 1, so that the compiler cannot branch on it.
  asm("" : "+r"(quotient_error));
  return std::bit_cast<Scalar>(multiply_and_add(Integer<1>{quotient_error}, negated_order, remainder));
}

Scalar multiply_and_add_scalars(const Scalar& left, const Scalar& right, const Scalar& addend) {
  return reduce_scalar(
      std::bit_cast<WideScalar>(multiply_and_add(std::bit_cast<Integer<4>>(left), std::bit_cast<Integer<4>>(right),
                                                 std::bit_cast<Integer<8>>(WideScalar{addend}))));
}

}  // namespace proofledger
