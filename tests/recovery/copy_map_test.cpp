#include "recovery/copy_map.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

/// Returns the holding of a holder that serves the heights 1 to 2,000.
Holding make_holding(const OffloadClaim& offload) {
  return {HeightSet(HeightInterval(1, 2001)), offload};
}

ptrdiff_t count_copies(const std::vector<Holding>& holdings, Height height) {
  return std::ranges::count_if(list_independent_copies(holdings),
                               [&](const HeightSet& heights) { return boost::icl::contains(heights, height); });
}

TEST(CopyMapTest, StoresCountOnceForAllHolders) {
  for (const ptrdiff_t store_count : {0, 1, 2, 3}) {
    std::vector holdings(5, make_holding({1024, static_cast<uint64_t>(store_count)}));
    EXPECT_EQ(count_copies(holdings, 1024), store_count);
    EXPECT_EQ(count_copies(holdings, 1025), 5);
    holdings.push_back(make_holding({}));
    EXPECT_EQ(count_copies(holdings, 1024), store_count + 1);
  }
}

TEST(CopyMapTest, OneHolderAddsAtMostOneCopy) {
  EXPECT_EQ(count_copies({make_holding({1024, 8}), make_holding({1024, 0}), make_holding({1024, 0})}, 1), 1);
}

}  // namespace
}  // namespace proofledger
