#include "objects/object_fixture.hpp"
#include "objects/store_scrubber.hpp"

namespace proofledger {
namespace {

/// Store 0 has one closed segment, and 20 short runs.
class ScrubbingTest : public ObjectTest {
 protected:
  ScrubbingTest() {
    holder.append_blocks(1030);
    EXPECT_TRUE(holder.ship_all_blocks(shipper));
    for (size_t count = 0; count < 20; ++count) {
      holder.append_blocks(2);
      EXPECT_TRUE(holder.ship_all_blocks(shipper));
    }
  }

  Result<StoreScrubber::Report> run_step(uint64_t generation = 0) {
    return scrubber.run_step(holder.get_height(), generation, {});
  }

  Result<StoreScrubber::Report> run_pass() {
    auto report = run_step();
    while (report && report->pass_count == pass_count) report = run_step();
    if (report) pass_count = report->pass_count;
    return report;
  }

  BlockShipper& shipper = holder.create_shipper(get_store());
  StoreScrubber scrubber{holder.get_local_chain(), stores[0], shipper, 0};
  uint64_t pass_count = 0;
};

TEST_F(ScrubbingTest, OnePassRepairsEveryKindOfObject) {
  for (const bool deletes_objects : {true, false}) {
    // The shipper itself would notice the loss of its newest run.
    const std::string last_run_key = keys.get_run_key(holder.get_name(holder.get_height()));
    std::erase_if(get_store().objects,
                  [&](const auto& entry) { return deletes_objects && entry.first != last_run_key; });
    for (auto& [key, content] : get_store().objects) content[1] ^= deletes_objects ? 0 : 1;
    ASSERT_FALSE(download());
    EXPECT_EQ(run_pass().value().unrepaired_height, 0);
    ASSERT_TRUE(holder.ship_all_blocks(shipper));
    EXPECT_EQ(download().value().backup.inventory.final_height, holder.get_height());
  }
}

TEST_F(ScrubbingTest, PassEndsWhileTheChainGrowsFaster) {
  get_store().objects.erase(keys.get_block_key(holder.get_key(1)));
  for (size_t step_count = 0; run_step().value().pass_count == 0; ++step_count) {
    ASSERT_LT(step_count, 100);
    holder.append_blocks(40);
    ASSERT_TRUE(holder.ship_all_blocks(shipper));
  }
  EXPECT_EQ(get_error_code(download()), "ok");
}

TEST_F(ScrubbingTest, RecentRunIsRepairedBeforeThePassEnds) {
  for (size_t count = 0; count < 5; ++count) ASSERT_TRUE(run_step());
  get_store().objects.erase(keys.get_run_key(holder.get_name(1040)));
  for (size_t count = 0; count < 12; ++count) ASSERT_EQ(run_step().value().pass_count, 0);
  EXPECT_EQ(get_error_code(download()), "ok");
}

TEST_F(ScrubbingTest, UnreadableObjectFailsEveryStep) {
  get_store().unreadable_text = keys.get_block_key(holder.get_key(500));
  EXPECT_EQ(get_error_code(run_pass()), "object_store_failed");
  EXPECT_EQ(get_error_code(run_step()), "object_store_failed");
  get_store().unreadable_text.clear();
  EXPECT_EQ(get_error_code(run_pass()), "ok");
}

TEST_F(ScrubbingTest, BlockWithoutACopyIsReportedUntilAnotherStoreHasIt) {
  ship_chain(holder, 1);
  holder.block_store->remove_segment(1);
  get_block_object(0, 500).clear();
  get_store(1).is_down = true;
  EXPECT_EQ(run_pass().value().unrepaired_height, 500);
  get_store(1).is_down = false;
  EXPECT_EQ(run_step().value().unrepaired_height, 0);
  EXPECT_EQ(get_block_object(0, 500), get_block_object(1, 500));
}

TEST_F(ScrubbingTest, ReportsExactlyTheHeadsThatFailADownload) {
  TestHolder peer(stores);
  peer.append_blocks(2000);
  ship_chain(peer);
  EXPECT_THAT(run_pass().value().conflicting_head_keys, testing::IsEmpty());

  TestHolder rehearsal(stores);
  rehearsal.append_blocks(1000);
  rehearsal.append_blocks(5, 1);
  BlockShipper& rehearsal_shipper = rehearsal.create_shipper(get_store());
  ASSERT_TRUE(rehearsal.ship_all_blocks(rehearsal_shipper, 7));
  const std::string& key = rehearsal_shipper.get_head_key();
  EXPECT_THAT(run_pass().value().conflicting_head_keys, testing::ElementsAre(key));
  EXPECT_EQ(get_error_code(download()), "history_forked");
  get_store().objects.at(key).clear();
  EXPECT_THAT(run_step().value().conflicting_head_keys, testing::ElementsAre(key));
  get_store().objects.erase(key);
  EXPECT_THAT(run_step().value().conflicting_head_keys, testing::IsEmpty());
  EXPECT_EQ(get_error_code(download()), "ok");
}

TEST_F(ScrubbingTest, HeadOfADeclaredLossIsNoConflict) {
  TestHolder lost_holder(stores);
  lost_holder.append_blocks(holder.get_height());
  lost_holder.append_blocks(100, 1);
  ship_chain(lost_holder);
  holder.pause_ms = 1000;
  holder.append_blocks(1);
  EXPECT_EQ(run_step(0).value().conflicting_head_keys.size(), 1);
  EXPECT_THAT(run_step(7).value().conflicting_head_keys, testing::IsEmpty());
}

}  // namespace
}  // namespace proofledger
