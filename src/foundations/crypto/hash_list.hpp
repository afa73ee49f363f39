#pragma once

#include "crypto/hash.hpp"

namespace proofledger {

/// Returns hash_bytes() of each input. Short inputs with equal numbers of blocks are hashed together with SIMD.
std::vector<Hash> hash_list(const HashDomain& domain, std::span<const ByteSpan> inputs);

}  // namespace proofledger
