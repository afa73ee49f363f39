#pragma once

#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace proofledger {

/// Returns lowercase hexadecimal digits.
std::string format_hex(ByteSpan bytes);
Result<Bytes> parse_hex(std::string_view text);

template <size_t Size, typename Tag>
std::string format_hex(const FixedBytes<Size, Tag>& value) {
  return format_hex(value.bytes);
}

/// Parses exactly the bytes of the FixedBytes type `Value`.
template <typename Value>
Result<Value> parse_fixed_hex(std::string_view text) {
  Value value;
  if (text.size() != 2 * value.bytes.size()) {
    return make_error("hex_invalid", "expected {} hexadecimal digits, got {}", 2 * value.bytes.size(), text.size());
  }
  return parse_hex(text).map([&](const Bytes& bytes) {
    std::memcpy(value.bytes.data(), bytes.data(), bytes.size());
    return value;
  });
}

}  // namespace proofledger
