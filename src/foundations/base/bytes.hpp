#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace proofledger {

using Bytes = std::vector<uint8_t>;
using ByteSpan = std::span<const uint8_t>;
/// An immutable buffer that several send queues can reference without a copy.
using SharedBytes = std::shared_ptr<const Bytes>;

/// A fixed-size byte string. `Tag` keeps hashes, keys and signatures of equal size distinct types.
template <size_t Size, typename Tag>
struct FixedBytes {
  std::array<uint8_t, Size> bytes{};

  friend bool operator==(const FixedBytes& left, const FixedBytes& right) {
    return std::memcmp(left.bytes.data(), right.bytes.data(), Size) == 0;
  }
  friend std::strong_ordering operator<=>(const FixedBytes& left, const FixedBytes& right) {
    return std::memcmp(left.bytes.data(), right.bytes.data(), Size) <=> 0;
  }
};

inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace proofledger
