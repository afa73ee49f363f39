#include "base/index_allocation.hpp"

#include <gtest/gtest.h>

#include <set>

namespace proofledger {
namespace {

TEST(IndexAllocationTest, WrappedCounterSkipsTheIndexesInUse) {
  const std::set<uint32_t> used_indexes{0, 1, 3};
  uint32_t next_index = UINT32_MAX;
  for (const uint32_t expected : {UINT32_MAX, 2U, 4U, 5U}) {
    EXPECT_EQ(allocate_index(next_index, [&](uint32_t index) { return used_indexes.contains(index); }), expected);
  }
}

}  // namespace
}  // namespace proofledger
