#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"

namespace proofledger {

/// Returns a UUID in lower case: of version 7 with `time_ms`, and of version 4 without.
std::string format_uuid(std::array<uint8_t, 16> random_bytes, std::optional<uint64_t> time_ms);

/// Returns a new UUIDv7. Store it before the payment is sent, because only this key makes a retry safe.
std::string generate_idempotency_key();

}  // namespace proofledger
