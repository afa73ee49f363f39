#pragma once

#include <optional>
#include <string_view>

#include <cstdint>

namespace proofledger {

/// Parses "2027-01-31", "2027-01-31T12:00:00Z" or "2027-01-31T12:00:00.250Z", from 1970 on, to milliseconds since the
/// Unix epoch. "+00:00" may stand for "Z".
std::optional<uint64_t> parse_utc_time(std::string_view text);

}  // namespace proofledger
