#pragma once

// A part of jemalloc's heap that is always resident. A virtual machine can take 4 ms to fault in one megabyte, so a
// step in load would otherwise stall every thread that allocates. See journal/producer-cpu.md. Only main.cpp includes
// this file, because only that program links jemalloc.

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <thread>

#include "base/assert.hpp"

namespace proofledger {

class HeapReserve {
 public:
  /// Must be called at most once, before the heap is large: jemalloc reuses its oldest memory first. The pages are
  /// faulted in by a background thread.
  static void create_reserve(uint32_t account_count) {
    const size_t size = std::min(size_per_account * account_count, size_max) / huge_page_size * huge_page_size;
    if (size < size_max) disable_immediate_purge();
    if (size == 0) return;
    void* const address = mallocx(size, MALLOCX_ALIGN(huge_page_size));
    if (address == nullptr) throw std::bad_alloc();
    reserve = {static_cast<char*>(address), size};

    size_t pointer_size = sizeof(void*);
    check_result(mallctl("arena.0.extent_hooks", static_cast<void*>(&default_hooks), &pointer_size, nullptr, 0));
    static extent_hooks_t hooks = *default_hooks;
    hooks.dalloc = nullptr;
    hooks.decommit = nullptr;
    hooks.purge_lazy = nullptr;
    hooks.purge_forced = purge_outside_reserve;
    extent_hooks_t* new_hooks = &hooks;
    check_result(mallctl("arena.0.extent_hooks", nullptr, nullptr, static_cast<void*>(&new_hooks), pointer_size));
    dallocx(address, 0);
    // jemalloc splits a dirty extent only for requests of a similar size, but a purged one for any request.
    check_result(mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0));

    // Neither advice changes any content, and both affect only speed, so their failures are ignored.
    madvise(address, size, MADV_HUGEPAGE);
    std::thread([] {
      // Each call holds the address space's lock.
      for (size_t offset = 0; offset < reserve.size(); offset += huge_page_size) {
        madvise(&reserve[offset], huge_page_size, MADV_POPULATE_WRITE);
      }
    }).detach();
  }

 private:
  static constexpr size_t huge_page_size = size_t{2} << 20;
  /// Holds the index's buffers and the tail at a million transfers a second.
  static constexpr size_t size_max = size_t{1536} << 20;
  /// Keeps small ledgers small.
  static constexpr size_t size_per_account = 40;

  static void check_result(int error_number) {
    PROOFLEDGER_ASSERT(error_number == 0, "mallctl() failed with error {}", error_number);
  }

  /// jemalloc 5.3 purges free extents of 8 MiB at once, and malloc_conf does not change that for arena 0. Outside the
  /// reserve, the buffers of every large block would be faulted in again. They now decay like other unused memory.
  static void disable_immediate_purge() {
    size_t threshold = SIZE_MAX;
    // It affects only speed, so its failure is ignored.
    mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold, sizeof(threshold));
  }

  /// Returns true, for failure, if part of the range keeps its content.
  static bool purge_outside_reserve(extent_hooks_t*, void* extent, size_t extent_size, size_t offset, size_t length,
                                    unsigned arena_index) {
    char* const base = static_cast<char*>(extent);
    const auto purge_range = [&](char* first, char* limit) {
      return first != limit &&
             default_hooks->purge_forced(default_hooks, extent, extent_size, first - base, limit - first, arena_index);
    };
    char* const begin = base + offset;
    char* const end = begin + length;
    char* const kept_begin = std::clamp(reserve.data(), begin, end, std::less());
    char* const kept_end = std::clamp(reserve.data() + reserve.size(), begin, end, std::less());
    return purge_range(begin, kept_begin) || purge_range(kept_end, end) || kept_begin != kept_end;
  }

  static inline std::span<char> reserve;
  static inline extent_hooks_t* default_hooks = nullptr;
};

}  // namespace proofledger
