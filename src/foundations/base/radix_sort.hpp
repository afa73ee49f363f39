#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>
#include <numeric>
#include <span>
#include <vector>

namespace proofledger {

/// Sorts stably by the unsigned integer that `get_key` returns. It makes one pass for each 11 bits of the difference
/// between the highest and the lowest key, and allocates a copy of `elements`.
template <typename Element, typename KeyFunction>
void sort_by_integer_key(std::span<Element> elements, const KeyFunction& get_key) {
  constexpr size_t radix_element_count_min = 128;
  constexpr uint64_t digit_bit_count_max = 11;
  if (std::ranges::is_sorted(elements, {}, get_key)) return;
  if (elements.size() < radix_element_count_min) {
    std::ranges::stable_sort(elements, {}, get_key);
    return;
  }
  uint64_t key_min = UINT64_MAX;
  uint64_t key_max = 0;
  for (const Element& element : elements) {
    key_min = std::min<uint64_t>(key_min, get_key(element));
    key_max = std::max<uint64_t>(key_max, get_key(element));
  }
  const uint64_t bit_count = std::bit_width(key_max - key_min);
  const uint64_t pass_count = (bit_count + digit_bit_count_max - 1) / digit_bit_count_max;
  const uint64_t digit_bit_count = (bit_count + pass_count - 1) / pass_count;
  const uint64_t digit_mask = (uint64_t{1} << digit_bit_count) - 1;

  std::vector<Element> copy(elements.begin(), elements.end());
  std::span<Element> source = copy;
  std::span<Element> destination = elements;
  // The last pass must write to `elements`.
  if (pass_count % 2 == 0) std::swap(source, destination);
  std::vector<size_t> offsets;
  for (uint64_t pass = 0; pass < pass_count; ++pass) {
    const auto get_digit = [=, shift = pass * digit_bit_count](const Element& element) {
      return ((get_key(element) - key_min) >> shift) & digit_mask;
    };
    offsets.assign(digit_mask + 1, 0);
    for (const Element& element : source) ++offsets[get_digit(element)];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), size_t{0});
    for (const Element& element : source) destination[offsets[get_digit(element)]++] = element;
    std::swap(source, destination);
  }
}

}  // namespace proofledger
