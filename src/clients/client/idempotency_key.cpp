#include "client/idempotency_key.hpp"

#include "base/hex.hpp"
#include "client/signing.hpp"
#include "net/host.hpp"

namespace proofledger {

std::string format_uuid(std::array<uint8_t, 16> random_bytes, std::optional<uint64_t> time_ms) {
  constexpr size_t time_size = 6;
  for (size_t index = 0; time_ms && index < time_size; ++index)
    random_bytes[index] = static_cast<uint8_t>(*time_ms >> (8 * (time_size - 1 - index)));
  // RFC 9562 has the version in the high bits of byte 6, and the variant in those of byte 8.
  random_bytes[6] = (random_bytes[6] & 0x0F) | (time_ms ? 0x70 : 0x40);
  random_bytes[8] = (random_bytes[8] & 0x3F) | 0x80;
  std::string text = format_hex(ByteSpan(random_bytes));
  for (const size_t offset : {8, 13, 18, 23}) text.insert(offset, 1, '-');
  return text;
}

std::string generate_idempotency_key() {
  std::array<uint8_t, 16> random_bytes{};
  get_native_random_source().fill_bytes(random_bytes);
  return format_uuid(random_bytes, get_unix_time_ms());
}

}  // namespace proofledger
