#include "base/radix_sort.hpp"

#include <gtest/gtest.h>

#include <random>

namespace proofledger {
namespace {

TEST(RadixSortTest, EqualsStableSortForEveryKeyWidth) {
  using Element = std::pair<uint64_t, size_t>;
  const auto get_key = [](const Element& element) { return element.first; };
  for (unsigned bit_count = 1; bit_count <= 64; ++bit_count) {
    std::mt19937_64 random(bit_count);
    for (const size_t size : {0, 1, 127, 128, 3000}) {
      std::vector<Element> elements(size);
      for (size_t index = 0; index < size; ++index) elements[index] = {~(random() >> (64 - bit_count)), index};
      std::vector<Element> expected = elements;
      std::ranges::stable_sort(expected, {}, get_key);
      sort_by_integer_key(std::span(elements), get_key);
      ASSERT_EQ(elements, expected) << "bit_count " << bit_count << ", size " << size;
    }
  }
}

}  // namespace
}  // namespace proofledger
