#include "client/attempt_id.hpp"

#include "net/host.hpp"

namespace proofledger {

AttemptId generate_attempt_id() {
  AttemptId attempt_id;
  get_native_random_source().fill_bytes(attempt_id.bytes);
  return attempt_id;
}

void set_attempt_id(Transaction& transaction, const AttemptId& attempt_id, NonceOrigin origin) {
  transaction.expiry_height = static_cast<uint8_t>(origin);
  for (const uint8_t byte : std::span(attempt_id.bytes).subspan(1))
    transaction.expiry_height = (transaction.expiry_height << 8) | byte;
}

std::optional<AttemptId> find_attempt_id(const Transaction& transaction) {
  if (!find_nonce_origin(transaction)) return std::nullopt;
  AttemptId attempt_id;
  for (size_t index = 1; index < attempt_id.bytes.size(); ++index)
    attempt_id.bytes[index] = static_cast<uint8_t>(transaction.expiry_height >> (56 - (8 * index)));
  return attempt_id;
}

std::optional<NonceOrigin> find_nonce_origin(const Transaction& transaction) {
  for (const NonceOrigin origin : {NonceOrigin::client, NonceOrigin::caller}) {
    if (transaction.expiry_height >> 56 == static_cast<uint8_t>(origin)) return origin;
  }
  return std::nullopt;
}

}  // namespace proofledger
