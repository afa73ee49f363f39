#include "base/prefault.hpp"

#include <sys/mman.h>

#include <vector>

#include "base/parallel.hpp"

namespace proofledger {

void prefault_regions(std::span<const std::span<const std::byte>> regions) {
  constexpr size_t huge_page_size = size_t{2} << 20;
  std::vector<const std::byte*> pages;
  for (const std::span<const std::byte> region : regions) {
    for (size_t offset = 0; offset + huge_page_size <= region.size(); offset += huge_page_size) {
      pages.push_back(&region[offset]);
    }
  }
  // The advice affects only speed, so its failure is ignored.
  run_in_parallel(pages.size(), get_core_count(), [&](size_t index) {
    madvise(const_cast<std::byte*>(pages[index]), huge_page_size, MADV_POPULATE_WRITE);
  });
}

}  // namespace proofledger
