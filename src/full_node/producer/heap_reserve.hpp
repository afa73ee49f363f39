#pragma once

// Keeps a part of jemalloc's heap resident. A virtual machine can take 4 ms to fault in one megabyte, so a step in load
// would otherwise stall every thread that allocates. See journal/decisions/ordering/producer-cpu.md. Only main.cpp
// includes this file, because only that program links jemalloc.

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "base/assert.hpp"
#include "base/time.hpp"

namespace proofledger {

class HeapReserve {
 public:
  /// All threads and sizes share one arena, which purges nothing by itself and splits a free extent for any request.
  /// Extent hooks are no alternative: with them, jemalloc 5.3.0 can deadlock in a new thread's first allocation.
  static constexpr const char* allocator_options =
      "narenas:1,oversize_threshold:0,dirty_decay_ms:-1,lg_extent_max_active_fit:63";

  /// Must be called at most once. A background thread faults in the pages, and later returns unused memory.
  static void create_reserve(uint32_t account_count) {
    const size_t size =
        std::clamp(size_per_account * account_count, huge_page_size, size_max) / huge_page_size * huge_page_size;
    auto* const address = static_cast<char*>(mallocx(size, MALLOCX_ALIGN(huge_page_size)));
    if (address == nullptr) throw std::bad_alloc();
    // Neither advice changes any content, and both affect only speed, so their failures are ignored.
    madvise(address, size, MADV_HUGEPAGE);
    std::thread([address, size] {
      // Each call holds the address space's lock.
      for (size_t offset = 0; offset < size; offset += huge_page_size) {
        madvise(address + offset, huge_page_size, MADV_POPULATE_WRITE);
      }
      for (;;) {
        std::this_thread::sleep_for(trim_interval);
        trim_heap(size);
      }
    }).detach();
    dallocx(address, 0);
  }

 private:
  static constexpr size_t huge_page_size = size_t{2} << 20;
  /// Holds the index's buffers and the tail at a million transfers a second.
  static constexpr size_t size_max = size_t{1536} << 20;
  /// Keeps small ledgers small.
  static constexpr size_t size_per_account = 40;
  /// Free memory beyond the reserve is returned once there is this much of it.
  static constexpr size_t excess_size_max = size_t{512} << 20;
  static constexpr Duration trim_interval = 10s;

  static void call_mallctl(const char* name, void* output, size_t output_size, void* input, size_t input_size) {
    const int error_number = mallctl(name, output, output != nullptr ? &output_size : nullptr, input, input_size);
    PROOFLEDGER_ASSERT(error_number == 0, "mallctl({}) failed with error {}", name, error_number);
  }

  static size_t read_size(const char* name) {
    size_t value = 0;
    call_mallctl(name, &value, sizeof(value), nullptr, 0);
    return value;
  }

  static void trim_heap(size_t reserve_size) {
    uint64_t epoch = 1;
    call_mallctl("epoch", nullptr, 0, &epoch, sizeof(epoch));
    const size_t page_size = read_size("arenas.page");
    const size_t kept_size = reserve_size - std::min(reserve_size, read_size("stats.arenas.0.pactive") * page_size);
    if (read_size("stats.arenas.0.pdirty") * page_size <= kept_size + excess_size_max) return;
    // A purge takes all free pages, so the unused part of the reserve is allocated meanwhile.
    std::vector<void*> kept_chunks(kept_size / huge_page_size);
    for (void*& chunk : kept_chunks) chunk = mallocx(huge_page_size, 0);
    call_mallctl("arena.0.purge", nullptr, 0, nullptr, 0);
    for (void* chunk : kept_chunks) {
      if (chunk != nullptr) dallocx(chunk, 0);
    }
  }
};

}  // namespace proofledger
