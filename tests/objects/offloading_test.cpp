#include "objects/object_fixture.hpp"
#include "objects/object_reads.hpp"

namespace proofledger {
namespace {

constexpr Height full_block_height = 700;

class OffloadingTest : public ObjectTest {
 protected:
  OffloadingTest() {
    holder.append_blocks(full_block_height, 0, 200);
    holder.append_blocks(400);
    for (const auto& store : stores) {
      BlockShipper& shipper = holder.create_shipper(*store);
      EXPECT_TRUE(holder.ship_all_blocks(shipper));
      shipped_stores.push_back({store, &shipper, holder.get_height()});
    }
  }

  std::string offload_blocks(Height height_max = 1100) {
    Result<bool> has_progressed = true;
    while (has_progressed.value_or(false)) has_progressed = offloader.offload_next_blocks(shipped_stores, height_max);
    return get_error_code(has_progressed);
  }

  bool has_local_block(Height height = full_block_height) const {
    return block_store.has_block(holder.get_key(height));
  }
  std::string fetch_block(size_t copy_count) const {
    return get_error_code(block_store.fetch_block(holder.get_key(full_block_height), copy_count));
  }

  OffloadingBlockStore& block_store = *holder.block_store;
  BlockOffloader offloader{block_store};
  std::vector<ShippedStore> shipped_stores;
};

TEST_F(OffloadingTest, DeletesWholeSegmentsUpToTheLimit) {
  EXPECT_EQ(offload_blocks(1023), "ok");
  EXPECT_TRUE(has_local_block(1));
  EXPECT_EQ(offload_blocks(), "ok");
  EXPECT_EQ(block_store.get_offloaded_height(), 1024);
  EXPECT_FALSE(has_local_block(1024));
  EXPECT_TRUE(has_local_block(1025));
  EXPECT_EQ(offloader.get_overdue_count(), 0);
}

TEST_F(OffloadingTest, StoresOfOneFailureDomainAreOneCopy) {
  get_store(2).failure_domain = 0;
  EXPECT_EQ(offload_blocks(), "ok");
  EXPECT_EQ(block_store.get_offloaded_height(), 0);
  EXPECT_EQ(offloader.get_overdue_count(), 1024);
}

TEST_F(OffloadingTest, AcknowledgedWriteIsNoCopy) {
  get_block_object(2, full_block_height)[45] ^= 1;
  get_store(2).discards_writes = true;
  EXPECT_EQ(offload_blocks(), "object_damaged");
  EXPECT_TRUE(has_local_block());
}

TEST_F(OffloadingTest, DamagedObjectsAreReplacedBeforeTheDeletion) {
  const auto intact_objects = get_store(1).objects;
  get_block_object(1, full_block_height).pop_back();
  get_store(1).objects.erase(keys.get_block_key(holder.get_key(1)));
  get_store(1).objects.at(keys.get_run_key(holder.get_name(1024)))[9] ^= 1;
  EXPECT_EQ(offload_blocks(), "ok");
  EXPECT_FALSE(has_local_block());
  EXPECT_TRUE(get_store(1).objects == intact_objects);
}

TEST_F(OffloadingTest, FailureRestartsTheVerification) {
  ASSERT_TRUE(offloader.offload_next_blocks(shipped_stores, 1100).value());
  get_store(0).is_down = true;
  EXPECT_EQ(offload_blocks(), "object_store_failed");
  EXPECT_TRUE(has_local_block());
  get_store(0).is_down = false;
  get_block_object(0, 1).clear();
  EXPECT_EQ(offload_blocks(), "ok");
  EXPECT_EQ(get_block_object(0, 1), get_block_object(1, 1));
}

TEST_F(OffloadingTest, FetchCountsIntactCopiesAndReportsTheOthers) {
  ASSERT_EQ(offload_blocks(), "ok");
  EXPECT_EQ(fetch_block(3), "ok");
  get_block_object(0, full_block_height)[500] ^= 1;
  EXPECT_EQ(fetch_block(3), "not_found");
  EXPECT_EQ(fetch_block(1), "ok");
  EXPECT_EQ(block_store.take_damaged_height(), full_block_height);
  EXPECT_TRUE(shipped_stores[0].shipper->verify_height(full_block_height));
  EXPECT_EQ(fetch_block(3), "ok");
}

TEST_F(OffloadingTest, OffloadedHeightFallsOnlyOnceTheSegmentIsBack) {
  ASSERT_EQ(offload_blocks(), "ok");
  for (const size_t index : {0, 1}) get_store(index).is_down = true;
  const Bytes content = std::exchange(get_block_object(2, full_block_height), {});
  const auto fetch_back_blocks = [&] {
    Status status;
    while (status && block_store.get_offloaded_height() != 0)
      status = offloader.fetch_back_next_blocks(*holder.header_store);
    return get_error_code(status);
  };
  EXPECT_EQ(fetch_back_blocks(), "not_found");
  get_block_object(2, full_block_height) = content;
  EXPECT_EQ(fetch_back_blocks(), "ok");
  EXPECT_EQ(block_store.list_blocks(1).size(), holder.get_height());
}

TEST_F(OffloadingTest, NewStoreIsFilledFromTheOthers) {
  ASSERT_EQ(offload_blocks(), "ok");
  get_store(0).objects.clear();
  ship_chain(holder, 0);
  for (const size_t index : {1, 2}) get_store(index).objects.clear();
  EXPECT_TRUE(download().value().backup.inventory.is_complete());
}

TEST_F(OffloadingTest, RangeOfAnObjectEqualsThatOfTheLocalBlock) {
  const BlockKey key = holder.get_key(full_block_height);
  for (const BlockPart& part : {BlockPart{key}, {key, 0, 64}, {key, 60, 130}, {key, 199, 200}}) {
    EXPECT_EQ(read_block_object_part(get_store(), keys, part).value(), encode_block_part(block_store, part).value());
  }
}

}  // namespace
}  // namespace proofledger
