#include "recovery/copy_map.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

/// Returns what the other holders derive from the status of a holder that serves the heights 1 to 2,000.
Holding make_holding(const OffloadClaim& offload) {
  HolderStatus status;
  status.history.stored_ranges = {{1, 2001}};
  add_offload_claim(status.history.stored_ranges, offload);
  EXPECT_EQ(get_held_heights(status), HeightSet(HeightInterval(1, 2001)));
  return {get_held_heights(status), get_offload_claim(status)};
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
