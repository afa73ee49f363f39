#pragma once

// Edwards25519 and SHA-512 on several inputs at a time, one in each slot of a vector. Each result is that of a single
// operation, with every backend.
//
// The other headers of this directory are generic. Each backend's source file defines the primitives that field.hpp
// lists, and then includes them, which instantiates them with internal linkage.

#include <optional>

#include "crypto/instruction_set.hpp"
#include "crypto/scalar.hpp"

#define PROOFLEDGER_UNROLL _Pragma("GCC unroll 20")

namespace proofledger::simd {

/// The encoding of RFC 8032.
using EncodedPoint = FixedBytes<32, struct EncodedPointTag>;

struct SignatureParts {
  EncodedPoint commitment;
  Scalar response;
};

struct Equation {
  EncodedPoint key;
  Scalar challenge;
  Scalar response;
  /// The expected result. It changes no result, but a long list takes less time if all its claims are right.
  EncodedPoint claimed_commitment;
};

/// Every scalar must be below 2^255. A key is rejected if it is not the canonical encoding of a curve point, or has
/// small order.
struct Backend {
  /// Returns the SHA-512 of each `input_size` bytes of `inputs`. `input_size` is a multiple of 8 from 8 to 104.
  std::vector<WideScalar> (*hash_inputs)(std::span<const std::byte> inputs, size_t input_size);
  /// Returns [scalar]B for each scalar. No branch or memory address depends on the scalars.
  std::vector<EncodedPoint> (*multiply_base_point)(std::span<const Scalar> scalars);
  /// Returns [response]B - [challenge]key for each equation, unless the key is rejected or the result has small order.
  std::vector<std::optional<EncodedPoint>> (*compute_commitments)(std::span<const Equation> equations);
  /// The same for one equation, with a table of its key that is kept for later calls.
  std::optional<EncodedPoint> (*compute_member_commitment)(const Equation& equation);
  /// Returns -[L]key, a point of small order, unless the key is rejected.
  std::optional<EncodedPoint> (*compute_torsion)(const EncodedPoint& key);
};

extern const Backend portable_backend;
#ifdef __x86_64__
extern const Backend avx2_backend;
extern const Backend avx512_ifma_backend;
#endif

/// The processor must support `instruction_set`.
inline const Backend& get_backend([[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::avx512_ifma) return avx512_ifma_backend;
  if (instruction_set == InstructionSet::avx2) return avx2_backend;
#endif
  return portable_backend;
}

}  // namespace proofledger::simd
