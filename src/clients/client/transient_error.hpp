#pragma once

#include "base/result.hpp"

namespace proofledger {

/// Returns true if a later call may succeed without any change by the caller: its code is marked `retryable` in the
/// error_codes.txt that declares it.
bool is_transient_error(const Error& error);

}  // namespace proofledger
