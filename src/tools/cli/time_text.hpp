#pragma once

#include <cstdint>
#include <string>

namespace proofledger {

/// Returns a time such as 2027-01-31T12:00:00Z, at most in the year 9999.
std::string format_utc_time(uint64_t time_ms);

}  // namespace proofledger
