#include "base/hex.hpp"

#include <boost/algorithm/hex.hpp>
#include <iterator>

namespace proofledger {

std::string format_hex(ByteSpan bytes) {
  constexpr std::string_view digits = "0123456789abcdef";
  std::string text(2 * bytes.size(), '0');
  char* output = text.data();
  for (const uint8_t byte : bytes) {
    *output++ = digits[byte / 16];
    *output++ = digits[byte % 16];
  }
  return text;
}

Result<Bytes> parse_hex(std::string_view text) {
  Bytes bytes;
  bytes.reserve(text.size() / 2);
  try {
    boost::algorithm::unhex(text.begin(), text.end(), std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    return make_error("hex_invalid", "expected an even number of hexadecimal digits in {} characters", text.size());
  }
  return bytes;
}

}  // namespace proofledger
