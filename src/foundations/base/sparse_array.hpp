#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace proofledger {

/// 64 optional values, of which only the present ones take memory. Each `index` is below index_count.
template <typename Value>
class SparseArray {
 public:
  static constexpr uint32_t index_count = 64;

  /// Returns null if the value is absent.
  const Value* find_value(uint32_t index) const { return has_value(index) ? &values_[get_offset(index)] : nullptr; }
  /// Inserts a default value if it is absent.
  Value& get_or_insert_value(uint32_t index) {
    if (!has_value(index)) {
      // A table has millions of arrays, and doubling would leave a quarter of their memory unused.
      if (values_.size() == values_.capacity()) values_.reserve(values_.size() + 1 + (values_.size() / 8));
      values_.emplace(values_.begin() + get_offset(index));
    }
    index_bits_ |= uint64_t{1} << index;
    return values_[get_offset(index)];
  }
  void erase_value(uint32_t index) {
    if (has_value(index)) values_.erase(values_.begin() + get_offset(index));
    index_bits_ &= ~(uint64_t{1} << index);
  }
  /// Returns the present values by ascending index.
  std::span<const Value> get_values() const { return values_; }

 private:
  bool has_value(uint32_t index) const { return ((index_bits_ >> index) & 1) != 0; }
  int get_offset(uint32_t index) const { return std::popcount(index_bits_ & ((uint64_t{1} << index) - 1)); }

  uint64_t index_bits_ = 0;
  /// One for each of those bits.
  std::vector<Value> values_;
};

}  // namespace proofledger
