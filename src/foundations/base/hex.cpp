#include "base/hex.hpp"

#include <boost/algorithm/hex.hpp>
#include <iterator>

namespace proofledger {

std::string format_hex(ByteSpan bytes) {
  std::string text;
  text.reserve(2 * bytes.size());
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), std::back_inserter(text));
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
