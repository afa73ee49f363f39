#include "base/hex.hpp"

#include <array>

namespace proofledger {
namespace {

constexpr std::string_view digits = "0123456789abcdef";
constexpr uint8_t invalid_digit = 0xff;

/// By character. A table has no branch that random digits would mispredict.
constexpr std::array<uint8_t, 256> digit_values = [] {
  std::array<uint8_t, 256> values{};
  values.fill(invalid_digit);
  for (uint8_t value = 0; value < 16; ++value) {
    values[static_cast<uint8_t>(digits[value])] = values[static_cast<uint8_t>("0123456789ABCDEF"[value])] = value;
  }
  return values;
}();

}  // namespace

std::string format_hex(ByteSpan bytes) {
  std::string text(2 * bytes.size(), '0');
  char* output = text.data();
  for (const uint8_t byte : bytes) {
    *output++ = digits[byte / 16];
    *output++ = digits[byte % 16];
  }
  return text;
}

Result<Bytes> parse_hex(std::string_view text) {
  Bytes bytes(text.size() / 2);
  uint8_t all_bits = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const uint8_t high = digit_values[static_cast<uint8_t>(text[2 * index])];
    const uint8_t low = digit_values[static_cast<uint8_t>(text[(2 * index) + 1])];
    all_bits |= high | low;
    bytes[index] = static_cast<uint8_t>((high * 16) + low);
  }
  if (text.size() % 2 == 0 && all_bits != invalid_digit) return bytes;
  return make_error("hex_invalid", "expected an even number of hexadecimal digits in {} characters", text.size());
}

}  // namespace proofledger
