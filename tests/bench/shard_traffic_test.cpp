#include "bench/shard_traffic.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace proofledger {
namespace {

const TrafficGenerator traffic(1'000'000, 100, 5);

std::vector<DrawnTransfer> draw_local_transfers(const LoadOptions& options) {
  ShardTraffic shard(traffic, options);
  std::vector<DrawnTransfer> transfers;
  for (uint64_t index = 0; index < shard.get_block_count(); ++index) {
    std::ranges::copy_if(shard.draw_block(), std::back_inserter(transfers), &DrawnTransfer::is_local);
  }
  EXPECT_TRUE(std::ranges::is_sorted(transfers, {}, [](const auto& drawn) { return drawn.tag.scheduled_time; }));
  return transfers;
}

TEST(ShardTraffic, AssignsEachTransferAndOrdinarySenderToOneShard) {
  constexpr uint32_t shard_count = 4;
  std::set<Duration> times;
  std::map<AccountId, uint32_t> owners;
  for (uint32_t index = 0; index < shard_count; ++index) {
    int hot_count = 0;
    for (const auto& drawn :
         draw_local_transfers({.rate = 100'000, .second_count = 2, .shard = {index, shard_count}})) {
      ASSERT_TRUE(times.insert(drawn.tag.scheduled_time).second);
      if (drawn.transfer.sender == traffic.get_hot_wallet()) {
        ++hot_count;
      } else {
        ASSERT_EQ(owners.try_emplace(drawn.transfer.sender, index).first->second, index);
      }
    }
    EXPECT_NEAR(hot_count, 25'000, 10);
  }
  EXPECT_EQ(times.size(), 200'000);
}

TEST(ShardTraffic, HoldsTheHotWalletsTransfersUntilEachBurst) {
  const auto transfers = draw_local_transfers({.rate = 1000, .second_count = 2, .burst_interval_ms = 700});
  EXPECT_EQ(transfers.size(), 2000);
  std::set<Duration> times;
  for (const DrawnTransfer& drawn : transfers) {
    if (drawn.transfer.sender == traffic.get_hot_wallet()) times.insert(drawn.tag.scheduled_time);
  }
  EXPECT_EQ(times, (std::set<Duration>{700ms, 1400ms, 2s - 1us}));
}

TEST(ShardTraffic, BulkWalletSendsExactlyTheSurge) {
  std::vector<int> bulk_counts(4);
  const Surge surge{.rate = 777, .start_second = 1, .second_count = 2, .is_bulk = true};
  for (const DrawnTransfer& drawn : draw_local_transfers({.rate = 100, .second_count = 4, .surge = surge})) {
    const bool is_bulk = drawn.transfer.sender == traffic.get_bulk_wallet();
    bulk_counts.at(drawn.tag.scheduled_time / 1s) += is_bulk ? 1 : 0;
    ASSERT_EQ(drawn.tag.is_sender_heavy, is_bulk || drawn.transfer.sender == traffic.get_hot_wallet());
  }
  EXPECT_EQ(bulk_counts, (std::vector{0, 777, 777, 0}));
}

}  // namespace
}  // namespace proofledger
