#include <gmock/gmock.h>

#include "backup/backup.hpp"
#include "files/text_file.hpp"
#include "history/block_store.hpp"
#include "net/host.hpp"
#include "objects/offloaded_height_file.hpp"
#include "storage/header_store.hpp"
#include "storage/record_log.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_batches.hpp"

namespace proofledger {
namespace {

/// The source has two blocks of height 1, in consecutive pages, and the header of one of them.
class BackupInventoryTest : public testing::Test {
 protected:
  BackupInventoryTest() {
    const ChainContext& context = chain.get_context();
    const auto block_store = BlockStore::open(file_system, source_directory / "blocks", context.chain_id).value();
    BlockHeader header = make_test_headers(context.genesis_header, 1).front();
    for (const uint64_t branch : {0, 1}) {
      const auto blocks = make_test_branch({0, context.genesis_header.ordering_id}, 1, branch);
      block_store->append_blocks(blocks);
      header.ordering_id = blocks.front()->block->get_key().ordering_id;
    }
    HeaderStore::open(file_system, source_directory / "headers", context)
        .value()
        ->append(chain.make_finality_proof({header}));
  }

  BackupInventory create_backup_with_corrupt_record(uint64_t offset) {
    const auto block_file = file_system.open_file(source_directory / block_path, OpenMode::read_write_create);
    std::array<uint8_t, RecordLog::frame_size> frame{};
    EXPECT_EQ(block_file->read_at(offset, frame), frame.size());
    EXPECT_NE(frame.front(), 0) << "no record starts at offset " << offset;
    frame[20] ^= 1;
    block_file->write_at(offset, frame);
    return create_backup({.data_directory = source_directory, .output_directory = directory.get_path() / "backup"})
        .value()
        .inventory;
  }

  const TestChain chain;
  FileSystem& file_system = get_native_file_system();
  const TemporaryDirectory directory;
  const std::filesystem::path source_directory = directory.get_path() / "source";
  const std::string block_path = "blocks/00000000000000000001/00000000000000000001.blocks";
};

TEST_F(BackupInventoryTest, CorruptAbandonedBlockLeavesTheBackupComplete) {
  EXPECT_TRUE(create_backup_with_corrupt_record(RecordLog::first_record_offset).is_complete());
}

TEST_F(BackupInventoryTest, CorruptFinalBlockIsReported) {
  const BackupInventory inventory = create_backup_with_corrupt_record(RecordLog::page_size);
  EXPECT_EQ(inventory.missing_block_count, 1);
  EXPECT_THAT(inventory.corrupt_paths, testing::ElementsAre("data/" + block_path));
}

TEST_F(BackupInventoryTest, OffloadedHeightHidesNoMissingBlock) {
  write_offloaded_height(file_system, source_directory, chain.get_context().chain_id, 1024);
  EXPECT_EQ(create_backup_with_corrupt_record(RecordLog::page_size).missing_block_count, 1);
}

TEST_F(BackupInventoryTest, RestoreHasTheLatestTokenRegistry) {
  replace_text_file(source_directory / "latest-tokens.json", "{}", Durability::synced);
  const std::filesystem::path backup_directory = directory.get_path() / "backup";
  ASSERT_TRUE(create_backup({.data_directory = source_directory, .output_directory = backup_directory}));
  ASSERT_TRUE(restore_backup(backup_directory, directory.get_path() / "restored"));
  EXPECT_EQ(read_text_file(directory.get_path() / "restored/latest-tokens.json").value_or(""), "{}");
}

TEST_F(BackupInventoryTest, HeadersWithoutARoleAreIncomplete) {
  std::filesystem::remove_all(source_directory / "blocks");
  const BackupInventory inventory =
      create_backup({.data_directory = source_directory, .output_directory = directory.get_path() / "backup"})
          .value()
          .inventory;
  EXPECT_EQ(inventory.final_height, 1);
  EXPECT_FALSE(inventory.is_complete());
}

}  // namespace
}  // namespace proofledger
