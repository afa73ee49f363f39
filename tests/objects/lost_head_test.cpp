// Stores that have lost their newest head, and further objects.

#include "objects/object_fixture.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

class LostHeadTest : public ObjectTest {
 protected:
  /// Unlike TestHolder::append_blocks(), it gives each block the timestamp of its header.
  static void append_timed_blocks(TestHolder& source, size_t count) {
    const BlockHeader parent = source.header_store->get_last_header();
    std::vector<OrderedBlockPtr> blocks;
    for (BlockKey key{parent.height, parent.ordering_id}; blocks.size() < count; key = blocks.back()->block->get_key())
      blocks.push_back(create_block(key, parent.timestamp_ms + source.pause_ms + blocks.size() + 1, {}));
    source.append_certified_blocks(blocks);
  }

  /// Returns the keys of the new objects, apart from the head, which it deletes.
  std::vector<std::string> ship_without_head(TestHolder& source, uint64_t generation = 0) {
    const auto earlier_objects = get_store().objects;
    BlockShipper& shipper = source.create_shipper(get_store());
    EXPECT_TRUE(source.ship_all_blocks(shipper, generation));
    get_store().objects.erase(shipper.get_head_key());
    std::vector<std::string> new_keys;
    for (const auto& [key, content] : get_store().objects) {
      if (!earlier_objects.contains(key)) new_keys.push_back(key);
    }
    return new_keys;
  }

  void erase_objects(const std::vector<std::string>& object_keys, std::string_view directory_name) {
    for (const std::string& key : object_keys) {
      if (key.find(directory_name) != std::string::npos) get_store().objects.erase(key);
    }
  }

  void erase_block(Height height) { get_store().objects.erase(keys.get_block_key(holder.get_key(height))); }

  BlockKey read_last_downloaded_key() {
    const auto blocks =
        BlockStore::open(holder.file_system, output_directory / "data/blocks", chain.get_context().chain_id);
    return blocks.value()->list_blocks(1).back();
  }

  /// Leaves `holder` and `restored_holder` with different blocks above height 1,000, of which the latter's are newer.
  void fork_chain(size_t lost_block_count, size_t restored_block_count) {
    for (TestHolder* source : {&holder, &restored_holder}) append_timed_blocks(*source, 1000);
    append_timed_blocks(holder, lost_block_count);
    restored_holder.pause_ms = 100'000;
    append_timed_blocks(restored_holder, restored_block_count);
  }

  TestHolder restored_holder{stores};
};

TEST_F(LostHeadTest, BlocksWithoutTheirRunsAreKept) {
  append_timed_blocks(holder, 1000);
  ship_chain(holder);
  append_timed_blocks(holder, 100);
  erase_objects(ship_without_head(holder), "/headers/");
  const DownloadReport report = download().value();
  EXPECT_EQ(report.backup.inventory.final_height, 1000);
  EXPECT_EQ(report.last_block_height, 1100);
  EXPECT_EQ(report.last_block_timestamp_ms, holder.header_store->get_last_header().timestamp_ms);
  EXPECT_EQ(read_last_downloaded_key(), holder.get_key(1100));
  ASSERT_TRUE(download({.height = 1050}));
  EXPECT_EQ(read_last_downloaded_key(), holder.get_key(1050));
}

TEST_F(LostHeadTest, BlocksOfAnUnpublishedRunAreKept) {
  append_timed_blocks(holder, 10);
  ship_chain(holder, 0, 7);
  append_timed_blocks(holder, 5);
  erase_objects(ship_without_head(holder, 7), "/published/");
  ASSERT_TRUE(download());
  EXPECT_EQ(read_last_downloaded_key(), holder.get_key(15));
}

TEST_F(LostHeadTest, BlocksOfAnUnpublishedRunAreKeptIfTheirUploadFollowsTheirListing) {
  append_timed_blocks(holder, 10);
  ship_chain(holder, 0, 7);
  append_timed_blocks(holder, 5);
  const auto new_keys = ship_without_head(holder, 7);
  erase_objects(new_keys, "/published/");
  for (const Height height : {15U, 12U, 11U, 13U, 14U}) {
    get_store().unlisted_keys.insert(keys.get_block_key(holder.get_key(height)));
    const Result<DownloadReport> report = download();
    ASSERT_EQ(get_error_code(report), "ok") << height;
    EXPECT_EQ(report->last_block_height, 15);
  }
  erase_objects(new_keys, "/blocks/");
  EXPECT_EQ(get_error_code(download()), "object_damaged");
}

TEST_F(LostHeadTest, StartWithoutItsMarkerOrRunNeedsAChoice) {
  append_timed_blocks(holder, 10);
  ship_chain(holder);
  holder.start_generation({.number = 7, .lock_height = 10}, 5);
  const auto new_keys = ship_without_head(holder, 7);
  for (const std::string_view directory_name : {"/published/", "/headers/"}) {
    erase_objects(new_keys, directory_name);
    EXPECT_EQ(get_error_code(download()), "history_forked") << directory_name;
  }
}

TEST_F(LostHeadTest, MissingBlockIsAnUnfinishedUploadOnlyWithinOneStep) {
  append_timed_blocks(holder, 10);
  ship_chain(holder);
  append_timed_blocks(holder, object_step_block_count + 1);
  erase_objects(ship_without_head(holder), "/headers/");
  erase_block(15);
  EXPECT_EQ(get_error_code(download()), "history_forked");
  EXPECT_EQ(download({.height = 14}).value().last_block_height, 14);
  erase_block(holder.get_height());
  std::string warning;
  EXPECT_EQ(download({.on_warning = [&](std::string_view text) { warning = text; }}).value().last_block_height, 14);
  EXPECT_THAT(warning, testing::HasSubstr("omitting 59 blocks"));
}

TEST_F(LostHeadTest, DownloadWithoutShippedBlocksIsNotComplete) {
  append_timed_blocks(holder, 10);
  ship_chain(holder);
  append_timed_blocks(holder, 5);
  erase_objects(ship_without_head(holder), "/headers/");
  ASSERT_EQ(download().value().last_block_height, 15);
  erase_block(12);
  const Result<DownloadReport> report = download();
  const bool is_complete = report && report->backup.inventory.is_complete();
  expect_known_failure("a store without its newest head, run and one block equals one with an interrupted upload",
                       [&] { EXPECT_FALSE(is_complete); });
}

TEST_F(LostHeadTest, EmptySegmentHidesNoLaterObject) {
  append_timed_blocks(holder, 1024);
  ship_chain(holder);
  append_timed_blocks(holder, 1030);
  erase_objects(ship_without_head(holder), "/00000000000000001025/");
  EXPECT_EQ(get_error_code(download()), "object_damaged");
}

TEST_F(LostHeadTest, LowerBranchNeedsAChoice) {
  fork_chain(1100, 10);
  ship_chain(holder);
  const auto new_keys = ship_without_head(restored_holder, 7);
  ASSERT_EQ(get_error_code(download()), "history_forked");
  EXPECT_THAT(download().error().message, testing::HasSubstr(format_header_name(restored_holder.get_name(1010))));
  EXPECT_EQ(download({.head = restored_holder.get_name(1010)}).value().last_block_height, 1010);
  erase_objects(new_keys, "/headers/");
  EXPECT_EQ(get_error_code(download()), "history_forked");
  EXPECT_EQ(get_error_code(download({.height = 1001})), "history_forked");
  EXPECT_EQ(download({.height = 1000}).value().last_block_height, 1000);
}

TEST_F(LostHeadTest, OlderBranchNeedsNoChoiceWhateverItLacks) {
  fork_chain(100, 50);
  ship_chain(restored_holder, 0, 7);
  ASSERT_TRUE(restored_holder.create_shipper(get_store(1)).ship_next_blocks(1050, {}));
  auto new_keys = ship_without_head(holder);
  // The runs go first, and then the blocks from the highest down.
  std::ranges::reverse(new_keys);
  for (size_t index = 0; index < new_keys.size(); ++index) {
    if (index % 25 < 3) {
      EXPECT_EQ(download().value().last_block_height, 1050);
    }
    get_store().objects.erase(new_keys[index]);
  }
}

}  // namespace
}  // namespace proofledger
