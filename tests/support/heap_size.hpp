#pragma once

#include <malloc.h>

#include <cstddef>
#include <cstdint>

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): the sanitizers define it.
extern "C" [[gnu::weak]] size_t __sanitizer_get_current_allocated_bytes();

namespace proofledger {

/// Returns the bytes that this process has allocated.
inline int64_t measure_heap_size() {
  // A sanitizer replaces the allocator that mallinfo2() describes.
  if (__sanitizer_get_current_allocated_bytes != nullptr)
    return static_cast<int64_t>(__sanitizer_get_current_allocated_bytes());
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<int64_t>(heap.uordblks + heap.hblkhd);
}

}  // namespace proofledger
