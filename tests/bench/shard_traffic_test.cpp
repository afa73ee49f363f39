#include "bench/shard_traffic.hpp"

#include <gtest/gtest.h>

#include <map>

namespace proofledger {
namespace {

constexpr uint32_t shard_count = 4;
constexpr uint64_t transfer_count = 200'000;

TEST(ShardTraffic, AssignsEachTransferSenderAndHotRunToOneShard) {
  const TrafficGenerator traffic(1'000'000, 100, 5);
  std::vector<int> owner_counts(transfer_count);
  // By sender and, for the hot wallet, by run.
  std::map<std::pair<AccountId, uint64_t>, uint32_t> owners;
  for (uint32_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    uint64_t hot_count = 0;
    uint64_t local_hot_count = 0;
    for (const DrawnTransfer& drawn :
         ShardTraffic(traffic, {shard_index, shard_count}).draw_transfers(transfer_count)) {
      const bool is_hot = drawn.transfer.sender == traffic.get_hot_wallet();
      const uint64_t run = is_hot ? hot_count++ : 0;
      if (!drawn.is_local) continue;
      ++owner_counts.at(drawn.index);
      local_hot_count += is_hot ? 1 : 0;
      ASSERT_EQ(owners.try_emplace({drawn.transfer.sender, run}, shard_index).first->second, shard_index);
    }
    EXPECT_GE(hot_count, transfer_count / 2);
    EXPECT_NEAR(static_cast<double>(local_hot_count) / static_cast<double>(hot_count), 1.0 / shard_count, 0.03);
  }
  EXPECT_EQ(std::ranges::count(owner_counts, 1), transfer_count);
}

}  // namespace
}  // namespace proofledger
