#pragma once

#include <span>
#include <string_view>

#include "base/bytes.hpp"
#include "base/codec.hpp"

namespace proofledger {

using Hash = FixedBytes<32, struct HashTag>;

/// The BLAKE3 key that separates one use of the hash function from all others: an ASCII name, padded with zeros.
struct HashDomain {
  consteval explicit HashDomain(std::string_view name) {
    for (size_t index = 0; index < name.size(); ++index) key.at(index) = static_cast<uint8_t>(name[index]);
  }
  std::array<uint8_t, 32> key{};
};

inline constexpr size_t hash_block_size = 64;

/// Keyed BLAKE3.
Hash hash_bytes(const HashDomain& domain, ByteSpan bytes);

/// Sets outputs[i] to hash_bytes() of the `input_size` bytes at inputs[i], several inputs at a time with SIMD.
/// `input_size` is a positive multiple of hash_block_size and at most 1,024. Outputs must not overlap inputs.
void hash_many(const HashDomain& domain, std::span<const uint8_t* const> inputs, size_t input_size,
               std::span<Hash> outputs);

/// The same for `outputs.size()` inputs of equal size that are contiguous in `inputs`.
void hash_contiguous(const HashDomain& domain, ByteSpan inputs, std::span<Hash> outputs);

/// Hashes the concatenated encodings of `values`.
template <typename... Values>
Hash hash_values(const HashDomain& domain, const Values&... values) {
  Writer writer;
  (writer.write(values), ...);
  return hash_bytes(domain, writer.get_bytes());
}

}  // namespace proofledger
