#include "net/memory_quota.hpp"

#include <gtest/gtest.h>

#include <list>

namespace proofledger {
namespace {

TEST(MemoryQuotaTest, EachGreedyOwnerLeavesRoomForTheNext) {
  const auto quota = std::make_shared<MemoryQuota>(1600);
  std::list<MemoryReservation> reservations;
  const auto reserve_all = [&](const std::string& owner) {
    size_t size = 0;
    while (reservations.emplace_back(quota, owner).reserve(100)) size += 100;
    return size;
  };
  EXPECT_EQ(reserve_all("first"), 800);
  EXPECT_EQ(reserve_all("second"), 400);
  EXPECT_EQ(reserve_all("third"), 200);
  reservations.clear();
  EXPECT_FALSE(MemoryReservation(quota, "first").reserve(1601));
  EXPECT_TRUE(MemoryReservation(quota, "first").reserve(1600));
}

}  // namespace
}  // namespace proofledger
