#include "crypto/hash.hpp"

#include <blake3.h>
#include <gtest/gtest.h>

#include "base/hex.hpp"

#include "crypto/hash_list.hpp"

namespace proofledger {
namespace {

/// The key of the official BLAKE3 test vectors.
constexpr HashDomain domain("whats the Elvish word for friend");

/// The input pattern of the official BLAKE3 test vectors.
Bytes make_input(size_t size) {
  Bytes bytes(size);
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<uint8_t>(index % 251);
  return bytes;
}

Hash hash_with_public_api(ByteSpan bytes) {
  blake3_hasher hasher;
  blake3_hasher_init_keyed(&hasher, domain.key.data());
  blake3_hasher_update(&hasher, bytes.data(), bytes.size());
  Hash hash;
  blake3_hasher_finalize(&hasher, hash.bytes.data(), hash.bytes.size());
  return hash;
}

TEST(HashTest, MatchesTheOfficialVectorOfTheEmptyInput) {
  EXPECT_EQ(format_hex(hash_bytes(domain, {})), "92b2b75604ed3c761f9d6f62392c8a9227ad0ea3f09573e783f1498a4ed60d26");
}

TEST(HashTest, HashBytesMatchesThePublicApiForEverySizeUpToTwoChunks) {
  for (size_t size = 0; size <= 2 * BLAKE3_CHUNK_LEN + 1; ++size) {
    const Bytes input = make_input(size);
    ASSERT_EQ(hash_bytes(domain, input), hash_with_public_api(input)) << "size " << size;
  }
}

TEST(HashTest, HashManyMatchesThePublicApiForEverySlotCountAndUnalignedInputs) {
  const Bytes data = make_input(2048);
  for (size_t input_size = hash_block_size; input_size <= BLAKE3_CHUNK_LEN; input_size += hash_block_size) {
    std::vector<const uint8_t*> inputs;
    for (size_t count = 0; count <= 40; ++count) {
      std::vector<Hash> outputs(count);
      hash_many(domain, inputs, input_size, outputs);
      for (size_t index = 0; index < count; ++index) {
        ASSERT_EQ(outputs[index], hash_with_public_api({inputs[index], input_size})) << input_size << " " << count;
      }
      inputs.push_back(data.data() + 7 * count);
    }
  }
}

TEST(HashTest, HashContiguousMatchesThePublicApiAcrossItsInternalBatches) {
  constexpr size_t input_size = 2 * hash_block_size;
  std::vector<Hash> outputs(777);
  const Bytes inputs = make_input(outputs.size() * input_size);
  hash_contiguous(domain, inputs, outputs);
  for (size_t index = 0; index < outputs.size(); ++index) {
    ASSERT_EQ(outputs[index], hash_with_public_api(ByteSpan(inputs).subspan(index * input_size, input_size))) << index;
  }
}

TEST(HashTest, DomainsSeparateEqualValues) {
  EXPECT_NE(hash_values(HashDomain("first"), 1), hash_values(HashDomain("second"), 1));
  EXPECT_EQ(hash_values(domain, uint8_t{0}, uint16_t{0x0201}), hash_bytes(domain, make_input(3)));
}

TEST(HashTest, ListEqualsSingleHashesForEverySize) {
  constexpr HashDomain list_domain("list test");
  Bytes bytes(1200);
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = static_cast<uint8_t>(index * index / 7);
  std::vector<ByteSpan> inputs;
  std::vector<Hash> expected_hashes;
  expected_hashes.reserve(1100);
  for (size_t size = 0; size < 1100; ++size)
    expected_hashes.push_back(hash_bytes(list_domain, inputs.emplace_back(ByteSpan(bytes).subspan(size % 50, size))));
  EXPECT_EQ(hash_list(list_domain, inputs), expected_hashes);
}

}  // namespace
}  // namespace proofledger
