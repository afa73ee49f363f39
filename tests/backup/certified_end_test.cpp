#include "backup/certified_end.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "backup/backup.hpp"
#include "backup/file_copy.hpp"
#include "history/block_store.hpp"
#include "net/host.hpp"
#include "storage/segment_scan.hpp"
#include "storage/stored_finality.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_batches.hpp"

namespace proofledger {
namespace {

/// The source starts with the blocks 1 to 3, of which 1 is final.
class CertifiedEndTest : public testing::Test {
 protected:
  CertifiedEndTest() {
    BlockHeader header = context.genesis_header;
    for (const OrderedBlockPtr& block : blocks) {
      header.parent_hash = hash_header(header);
      ++header.height;
      header.ordering_id = block->block->ordering_id;
      headers.push_back(header);
    }
    attach_finality_copy(*header_store,
                         FinalityCopyFile::open(file_system, source_directory, context.chain_id, 0).value(), 0);
    store_blocks(1, 3);
    finalize_blocks(1);
  }

  std::unique_ptr<BlockStore> open_blocks(const std::filesystem::path& data_directory) const {
    return BlockStore::open(file_system, data_directory / "blocks", context.chain_id).value();
  }

  void store_blocks(Height first_height, Height last_height) {
    block_store->append_blocks(std::span(blocks).subspan(first_height - 1, last_height - first_height + 1));
  }

  void finalize_blocks(Height last_height) {
    const auto range = std::span(headers).first(last_height).subspan(header_store->get_last_header().height);
    header_store->append(chain.make_finality_proof({range.begin(), range.end()}));
  }

  BackupInventory back_up_source() const {
    return create_backup({.data_directory = source_directory, .output_directory = directory.get_path() / "backup"})
        .value()
        .inventory;
  }

  size_t count_copied_blocks() const {
    return open_blocks(directory.get_path() / "backup/data")->list_blocks(1).size();
  }

  const TestChain chain;
  const ChainContext& context = chain.get_context();
  FileSystem& file_system = get_native_file_system();
  const TemporaryDirectory directory;
  const std::filesystem::path source_directory = directory.get_path() / "source";
  const std::vector<OrderedBlockPtr> blocks = make_test_branch({0, context.genesis_header.ordering_id}, 1030, 0);
  std::vector<BlockHeader> headers;
  const std::unique_ptr<BlockStore> block_store = open_blocks(source_directory);
  const std::unique_ptr<HeaderStore> header_store =
      HeaderStore::open(file_system, source_directory / "headers", context).value();
};

TEST_F(CertifiedEndTest, BackupOfARunningHolderHasItsTailWithACertificate) {
  std::jthread holder([&](const std::stop_token& stop_token) {
    for (Height height = 4; height <= blocks.size() && !stop_token.stop_requested(); ++height) {
      std::this_thread::sleep_for(100ms);
      store_blocks(height, height);
      finalize_blocks(height - 2);
    }
  });
  const BackupInventory inventory = back_up_source();
  EXPECT_TRUE(inventory.is_complete());
  EXPECT_GE(inventory.final_height, 3);
  // The newest certificate can be copied without its header.
  EXPECT_EQ(count_copied_blocks(), scan_node_finality(file_system, directory.get_path() / "backup/data").height);
}

TEST_F(CertifiedEndTest, BackupOfAHaltedHolderKeepsItsTail) {
  std::filesystem::last_write_time(source_directory / finality_copy_path,
                                   std::filesystem::file_time_type::clock::now() - 1min);
  EXPECT_EQ(back_up_source().final_height, 1);
  EXPECT_EQ(count_copied_blocks(), 3);
}

TEST_F(CertifiedEndTest, BackupAwaitsTheBlockOfACertificate) {
  finalize_blocks(4);
  const std::jthread holder([&] {
    std::this_thread::sleep_for(200ms);
    store_blocks(4, 4);
  });
  EXPECT_TRUE(back_up_source().is_complete());
}

TEST_F(CertifiedEndTest, BlockWhoseSyncHasNotEndedIsAwaited) {
  finalize_blocks(3);
  const auto offset_path = list_segment_files(file_system, source_directory / "blocks", ".offsets").at(1);
  const uintmax_t size = std::filesystem::file_size(offset_path);
  store_blocks(4, 4);
  const auto synced_path = directory.get_path() / "synced.offsets";
  std::filesystem::copy_file(offset_path, synced_path);
  std::filesystem::resize_file(offset_path, size);
  const std::jthread holder([&] {
    std::this_thread::sleep_for(200ms);
    std::filesystem::rename(synced_path, offset_path);
    std::this_thread::sleep_for(200ms);
    finalize_blocks(4);
  });
  EXPECT_EQ(back_up_source().final_height, 4);
  EXPECT_EQ(count_copied_blocks(), 4);
}

// A copy of a disk can have the modification times of a running holder.
TEST_F(CertifiedEndTest, BackupKeepsBlocksWithoutOffsetsDespiteARecentCertificate) {
  finalize_blocks(3);
  const auto offset_path = list_segment_files(file_system, source_directory / "blocks", ".offsets").at(1);
  const uintmax_t size = std::filesystem::file_size(offset_path);
  store_blocks(4, blocks.size());
  std::filesystem::resize_file(offset_path, size);
  std::filesystem::last_write_time(source_directory / finality_copy_path,
                                   std::filesystem::file_time_type::clock::now() - 3s);
  EXPECT_EQ(back_up_source().final_height, 3);
  EXPECT_EQ(count_copied_blocks(), blocks.size());
}

TEST_F(CertifiedEndTest, BackupAfterAPowerLossKeepsBlocksWithoutOffsets) {
  finalize_blocks(3);
  const auto offset_path = list_segment_files(file_system, source_directory / "blocks", ".offsets").at(1);
  const uintmax_t size = std::filesystem::file_size(offset_path);
  store_blocks(4, 5);
  std::filesystem::resize_file(offset_path, size);
  std::filesystem::last_write_time(source_directory / finality_copy_path,
                                   std::filesystem::file_time_type::clock::now() - 1min);
  EXPECT_EQ(back_up_source().final_height, 3);
  EXPECT_EQ(count_copied_blocks(), 5);
}

TEST_F(CertifiedEndTest, RemovalOfLaterBlocksChangesNoLinkedFile) {
  finalize_blocks(3);
  const BlockLogEnd end = wait_for_final_log_end(source_directory).value();
  store_blocks(4, 5);
  std::map<std::filesystem::path, BackupFile> linked_files;
  for (const std::string extension : {".blocks", ".offsets"}) {
    const auto link_path = directory.get_path() / ("previous" + extension);
    std::filesystem::create_hard_link(list_segment_files(file_system, source_directory / "blocks", extension).at(1),
                                      link_path);
    linked_files[link_path] = hash_backup_file(link_path);
  }
  remove_later_blocks(source_directory, end, 3);
  EXPECT_EQ(open_blocks(source_directory)->list_blocks(1).size(), 3);
  for (const auto& [link_path, expected] : linked_files) EXPECT_TRUE(verify_backup_file(link_path, expected));
}

TEST_F(CertifiedEndTest, LaterBlockThatWasStoredBeforeAFinalOneIsRemoved) {
  finalize_blocks(3);
  const BlockLogEnd end = wait_for_final_log_end(source_directory).value();
  for (const Height height : {6, 4, 7, 5, 8}) store_blocks(height, height);
  remove_later_blocks(source_directory, end, 5);
  const std::unique_ptr<BlockStore> copy = open_blocks(source_directory);
  EXPECT_EQ(copy->list_blocks(1).size(), 5);
  for (const OrderedBlockPtr& block : std::span(blocks).first(5)) {
    EXPECT_TRUE(copy->read_block(block->block->get_key())) << block->block->get_key().height;
  }
}

TEST_F(CertifiedEndTest, TailIsAwaitedWhileAHeaderPrecedesItsCertificate) {
  const auto certificate_path = list_segment_files(file_system, source_directory / "headers", ".certificates").at(1);
  const uintmax_t size = std::filesystem::file_size(certificate_path);
  finalize_blocks(2);
  std::filesystem::resize_file(certificate_path, size);
  const std::jthread holder([&] {
    std::this_thread::sleep_for(200ms);
    finalize_blocks(3);
  });
  EXPECT_EQ(wait_for_final_log_end(source_directory).value_or(BlockLogEnd()).height, 3);
}

TEST_F(CertifiedEndTest, DroppedBlocksAreNotAwaited) {
  block_store->append_blocks(make_test_branch(blocks[0]->block->get_key(), 2000, 1));
  finalize_blocks(3);
  EXPECT_EQ(wait_for_final_log_end(source_directory).value_or(BlockLogEnd()).height, 3);
}

TEST_F(CertifiedEndTest, OnlyLaterBlocksAboveTheFinalHeightAreRemoved) {
  finalize_blocks(3);
  const BlockLogEnd end = wait_for_final_log_end(source_directory).value();
  EXPECT_EQ(end.height, 3);
  store_blocks(4, blocks.size());
  // The heights end within a commit, in the second segment and in the first, and then below the old end.
  for (const auto& [final_height, expected_count] : {std::pair(1027, 1027), std::pair(5, 5), std::pair(1, 3)}) {
    remove_later_blocks(source_directory, end, final_height);
    const auto copy_directory = directory.get_path() / fmt::format("copy-{}", final_height);
    std::filesystem::copy(source_directory, copy_directory, std::filesystem::copy_options::recursive);
    const auto store = open_blocks(copy_directory);
    const std::vector<BlockKey> keys = store->list_blocks(1);
    EXPECT_EQ(keys.size(), expected_count);
    for (const BlockKey& key : keys) EXPECT_TRUE(store->read_block(key));
  }
}

}  // namespace
}  // namespace proofledger
