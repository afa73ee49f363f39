#include "history/block_store.hpp"

#include <gmock/gmock.h>

#include <future>

#include "history/block_segment.hpp"
#include "net/host.hpp"
#include "storage/disk_faults.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

using Blocks = std::vector<OrderedBlockPtr>;

constexpr uint64_t segment_height_count = 4;

/// The store does not check signatures.
OrderedBlockPtr make_block(Height height, uint64_t branch = 0, size_t transaction_count = 1) {
  const Transaction transaction{.sender = 1, .nonce = height, .operation = Transfer{.amount = branch}};
  const std::array batches{hash_batch({.transactions = std::vector(transaction_count, transaction)})};
  return create_block({height - 1, make_test_hash(branch)}, height, batches);
}

std::vector<BlockKey> get_sorted_keys(const Blocks& blocks) {
  std::set<BlockKey> keys;
  for (const OrderedBlockPtr& ordered : blocks) keys.insert(ordered->block->get_key());
  return {keys.begin(), keys.end()};
}

/// Returns the error code, or "ok". A block that is returned must be exact.
std::string verify_block(const BlockStore& store, const OrderedBlockPtr& expected) {
  const bool has_intact_record = store.has_intact_record(expected->block->get_key());
  const auto ordered = store.read_block(expected->block->get_key());
  EXPECT_EQ(has_intact_record, ordered.has_value());
  EXPECT_TRUE(!ordered || encode(*ordered) == encode(expected));
  return get_error_code(ordered);
}

Blocks find_unreadable_blocks(const BlockStore& store, Blocks blocks) {
  std::erase_if(blocks, [&](const OrderedBlockPtr& ordered) { return verify_block(store, ordered) == "ok"; });
  return blocks;
}

size_t count_records_ending_after(FileSystem& disk, const std::filesystem::path& path, uint64_t offset) {
  const FileIdentity identity = read_file_identity(*disk.open_file(path, OpenMode::read_only)).value();
  const auto records = scan_records(RecordLog::open(disk, path, OpenMode::read_only, identity).value());
  return std::ranges::count_if(records, [&](const Record& record) { return record.end_offset > offset; });
}

class BlockStoreTest : public testing::Test {
 protected:
  BlockStoreTest() {
    for (const Blocks& commit : commits) all_blocks.insert(all_blocks.end(), commit.begin(), commit.end());
  }

  Result<std::unique_ptr<BlockStore>> try_open_store(FileSystem& file_system) const {
    return BlockStore::open(file_system, directory, chain_id, segment_height_count);
  }
  std::unique_ptr<BlockStore> open_store(FileSystem& file_system) const { return try_open_store(file_system).value(); }

  std::filesystem::path get_first_block_file() const {
    return directory / "00000000000000000001/00000000000000000001.blocks";
  }

  DiskImage write_commits() {
    const auto store = open_store(disk);
    for (const Blocks& commit : commits) store->append_blocks(commit);
    return disk.copy_image();
  }

  void expect_complete(const BlockStore& store) const {
    EXPECT_EQ(store.list_blocks(0), get_sorted_keys(all_blocks));
    EXPECT_EQ(find_unreadable_blocks(store, all_blocks).size(), 0);
  }

  /// Returns the blocks that `damaged_disk` lost, and checks that appending them again repairs it durably.
  Blocks repair_store(SimulatedFileSystem& damaged_disk) const {
    const auto store = open_store(damaged_disk);
    Blocks lost_blocks = find_unreadable_blocks(*store, all_blocks);
    store->append_blocks(lost_blocks);
    damaged_disk.lose_power();
    expect_complete(*open_store(damaged_disk));
    return lost_blocks;
  }

  std::filesystem::path directory = "data/blocks";
  Hash chain_id = make_test_hash(1);
  SimulatedFileSystem disk;
  /// A commit of several blocks, one that spans two segments, and a fork of an old height.
  std::vector<Blocks> commits{
      {make_block(1), make_block(2, 0, 6), make_block(3)}, {make_block(5), make_block(4)}, {make_block(2, 1)}};
  Blocks all_blocks;
};

TEST_F(BlockStoreTest, BlockThatWasDamagedInMemoryIsNotStored) {
  const std::vector<std::function<void(OrderedBlock&, Block&)>> damages{
      [](OrderedBlock&, Block& block) { block.transactions[0].sender ^= 1; },
      [](OrderedBlock&, Block& block) { block.transactions.back().signature.bytes[9] ^= 1; },
      [](OrderedBlock&, Block& block) { block.descriptor.timestamp_ms ^= 1; },
      [](OrderedBlock&, Block& block) { block.ordering_id.bytes[0] ^= 1; },
      [](OrderedBlock& ordered, Block&) { ordered.batches[0].position.sequence ^= 1; },
      [](OrderedBlock& ordered, Block&) { ordered.batches[0].signature.bytes[0] ^= 1; },
      [](OrderedBlock& ordered, Block&) { ordered.batches[0].transaction_count ^= 4; }};
  const OrderedBlockPtr stored = make_block(1);
  open_store(disk)->append_blocks(Blocks{stored});
  for (const auto& damage : damages) {
    const auto ordered = std::make_shared<OrderedBlock>(*make_block(2, 0, 100));
    const auto block = std::make_shared<Block>(*ordered->block);
    ordered->block = block;
    damage(*ordered, *block);
    EXPECT_THROW(open_store(disk)->append_blocks(Blocks{ordered}), IoError);
    EXPECT_EQ(open_store(disk)->list_blocks(1), get_sorted_keys({stored}));
  }
}

TEST_F(BlockStoreTest, PrunesOnlyWholeSegmentsAndListsAcrossGaps) {
  const Blocks blocks{make_block(1), make_block(segment_height_count + 1), make_block(5000 * segment_height_count)};
  const auto store = open_store(disk);
  store->append_blocks(blocks);
  EXPECT_EQ(store->list_next_blocks(2), get_sorted_keys({blocks[1]}));
  EXPECT_EQ(store->list_next_blocks(segment_height_count + 2), get_sorted_keys({blocks[2]}));
  store->prune_through(2 * segment_height_count - 1);
  EXPECT_EQ(find_unreadable_blocks(*store, blocks), Blocks{blocks[0]});
  store->prune_through(5000 * segment_height_count - 1);
  EXPECT_EQ(store->list_blocks(1), get_sorted_keys({blocks[2]}));
}

TEST_F(BlockStoreTest, RemovedSegmentCanBeWrittenAgain) {
  write_commits();
  Blocks removed_blocks = all_blocks;
  std::erase_if(removed_blocks,
                [](const auto& ordered) { return ordered->block->descriptor.height > segment_height_count; });
  auto store = open_store(disk);
  store->append_blocks(removed_blocks);
  store->remove_segment(1);
  EXPECT_EQ(find_unreadable_blocks(*store, all_blocks), removed_blocks);
  store->append_blocks(removed_blocks);
  store.reset();
  expect_complete(*open_store(disk));
}

void replace_file(FileSystem& file_system, const std::filesystem::path& path, ByteSpan contents) {
  const std::filesystem::path copy_path = path.string() + ".copy";
  file_system.open_file(copy_path, OpenMode::read_write_create)->write_at(0, contents);
  file_system.rename_file(copy_path, path);
}

TEST_F(BlockStoreTest, AppendToAReplacedFileWithUnfinalizedHeightsFails) {
  const auto store = open_store(disk);
  store->append_blocks(Blocks{make_block(1)});
  store->set_finalized_height(segment_height_count - 1);
  replace_file(disk, get_first_block_file(), disk.copy_image().files.begin()->second);
  EXPECT_THROW(store->append_blocks(Blocks{make_block(segment_height_count)}), DataDeletedError);
}

TEST_F(BlockStoreTest, DeletedFinalizedSegmentIsWrittenAgain) {
  const Blocks blocks{make_block(1), make_block(2)};
  auto store = open_store(disk);
  store->append_blocks(blocks);
  store->set_finalized_height(segment_height_count);
  disk.remove_file(get_first_block_file());
  store->append_blocks(blocks);
  store.reset();
  EXPECT_EQ(find_unreadable_blocks(*open_store(disk), blocks).size(), 0);
}

TEST_F(BlockStoreTest, ListingOfAFinalizedSegmentFollowsItsPath) {
  const Blocks old_blocks{make_block(1)};
  const auto store = open_store(disk);
  store->append_blocks(old_blocks);
  const Bytes old_contents = disk.copy_image().files.begin()->second;
  store->append_blocks(Blocks{make_block(2)});
  store->set_finalized_height(segment_height_count);
  replace_file(disk, get_first_block_file(), old_contents);
  EXPECT_EQ(store->list_next_blocks(1), get_sorted_keys(old_blocks));
}

TEST_F(BlockStoreTest, ListsAndReadsBlocksOfAllForks) {
  write_commits();
  const auto store = open_store(disk);
  expect_complete(*store);
  for (Height first_height = 0; first_height < 10; ++first_height) {
    auto expected = get_sorted_keys(all_blocks);
    std::erase_if(expected, [&](const BlockKey& key) { return key.height < first_height; });
    EXPECT_EQ(store->list_blocks(first_height), expected);
  }
}

TEST_F(BlockStoreTest, ReadingAbsentBlocksWritesNothing) {
  write_commits();
  const auto store = open_store(disk);
  const uint64_t operation_count = disk.get_operation_count();
  for (const Height height : {Height{0}, Height{2}, Height{6}, Height{1000}, Height{UINT64_MAX}}) {
    EXPECT_EQ(get_error_code(store->read_block({height, make_test_hash(9)})), "not_found");
  }
  EXPECT_THAT(store->list_blocks(UINT64_MAX), testing::IsEmpty());
  EXPECT_EQ(disk.get_operation_count(), operation_count);
}

TEST_F(BlockStoreTest, StoresTheLargestBlock) {
  const auto ordered = make_block(1, 0, block_transaction_count_max);
  open_store(disk)->append_blocks({&ordered, 1});
  EXPECT_EQ(verify_block(*open_store(disk), ordered), "ok");
}

TEST_F(BlockStoreTest, UnpackedSegmentKeepsItsFormatAndBothFormatsServeEveryRange) {
  const SegmentFileKind unpacked_kind{".blocks", {block_file_kind.format.magic, unpacked_block_format}};
  ASSERT_TRUE(SegmentDirectory::open(disk, directory, chain_id, segment_height_count, unpacked_kind)
                  .value()
                  .open_log(1, unpacked_kind));
  std::vector<Transaction> transactions(150);
  for (uint32_t index = 0; index < transactions.size(); ++index)
    transactions[index] = {.sender = index % 3, .nonce = index};
  const std::array batches{hash_batch({.transactions = transactions})};
  all_blocks = {create_block({0, {}}, 0, batches), create_block({segment_height_count, {}}, 0, batches)};
  open_store(disk)->append_blocks(all_blocks);
  // The repair of a file header must restore the old version.
  disk.flip_bit(get_first_block_file(), 0);

  const auto store = open_store(disk);
  expect_complete(*store);
  const auto read_version = [&](const char* name) {
    const auto file = disk.open_file(get_first_block_file().replace_filename(name), OpenMode::read_only);
    return read_file_identity(*file).value().format.version;
  };
  EXPECT_EQ(read_version("00000000000000000001.blocks"), unpacked_block_format);
  EXPECT_EQ(read_version("00000000000000000005.blocks"), packed_block_format);
  for (const BlockKey& key : get_sorted_keys(all_blocks)) {
    for (uint32_t end = 1; end <= transactions.size(); ++end) {
      for (uint32_t begin = 0; begin < end; ++begin) {
        ASSERT_TRUE(std::ranges::equal(store->read_transactions(key, begin, end).value(),
                                       std::span(transactions).subspan(begin, end - begin)));
      }
    }
  }
}

TEST_F(BlockStoreTest, CommitSyncsOnceAndShowsItsBlocksOnlyAfterwards) {
  MeteredFileSystem metered(disk);
  const auto store = open_store(metered);
  store->append_blocks(commits[0]);
  const Blocks new_blocks{make_block(3, 1), make_block(4, 1)};
  const uint64_t sync_count = disk.get_sync_count();
  // Reading from within the sync would deadlock if reads waited for it.
  metered.on_sync = [&] {
    EXPECT_EQ(store->list_blocks(0), get_sorted_keys(commits[0]));
    EXPECT_EQ(verify_block(*store, commits[0][0]), "ok");
    EXPECT_EQ(verify_block(*store, new_blocks[0]), "not_found");
  };
  store->append_blocks(new_blocks);
  EXPECT_EQ(disk.get_sync_count(), sync_count + 1);
  EXPECT_EQ(find_unreadable_blocks(*store, new_blocks).size(), 0);
}

TEST_F(BlockStoreTest, LongLogCostsBoundedReadsAndDescriptors) {
  all_blocks.clear();
  for (Height height = 1; height <= 4200; height += 7) all_blocks.push_back(make_block(height));
  open_store(disk)->append_blocks(all_blocks);
  MeteredFileSystem metered(disk);
  const auto store = open_store(metered);
  EXPECT_LE(metered.read_size, 1024);
  EXPECT_EQ(store->list_blocks(4190), get_sorted_keys({all_blocks.back()}));
  expect_complete(*store);
  EXPECT_LE(metered.open_file_count, 32);
}

TEST_F(BlockStoreTest, RefusesForeignStore) {
  open_store(disk);
  EXPECT_EQ(get_error_code(BlockStore::open(disk, directory, make_test_hash(2), segment_height_count)),
            "chain_mismatch");
  EXPECT_EQ(get_error_code(BlockStore::open(disk, directory, chain_id, 5)), "segment_range_mismatch");

  // The newest segment has no header yet, as after a crash.
  disk.open_file(get_first_block_file().replace_filename("00000000000000000005.blocks"), OpenMode::read_write_create);
  raise_format_version(disk, get_first_block_file());
  EXPECT_EQ(get_error_code(try_open_store(disk)), "format_version_unsupported");
}

TEST_F(BlockStoreTest, CrashKeepsConfirmedBlocksAndListsOnlyDurableOnes) {
  Blocks confirmed_blocks;
  const auto workload = [&](FileSystem& crashing_disk) {
    confirmed_blocks.clear();
    const auto store = open_store(crashing_disk);
    for (const Blocks& commit : commits) {
      store->append_blocks(commit);
      confirmed_blocks.insert(confirmed_blocks.end(), commit.begin(), commit.end());
    }
    store->append_blocks(commits[0]);
  };
  for_each_crash(30, workload, [&](SimulatedFileSystem& crashed_disk) {
    // Recovery itself crashes at each of its operations in turn.
    std::vector<BlockKey> keys;
    const auto recover = [&](FileSystem& target) { keys = open_store(target)->list_blocks(0); };
    for (uint64_t count = 0; run_until_crash(crashed_disk, count, recover); ++count) {
      count % 4 == 3 ? crashed_disk.lose_power() : crashed_disk.crash_process();
    }
    EXPECT_THAT(keys, testing::IsSupersetOf(get_sorted_keys(confirmed_blocks)));

    crashed_disk.lose_power(PowerLossMode::drop_all);
    const auto store = open_store(crashed_disk);
    for (const BlockKey& key : keys) EXPECT_EQ(get_error_code(store->read_block(key)), "ok");
    repair_store(crashed_disk);
  });
}

TEST_F(BlockStoreTest, BlockOfAFailedSyncIsWrittenAgainBeforeItIsListed) {
  MeteredFileSystem metered(disk);
  auto store = open_store(metered);
  store->append_blocks(commits[0]);
  const size_t failed_begin = disk.copy_image().files[get_first_block_file()].size();
  metered.on_sync = [] { throw IoError("sync failed"); };
  EXPECT_THROW(store->append_blocks(commits[2]), IoError);
  const size_t failed_end = disk.copy_image().files[get_first_block_file()].size();
  disk.crash_process();
  ASSERT_EQ(verify_block(*open_store(disk), commits[2][0]), "ok");

  // The kernel drops the pages of the failed sync, which it never wrote.
  DiskImage image = disk.copy_durable_image();
  ASSERT_GE(image.files[get_first_block_file()].size(), failed_end);
  std::ranges::fill(std::span(image.files[get_first_block_file()]).subspan(failed_begin, failed_end - failed_begin), 0);
  disk.restore_image(image);
  EXPECT_EQ(verify_block(*open_store(disk), commits[2][0]), "ok");
}

TEST_F(BlockStoreTest, FullDiskLosesNoConfirmedBlock) {
  const auto store = open_store(disk);
  store->append_blocks(commits[0]);
  disk.set_capacity(disk.get_used_size() + 200);
  EXPECT_THROW(store->append_blocks(commits[2]), IoError);
  disk.crash_process();
  disk.set_capacity({});
  EXPECT_EQ(repair_store(disk).size(), all_blocks.size() - commits[0].size());
}

TEST_F(BlockStoreTest, BitFlipLosesAtMostOneBlock) {
  for_each_bit_flip(write_commits(), [&](SimulatedFileSystem& damaged_disk, const auto& path, size_t offset) {
    const bool can_lose_block = path.extension() == ".blocks" && offset >= RecordLog::first_record_offset;
    EXPECT_LE(repair_store(damaged_disk).size(), can_lose_block ? 1 : 0);
  });
}

TEST_F(BlockStoreTest, RebuildingOffsetsSkipsOnlyTheCorruptBlock) {
  DiskImage image = write_commits();
  std::erase_if(image.files, [](const auto& file) { return file.first.extension() == ".offsets"; });
  for_each_bit_flip(image, [&](SimulatedFileSystem& damaged_disk, const auto&, size_t) {
    EXPECT_LE(find_unreadable_blocks(*open_store(damaged_disk), all_blocks).size(), 1);
  });
}

TEST_F(BlockStoreTest, CorruptBlockStaysListedUntilItIsRepaired) {
  write_commits();
  disk.flip_bit(get_first_block_file(), 8 * (RecordLog::first_record_offset + 200));
  const auto store = open_store(disk);
  EXPECT_EQ(verify_block(*store, commits[0][0]), "corrupt");
  EXPECT_EQ(store->list_blocks(0), get_sorted_keys(all_blocks));
  store->append_blocks({commits[0].data(), 1});
  expect_complete(*store);
}

TEST_F(BlockStoreTest, TruncationLosesOnlyTheBlocksAfterIt) {
  const DiskImage image = write_commits();
  for_each_truncation(image, [&](SimulatedFileSystem& damaged_disk, const auto& path, size_t size) {
    const size_t cut_count = path.extension() == ".blocks" ? count_records_ending_after(disk, path, size) : 0;
    EXPECT_EQ(repair_store(damaged_disk).size(), cut_count);
  });
}

TEST_F(BlockStoreTest, ReadersSeeEveryListedBlockWhileSegmentsAreEvicted) {
  const TemporaryDirectory temporary_directory;
  directory = temporary_directory.get_path() / "blocks";
  all_blocks.clear();
  for (Height height = 1; height <= 100; ++height) all_blocks.push_back(make_block(height));
  const auto store = open_store(get_native_file_system());
  std::atomic<bool> is_finished = false;
  const auto read_repeatedly = [&] {
    while (!is_finished) {
      for (const BlockKey& key : store->list_blocks(0))
        EXPECT_EQ(verify_block(*store, all_blocks[key.height - 1]), "ok");
    }
  };
  const std::array readers{std::async(std::launch::async, read_repeatedly),
                           std::async(std::launch::async, read_repeatedly)};
  for (size_t index = 0; index < all_blocks.size(); ++index) store->append_blocks({&all_blocks[index * 37 % 100], 1});
  is_finished = true;
  expect_complete(*store);
}

}  // namespace
}  // namespace proofledger
