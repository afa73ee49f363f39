#pragma once

#include <string_view>

namespace proofledger {

/// Writes `text` to standard error before the process ends. Discards the rest of it once the descriptor has not been
/// writable for 5 s, so that a stalled reader cannot keep a failed process alive. Async-signal-safe.
void write_fatal_message(std::string_view text);

}  // namespace proofledger
