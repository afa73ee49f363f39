#include "sessions/fair_queue.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

TEST(FairQueueTest, FewItemsWaitForMoreOrForARunningBatch) {
  const NodeId client{NodeRole::client, 0};
  std::vector<size_t> batch_sizes;
  FairQueue<int> queue(
      {.capacity = 1000, .running_batch_count_max = 4, .queued_item_count_min = 10, .batch_size_max = 100},
      [](NodeId id) { return id; },
      [&](NodeId, const std::vector<int>& items) { batch_sizes.push_back(items.size()); });
  const auto push_items = [&](int count) {
    for (int index = 0; index < count; ++index) queue.push_item(client, index);
    queue.start_batches();
  };
  for (const int count : {3, 6, 6, 2}) push_items(count);
  queue.finish_batch(client, 3);
  EXPECT_EQ(batch_sizes, (std::vector<size_t>{3, 12}));
  queue.finish_batch(client, 12);
  EXPECT_EQ(batch_sizes, (std::vector<size_t>{3, 12, 2}));
}

}  // namespace
}  // namespace proofledger
