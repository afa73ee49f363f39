#include "crypto/hash.hpp"

#include <blake3.h>

extern "C" {
#include <blake3_impl.h>

// blake3_dispatch.c exports these under the definitions in cmake/crypto_libraries.cmake.
extern int blake3_cpu_features;
int blake3_get_cpu_features();
}

#include <algorithm>
#include <bit>

#include "base/assert.hpp"
#include "crypto/hash_list.hpp"
#include "crypto/instruction_set.hpp"

namespace proofledger {
namespace {

static_assert(hash_block_size == BLAKE3_BLOCK_LEN && sizeof(Hash) == BLAKE3_OUT_LEN);

using ChainingValue = std::array<uint32_t, 8>;

// An input of at most one chunk is a tree of one node: its last block carries the root flag, and no stack is needed.
constexpr uint8_t last_block_flags = CHUNK_END | ROOT;

/// Runs before main(), while no other thread reads BLAKE3's feature mask.
[[gnu::constructor]] void limit_blake3_features() {
  // The bits of SSE2, SSSE3, SSE4.1, AVX and AVX2 in `enum cpu_feature`.
  constexpr int features_up_to_avx2 = 0x1f;
  const int features = blake3_get_cpu_features();
  const InstructionSet limit = get_instruction_set_limit();
  if (limit == InstructionSet::avx2) blake3_cpu_features = features & features_up_to_avx2;
  if (limit == InstructionSet::portable) blake3_cpu_features = 0;
}

/// Hashes the rest of an input of one chunk. `flags` are those of the first block of `bytes`.
Hash finish_chunk(ChainingValue state, ByteSpan bytes, uint8_t flags) {
  for (; bytes.size() > hash_block_size; bytes = bytes.subspan(hash_block_size)) {
    blake3_compress_in_place(state.data(), bytes.data(), hash_block_size, 0, flags);
    flags = KEYED_HASH;
  }
  std::array<uint8_t, hash_block_size> last_block{};
  std::ranges::copy(bytes, last_block.begin());
  blake3_compress_in_place(state.data(), last_block.data(), static_cast<uint8_t>(bytes.size()), 0,
                           flags | last_block_flags);
  return std::bit_cast<Hash>(state);
}

}  // namespace

Hash hash_bytes(const HashDomain& domain, ByteSpan bytes) {
  if (bytes.size() <= BLAKE3_CHUNK_LEN)
    return finish_chunk(std::bit_cast<ChainingValue>(domain.key), bytes, KEYED_HASH | CHUNK_START);
  blake3_hasher hasher;
  blake3_hasher_init_keyed(&hasher, domain.key.data());
  blake3_hasher_update(&hasher, bytes.data(), bytes.size());
  Hash hash;
  blake3_hasher_finalize(&hasher, hash.bytes.data(), hash.bytes.size());
  return hash;
}

// BLAKE3's vector code takes only whole blocks, so the last block of each input is hashed by itself.
std::vector<Hash> hash_list(const HashDomain& domain, std::span<const ByteSpan> inputs) {
  std::vector<Hash> hashes(inputs.size());
  std::array<std::vector<size_t>, BLAKE3_CHUNK_LEN / hash_block_size> indexes_by_block_count;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const size_t size = inputs[index].size();
    if (size > hash_block_size && size <= BLAKE3_CHUNK_LEN) {
      indexes_by_block_count[(size - 1) / hash_block_size].push_back(index);
    } else {
      hashes[index] = hash_bytes(domain, inputs[index]);
    }
  }
  const auto key = std::bit_cast<ChainingValue>(domain.key);
  for (size_t block_count = 1; block_count < indexes_by_block_count.size(); ++block_count) {
    const std::vector<size_t>& indexes = indexes_by_block_count[block_count];
    if (indexes.empty()) continue;
    std::vector<const uint8_t*> pointers(indexes.size());
    std::ranges::transform(indexes, pointers.begin(), [&](size_t index) { return inputs[index].data(); });
    std::vector<ChainingValue> states(indexes.size());
    blake3_hash_many(pointers.data(), pointers.size(), block_count, key.data(), 0, false, KEYED_HASH, CHUNK_START, 0,
                     reinterpret_cast<uint8_t*>(states.data()));
    for (size_t rank = 0; rank < indexes.size(); ++rank) {
      hashes[indexes[rank]] =
          finish_chunk(states[rank], inputs[indexes[rank]].subspan(block_count * hash_block_size), KEYED_HASH);
    }
  }
  return hashes;
}

void hash_many(const HashDomain& domain, std::span<const uint8_t* const> inputs, size_t input_size,
               std::span<Hash> outputs) {
  PROOFLEDGER_ASSERT(inputs.size() == outputs.size(), "{} inputs, {} outputs", inputs.size(), outputs.size());
  PROOFLEDGER_ASSERT(input_size != 0 && input_size % hash_block_size == 0 && input_size <= BLAKE3_CHUNK_LEN,
                     "input_size is {}", input_size);
  const auto key = std::bit_cast<ChainingValue>(domain.key);
  blake3_hash_many(inputs.data(), inputs.size(), input_size / hash_block_size, key.data(), 0, false, KEYED_HASH,
                   CHUNK_START, last_block_flags, reinterpret_cast<uint8_t*>(outputs.data()));
}

void hash_contiguous(const HashDomain& domain, ByteSpan inputs, std::span<Hash> outputs) {
  if (outputs.empty()) return;
  PROOFLEDGER_ASSERT(inputs.size() % outputs.size() == 0, "{} input bytes, {} outputs", inputs.size(), outputs.size());
  const size_t input_size = inputs.size() / outputs.size();
  std::array<const uint8_t*, 256> pointers;
  for (size_t offset = 0; offset < outputs.size(); offset += pointers.size()) {
    const size_t count = std::min(pointers.size(), outputs.size() - offset);
    for (size_t index = 0; index < count; ++index) pointers[index] = inputs.data() + (offset + index) * input_size;
    hash_many(domain, std::span(pointers).first(count), input_size, outputs.subspan(offset, count));
  }
}

}  // namespace proofledger
