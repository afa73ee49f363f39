#pragma once

#include <cstddef>

namespace proofledger {

/// Starts loading the cache line at `address`, which need not be valid.
inline void prefetch_address(const void* address) {
  __builtin_prefetch(address);
  // GCC considers a function or loop that only prefetches to have no effect, and deletes it.
  asm volatile("");
}

/// Starts to load each cache line of the `size` bytes at `address`.
inline void prefetch_bytes(const void* address, size_t size) {
  constexpr size_t cache_line_size = 64;
  if (size == 0) return;
  const auto* bytes = static_cast<const std::byte*>(address);
  for (size_t offset = 0; offset < size; offset += cache_line_size) prefetch_address(bytes + offset);
  prefetch_address(bytes + size - 1);
}

}  // namespace proofledger
