#pragma once

#include "base/bytes.hpp"

namespace proofledger {

/// Returns the memory of a queued message: its buffer, its shared control block and its queue entry.
inline size_t get_message_memory_size(const Bytes& message) {
  constexpr size_t overhead_size = 96;
  return message.capacity() + overhead_size;
}

}  // namespace proofledger
