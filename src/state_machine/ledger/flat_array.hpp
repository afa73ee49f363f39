#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <type_traits>

#include "base/prefetch.hpp"

namespace proofledger {

/// Memory that is aligned to a cache line and only grows. A small buffer is on the heap. A large one is an anonymous
/// mapping with huge pages advised, which grows by moving page table entries, so it is never copied or resident twice.
class GrowableBuffer {
 public:
  GrowableBuffer() = default;
  GrowableBuffer(const GrowableBuffer&) = delete;
  GrowableBuffer& operator=(const GrowableBuffer&) = delete;
  ~GrowableBuffer();

  /// Keeps the contents, but may change the address. Throws std::bad_alloc on failure.
  void reserve(size_t size) {
    if (size > capacity_) grow(std::max(size, 2 * capacity_));
  }
  void* get_data() const { return data_; }

 private:
  void grow(size_t size);

  void* data_ = nullptr;
  size_t capacity_ = 0;
};

/// An array for gigabytes of randomly accessed elements. Growth invalidates references.
template <typename Element>
class FlatArray {
  static_assert(std::is_trivially_copyable_v<Element>);

 public:
  /// New elements are uninitialized.
  void resize(size_t size) {
    buffer_.reserve(size * sizeof(Element));
    size_ = size;
  }
  void push_back(const Element& element) {
    resize(size_ + 1);
    data()[size_ - 1] = element;
  }

  size_t size() const { return size_; }
  Element* data() { return static_cast<Element*>(buffer_.get_data()); }
  const Element* data() const { return static_cast<const Element*>(buffer_.get_data()); }
  Element& operator[](size_t index) { return data()[index]; }
  const Element& operator[](size_t index) const { return data()[index]; }
  std::span<Element> get_span() { return {data(), size_}; }
  std::span<const Element> get_span() const { return {data(), size_}; }

 private:
  GrowableBuffer buffer_;
  size_t size_ = 0;
};

}  // namespace proofledger
