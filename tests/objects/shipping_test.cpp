#include "objects/object_fixture.hpp"

namespace proofledger {
namespace {

class ShippingTest : public ObjectTest {};

TEST_F(ShippingTest, DownloadHasEveryBlockAndHandover) {
  holder.append_blocks(1000, 0, 200);
  holder.end_epoch();
  holder.append_blocks(100);
  holder.end_epoch();
  ship_chain(holder);
  const DownloadReport report = download().value();
  EXPECT_EQ(report.last_header, holder.header_store->get_last_header());
  EXPECT_EQ(report.backup.inventory.final_height, 1102);
  EXPECT_EQ(report.backup.inventory.epoch, 2);
  EXPECT_TRUE(verify_backup(output_directory).value().inventory.is_complete());
}

TEST_F(ShippingTest, FailureAtAnyWriteLeavesADownloadablePrefix) {
  holder.append_blocks(1);
  ship_chain(holder);
  BlockShipper& shipper = holder.create_shipper(get_store());
  for (uint64_t write_count = 0; write_count < 6; ++write_count) {
    holder.append_blocks(4);
    get_store().remaining_write_count = write_count;
    EXPECT_EQ(get_error_code(holder.ship_all_blocks(shipper)), "object_store_failed");
    EXPECT_EQ(download().value().backup.inventory.final_height, holder.get_height() - 4);
    ASSERT_TRUE(holder.ship_all_blocks(shipper));
    EXPECT_EQ(download().value().backup.inventory.final_height, holder.get_height());
  }
}

TEST_F(ShippingTest, NewProcessResumesAtTheLastShippedSegment) {
  holder.append_blocks(2100);
  ship_chain(holder);
  holder.append_blocks(3000);
  BlockShipper& shipper = holder.create_shipper(get_store());
  EXPECT_EQ(shipper.ship_next_blocks(holder.get_height(), 0).value(), 2048 + object_step_block_count);
}

TEST_F(ShippingTest, HoldersShareAStoreWithoutUploadingABlockTwice) {
  TestHolder other(stores);
  BlockShipper& shipper = holder.create_shipper(get_store());
  BlockShipper& other_shipper = other.create_shipper(get_store());
  for (TestHolder* source : {&holder, &other}) source->append_blocks(10, 0, 1000);
  ASSERT_TRUE(holder.ship_all_blocks(shipper));
  for (TestHolder* source : {&holder, &other}) source->append_blocks(5);
  ASSERT_TRUE(other.ship_all_blocks(other_shipper));
  EXPECT_LT(other_shipper.get_uploaded_size(), get_block_object(0, 10).size());
  EXPECT_EQ(download().value().last_header.height, 15);
}

TEST_F(ShippingTest, EmptiedStoreIsFilledAgain) {
  holder.append_blocks(10);
  BlockShipper& shipper = holder.create_shipper(get_store());
  ASSERT_TRUE(holder.ship_all_blocks(shipper));
  get_store().objects.clear();
  ASSERT_TRUE(holder.ship_all_blocks(shipper));
  EXPECT_TRUE(download().value().backup.inventory.is_complete());
}

TEST_F(ShippingTest, PrunedHolderContinuesOnlyWhatAnotherHasShipped) {
  holder.append_blocks(1100);
  holder.header_store->prune_through(1024);
  BlockShipper& shipper = holder.create_shipper(get_store());
  EXPECT_EQ(get_error_code(holder.ship_all_blocks(shipper)), "shipping_blocked");
  EXPECT_THAT(get_store().objects, testing::IsEmpty());
  TestHolder archive(stores);
  archive.append_blocks(1100);
  ship_chain(archive);
  holder.append_blocks(3);
  ASSERT_TRUE(holder.ship_all_blocks(shipper));
  EXPECT_EQ(download().value().last_header.height, 1103);
}

class BranchTest : public ObjectTest {
 protected:
  /// Store 0 has the lost chain of `holder`, which `restored_holder` leaves after height 1,000.
  BranchTest() {
    for (TestHolder* source : {&holder, &restored_holder}) source->append_blocks(1000);
    holder.append_blocks(100, 1);
    restored_holder.append_blocks(50, 2);
    ship_chain(holder);
  }

  TestHolder restored_holder{stores};
};

TEST_F(BranchTest, NewGenerationWinsAndChangesNoObjectOfTheLostChain) {
  const auto lost_objects = get_store().objects;
  ship_chain(restored_holder, 0, 7);
  EXPECT_TRUE(std::ranges::includes(get_store().objects, lost_objects));
  const DownloadReport report = download().value();
  EXPECT_EQ(report.last_header, restored_holder.header_store->get_last_header());
  EXPECT_THAT(report.branch.other_heads, testing::ElementsAre(ChainHead{0, holder.get_name(1100)}));
  EXPECT_EQ(download({.head = holder.get_name(1100)}).value().last_header, holder.header_store->get_last_header());
}

TEST_F(BranchTest, HeadOfALaggingStoreHidesNoLaterBlock) {
  ship_chain(restored_holder, 0, 7);
  // Generation 8 has lost no block. Its head is an ancestor of both branches.
  ASSERT_EQ(restored_holder.create_shipper(get_store(1)).ship_next_blocks(1050, 8).value(), object_step_block_count);
  const DownloadReport report = download().value();
  EXPECT_EQ(report.last_header, restored_holder.header_store->get_last_header());
  EXPECT_THAT(report.branch.other_heads, testing::ElementsAre(ChainHead{0, holder.get_name(1100)}));
}

TEST_F(BranchTest, BranchesOfOneGenerationNeedAChoice) {
  ship_chain(restored_holder);
  EXPECT_EQ(get_error_code(download()), "history_forked");
  EXPECT_EQ(download({.head = restored_holder.get_name(1050)}).value().last_header.height, 1050);
}

TEST_F(BranchTest, UnreadableHeadDoesNotSelectTheLostChain) {
  ship_chain(restored_holder, 1, 7);
  get_store(1).is_down = true;
  EXPECT_EQ(get_error_code(download()), "object_store_failed");
  get_store(1).is_down = false;
  get_store(1).objects.lower_bound(keys.get_head_prefix())->second[0] ^= 1;
  EXPECT_EQ(get_error_code(download()), "object_damaged");
}

}  // namespace
}  // namespace proofledger
