#include "objects/object_fixture.hpp"
#include "objects/store_scrubber.hpp"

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
    // The last write is that of the head, without which the run is found too.
    EXPECT_EQ(download().value().backup.inventory.final_height, holder.get_height() - (write_count == 5 ? 0 : 4));
    ASSERT_TRUE(holder.ship_all_blocks(shipper));
    EXPECT_EQ(download().value().backup.inventory.final_height, holder.get_height());
  }
}

TEST_F(ShippingTest, NewProcessResumesAtTheLastShippedSegment) {
  holder.append_blocks(2100);
  ship_chain(holder);
  holder.append_blocks(3000);
  BlockShipper& shipper = holder.create_shipper(get_store());
  EXPECT_EQ(shipper.ship_next_blocks(holder.get_height(), {}).value(), 2048 + object_step_block_count);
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

TEST_F(ShippingTest, UnreachableStoreIsProbedAtHeightZero) {
  get_store().has_failed_request = true;
  ASSERT_EQ(holder.create_shipper(get_store()).ship_next_blocks(0, {}).value(), 0);
  EXPECT_TRUE(get_store().is_reachable());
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

TEST_F(ShippingTest, BlocksAfterALostOneAreShipped) {
  holder.append_blocks(10);
  BlockShipper& shipper = holder.create_shipper(get_store());
  ASSERT_TRUE(holder.ship_all_blocks(shipper));
  const auto lost_blocks = make_test_branch(holder.get_key(10), 1);
  auto headers = make_test_headers(holder.header_store->get_last_header(), 1);
  headers[0].ordering_id = lost_blocks[0]->block->get_key().ordering_id;
  holder.header_store->append(chain.make_finality_proof(headers));
  holder.append_blocks(10);
  // Another holder may have it.
  for (const HeightRange range : {HeightRange{1, 11}, HeightRange{12, 20}})
    EXPECT_EQ(get_error_code(shipper.ship_next_blocks(21, {}, {&range, 1})), "shipping_blocked");
  EXPECT_EQ(download().value().last_header.height, 10);
  EXPECT_EQ(shipper.ship_next_blocks(21, {}, std::array{HeightRange{11, 12}}).value(), 21);
  EXPECT_TRUE(get_store().objects.contains(keys.get_block_key(holder.get_key(21))));

  // A later process finds the gap long before its pass does.
  holder.append_blocks(2000);
  BlockShipper& later_shipper = holder.create_shipper(get_store());
  while (later_shipper.ship_next_blocks(2021, {}, std::array{HeightRange{11, 12}}).value() < 2021) continue;
  StoreScrubber scrubber(holder.get_local_chain(), stores[0], later_shipper, 0);
  EXPECT_EQ(scrubber.run_step(2021, 0, {}).value().unrepaired_height, 11);
  holder.block_store->append_blocks(lost_blocks);
  EXPECT_EQ(scrubber.run_step(2021, 0, {}).value().unrepaired_height, 0);
  EXPECT_TRUE(download().value().backup.inventory.is_complete());
}

TEST_F(ShippingTest, LostHeadHidesNoShippedBlock) {
  holder.append_blocks(10);
  ship_chain(holder);
  for (const size_t block_count : {1, 1013, 2100}) {
    holder.append_blocks(block_count);
    BlockShipper& shipper = holder.create_shipper(get_store());
    ASSERT_TRUE(holder.ship_all_blocks(shipper));
    get_store().objects.erase(shipper.get_head_key());
    EXPECT_EQ(download().value().last_header, holder.header_store->get_last_header());
  }
  get_store().objects.at(keys.get_run_key(holder.get_name(holder.get_height()))).clear();
  EXPECT_THAT(download().error().message, testing::HasSubstr("the head " + format_header_name(holder.get_name(10))));
}

TEST_F(ShippingTest, AdviceForADamagedHeadOmitsNoShippedBlock) {
  holder.append_blocks(10);
  ship_chain(holder);
  holder.append_blocks(5);
  BlockShipper& shipper = holder.create_shipper(get_store());
  ASSERT_TRUE(holder.ship_all_blocks(shipper));
  get_store().objects.at(shipper.get_head_key()).clear();
  EXPECT_THAT(download().error().message, testing::EndsWith("--head " + format_header_name(holder.get_name(15))));
}

TEST_F(ShippingTest, GenerationWithoutAHeadNeedsAChoice) {
  holder.append_blocks(10);
  ship_chain(holder);
  holder.start_generation({.number = 7, .lock_height = 10}, 100);
  BlockShipper& shipper = holder.create_shipper(get_store());
  ASSERT_TRUE(holder.ship_all_blocks(shipper, 7));
  get_store().objects.erase(shipper.get_head_key());
  EXPECT_EQ(get_error_code(download()), "history_forked");
  for (const Height height : {10, 111})
    EXPECT_EQ(download({.head = holder.get_name(height)}).value().last_header.height, height);
}

TEST_F(ShippingTest, StartWithoutAHeadNeedsAChoiceAfterAFailureAtAnyWrite) {
  holder.append_blocks(10);
  holder.start_generation({.number = 7, .lock_height = 10});
  const std::array generations{Generation{7}};
  // The shipper has a head of generation 7 below the start, or none.
  for (const bool has_own_head : {true, false}) {
    // The writes are the block, the split marker, the run, the head and the published marker.
    for (uint64_t write_count = 0; write_count < 5; ++write_count) {
      get_store().objects.clear();
      ASSERT_TRUE(holder.create_shipper(get_store()).ship_next_blocks(10, {}));
      BlockShipper& shipper = holder.create_shipper(get_store());
      ASSERT_TRUE(!has_own_head || shipper.ship_next_blocks(10, generations));
      get_store().remaining_write_count = write_count;
      EXPECT_FALSE(shipper.ship_next_blocks(11, generations));
      // A store with the start and no head equals one that has lost that head, with its marker or its run.
      if (write_count == 0 || write_count == 4) {
        EXPECT_EQ(download().value().last_header.height, write_count == 0 ? 10 : 11);
      } else {
        const Result<DownloadReport> refusal = download();
        ASSERT_EQ(get_error_code(refusal), "history_forked");
        EXPECT_THAT(refusal.error().message, testing::HasSubstr(format_header_name(holder.get_name(10))));
        EXPECT_EQ(download({.head = holder.get_name(10)}).value().last_header.height, 10);
      }
      ASSERT_EQ(shipper.ship_next_blocks(11, generations).value(), 11);
      get_store().objects.erase(shipper.get_head_key());
      EXPECT_EQ(get_error_code(download()), "history_forked");
    }
  }
}

TEST_F(ShippingTest, DownloadKeepsTheBlocksAfterTheLastCertificate) {
  holder.append_blocks(10);
  holder.append_blocks(100);
  ASSERT_EQ(holder.create_shipper(get_store()).ship_next_blocks(110, {}).value(), object_step_block_count);
  const DownloadReport report = download().value();
  EXPECT_EQ(report.backup.inventory.final_height, 10);
  const auto blocks =
      BlockStore::open(holder.file_system, output_directory / "data/blocks", chain.get_context().chain_id);
  EXPECT_EQ(blocks.value()->list_blocks(1).size(), object_step_block_count);
}

class KeptBlocksTest : public ObjectTest {
 protected:
  /// The lock is at height 10, the start at 111, and the first certificate that covers the start at 140.
  KeptBlocksTest() {
    holder.append_blocks(10);
    holder.append_blocks(50);
    holder.append_blocks(50);
    holder.start_generation(generation, 29);
    holder.append_blocks(100);
  }

  const Generation generation{.number = 7, .lock_height = 10, .retired_account_count = 1};
};

TEST_F(KeptBlocksTest, NoHeadIsBetweenTheLockAndTheStart) {
  BlockShipper& shipper = holder.create_shipper(get_store());
  ASSERT_EQ(shipper.ship_next_blocks(10, {}).value(), 10);
  for (uint64_t write_count = 0; write_count < 1000; write_count += 10) {
    get_store().remaining_write_count = 10;
    std::ignore = shipper.ship_next_blocks(holder.get_height(), {&generation, 1});
    const Height height = select_branch(stores, chain.get_context(), {}).value().run_names.back().height;
    ASSERT_TRUE(height == 10 || height >= 140) << height;
  }
  EXPECT_EQ(download().value().last_header.height, holder.get_height());
}

TEST_F(KeptBlocksTest, DownloadRefusesAFinalHeightBetweenTheLockAndTheStart) {
  ship_chain(holder);
  for (const Height height : {60, 110, 111, 139})
    EXPECT_EQ(get_error_code(download({.height = height})), "height_splits_recovery") << height;
  // At height 59 the kept blocks have no certificate, so the next recovery retires their wallets again.
  for (const Height height : {10, 59, 140}) EXPECT_EQ(get_error_code(download({.height = height})), "ok") << height;
}

class BranchTest : public ObjectTest {
 protected:
  /// Store 0 has the lost chain of `holder`, which `restored_holder` leaves after height 1,000.
  BranchTest() {
    for (TestHolder* source : {&holder, &restored_holder}) source->append_blocks(1000);
    holder.append_blocks(100, 1);
    restored_holder.pause_ms = 1000;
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

TEST_F(BranchTest, LostHeadOfALongerBranchDoesNotSelectTheLostChain) {
  restored_holder.append_blocks(100);
  BlockShipper& shipper = restored_holder.create_shipper(get_store());
  ASSERT_TRUE(restored_holder.ship_all_blocks(shipper, 7));
  get_store().objects.erase(shipper.get_head_key());
  EXPECT_EQ(get_error_code(download()), "history_forked");
}

TEST_F(BranchTest, HeadOfALaggingStoreHidesNoLaterBlock) {
  ship_chain(restored_holder, 0, 7);
  // Generation 8 has lost no block. Its head is an ancestor of both branches.
  ASSERT_EQ(restored_holder.create_shipper(get_store(1)).ship_next_blocks(1050, std::array{Generation{8}}).value(),
            object_step_block_count);
  const DownloadReport report = download().value();
  EXPECT_EQ(report.last_header, restored_holder.header_store->get_last_header());
  EXPECT_THAT(report.branch.other_heads, testing::ElementsAre(ChainHead{0, holder.get_name(1100)}));
}

TEST_F(BranchTest, BranchesOfOneGenerationNeedAChoice) {
  ship_chain(restored_holder);
  EXPECT_EQ(get_error_code(download()), "history_forked");
  EXPECT_EQ(download({.head = restored_holder.get_name(1050)}).value().last_header.height, 1050);
}

TEST_F(BranchTest, LaterTimestampsDoNotDecideWithinAGeneration) {
  // With a later generation, this branch would supersede the other.
  restored_holder.append_blocks(100);
  ship_chain(restored_holder);
  EXPECT_EQ(get_error_code(download()), "history_forked");
}

TEST_F(BranchTest, LaterGenerationDoesNotHideAChainThatContinued) {
  ship_chain(restored_holder, 0, 7);
  holder.pause_ms = 2000;
  holder.append_blocks(1);
  ship_chain(holder);
  EXPECT_EQ(get_error_code(download()), "history_forked");
  // A second generation of the rehearsal is later than the live head, but its branch is not.
  restored_holder.pause_ms = 5000;
  restored_holder.append_blocks(1);
  ship_chain(restored_holder, 0, 8);
  EXPECT_EQ(get_error_code(download()), "history_forked");
  EXPECT_EQ(download({.head = holder.get_name(1101)}).value().last_header.height, 1101);
}

TEST_F(BranchTest, SuggestedHeadIsNoShortPrefix) {
  ASSERT_TRUE(holder.create_shipper(get_store(1)).ship_next_blocks(1100, std::array{Generation{8}}));
  get_store(2).is_down = true;
  EXPECT_THAT(download().error().message, testing::EndsWith(format_header_name(holder.get_name(1100))));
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
