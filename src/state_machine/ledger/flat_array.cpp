#include "ledger/flat_array.hpp"

#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <new>

namespace proofledger {
namespace {

constexpr size_t cache_line_size = 64;
constexpr size_t huge_page_size = size_t{2} << 20;

size_t round_up(size_t value, size_t alignment) {
  return (value + alignment - 1) / alignment * alignment;
}

bool is_mapped(size_t capacity) {
  return capacity >= huge_page_size;
}

/// Maps `size` bytes at a multiple of huge_page_size, because mremap() splits huge pages that it moves elsewhere.
void* map_aligned(size_t size) {
  void* mapping =
      mmap(nullptr, size + huge_page_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  const size_t head_size = round_up(address, huge_page_size) - address;
  char* aligned = static_cast<char*>(mapping) + head_size;
  if (head_size != 0) munmap(mapping, head_size);
  munmap(aligned + size, huge_page_size - head_size);
  // The advice affects only speed, so its failure on a kernel without transparent huge pages is ignored.
  madvise(aligned, size, MADV_HUGEPAGE);
  return aligned;
}

}  // namespace

GrowableBuffer::~GrowableBuffer() {
  if (is_mapped(capacity_)) {
    munmap(data_, capacity_);
  } else {
    std::free(data_);
  }
}

void GrowableBuffer::grow(size_t size) {
  size_t capacity = round_up(size, cache_line_size);
  if (is_mapped(capacity)) capacity = round_up(capacity, huge_page_size);
  void* data = is_mapped(capacity) ? map_aligned(capacity) : std::aligned_alloc(cache_line_size, capacity);
  if (data == nullptr) throw std::bad_alloc();
  if (is_mapped(capacity_)) {
    if (mremap(data_, capacity_, capacity, MREMAP_MAYMOVE | MREMAP_FIXED, data) == MAP_FAILED) throw std::bad_alloc();
  } else if (data_ != nullptr) {
    std::memcpy(data, data_, capacity_);
    std::free(data_);
  }
  data_ = data;
  capacity_ = capacity;
}

}  // namespace proofledger
