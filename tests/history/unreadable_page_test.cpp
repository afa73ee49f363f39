#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "history/block_store.hpp"
#include "history/snapshot.hpp"
#include "simulator/simulated_file_system.hpp"
#include "storage/header_store.hpp"
#include "storage/stored_finality.hpp"
#include "support/bad_sector_file.hpp"
#include "support/decorated_file_system.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr uint64_t page_size = RecordLog::page_size;

/// Fails the write after `remaining_count` others, and all later reads.
class FailedWriteFile final : public FileDecorator {
 public:
  FailedWriteFile(std::unique_ptr<File> base, int& remaining_count)
      : FileDecorator(std::move(base)), remaining_count_(remaining_count) {}

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    if (remaining_count_ < 0) throw IoError("failed read");
    return FileDecorator::read_at(offset, output);
  }

  void write_at(uint64_t offset, ByteSpan bytes) override {
    if (remaining_count_-- == 0) throw IoError("failed write");
    FileDecorator::write_at(offset, bytes);
  }

 private:
  int& remaining_count_;
};

/// Reads succeed only in the bytes that were written through this object and not evicted since, and in the first page.
class CachedOnlyFile final : public FileDecorator {
 public:
  using FileDecorator::FileDecorator;

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    if (offset + output.size() > page_size && offset < cached_offset_) throw IoError("failed read");
    return FileDecorator::read_at(offset, output);
  }

  void evict_from_cache(uint64_t offset, uint64_t size) override {
    cached_offset_ = std::max(cached_offset_, offset + size);
  }

 private:
  uint64_t cached_offset_ = get_size();
};

/// Flips a bit of every read while `is_enabled`.
class CorruptReadFile final : public FileDecorator {
 public:
  CorruptReadFile(std::unique_ptr<File> base, const bool& is_enabled)
      : FileDecorator(std::move(base)), is_enabled_(is_enabled) {}

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    const size_t size = FileDecorator::read_at(offset, output);
    if (is_enabled_ && size != 0) output[size / 2] ^= 1U;
    return size;
  }

 private:
  const bool& is_enabled_;
};

bool throws_io_error(const std::function<void()>& operation) try {
  operation();
  return false;
} catch (const IoError&) {
  return true;
}

class UnreadablePageTest : public testing::Test {
 protected:
  /// Calls `verify` once for each page on the disk, with only that page unreadable. No file may change.
  void fail_each_page(const std::function<void()>& verify) {
    const DiskImage image = disk.copy_image();
    size_t failure_count = 0;
    for (const auto& [path, content] : image.files) {
      for (uint64_t offset = 0; offset < content.size(); offset += page_size) {
        SCOPED_TRACE(fmt::format("offset {} of {}", offset, path.string()));
        disk.restore_image(image);
        bad_offsets = {{path, {offset}}};
        if (throws_io_error(verify)) ++failure_count;
        EXPECT_TRUE(disk.copy_image().files == image.files);
      }
    }
    EXPECT_GT(failure_count, 0);
  }

  bool has_bad_sector() const {
    return std::ranges::any_of(bad_offsets, [](const auto& entry) { return !entry.second.empty(); });
  }

  std::unique_ptr<BlockStore> open_blocks() { return BlockStore::open(file_system, "blocks", Hash(), 4).value(); }

  std::vector<OrderedBlockPtr> write_blocks(Height count) {
    std::vector<OrderedBlockPtr> blocks;
    const auto store = open_blocks();
    for (Height height = 1; height <= count; ++height) {
      const std::array batches{hash_batch({.transactions = std::vector(60, Transaction{.nonce = height})})};
      store->append_blocks({&blocks.emplace_back(create_block({height - 1, Hash()}, height, batches)), 1});
    }
    return blocks;
  }

  SimulatedFileSystem disk;
  std::map<std::filesystem::path, std::set<uint64_t>> bad_offsets;
  DecoratedFileSystem file_system{disk, [this](std::unique_ptr<File> file, const std::filesystem::path& path) {
                                    return std::make_unique<BadSectorFile>(std::move(file), bad_offsets[path]);
                                  }};
};

TEST_F(UnreadablePageTest, FailedReadChangesNoBlockFile) {
  const auto blocks = write_blocks(7);
  const auto read_blocks = [&] {
    for (const auto& ordered : blocks) {
      const auto block = open_blocks()->read_block(ordered->block->get_key());
      if (!block && block.error().code == "io_error") throw IoError(block.error().message);
      EXPECT_TRUE(block);
    }
  };
  read_blocks();
  fail_each_page(read_blocks);
}

TEST_F(UnreadablePageTest, EveryFailedWriteOfABlockThrows) {
  const DiskImage image = disk.copy_image();
  const auto blocks = write_blocks(2);
  for (int failing_index = 0;; ++failing_index) {
    disk.restore_image(image);
    int remaining_count = failing_index;
    DecoratedFileSystem failing_disk(disk, [&](std::unique_ptr<File> file, const std::filesystem::path&) {
      return std::make_unique<FailedWriteFile>(std::move(file), remaining_count);
    });
    const bool has_thrown =
        throws_io_error([&] { BlockStore::open(failing_disk, "blocks", Hash(), 4).value()->append_blocks(blocks); });
    EXPECT_EQ(has_thrown, remaining_count < 0) << failing_index;
    if (remaining_count < 0) continue;
    EXPECT_GT(failing_index, 2);
    return;
  }
}

TEST_F(UnreadablePageTest, BadSectorOfAnOldBlockIsNotFatal) {
  const auto blocks = write_blocks(7);
  const DiskImage image = disk.copy_image();
  for (const auto& [path, content] : image.files) {
    for (uint64_t offset = 0; path.extension() == ".blocks" && offset < content.size(); offset += page_size) {
      SCOPED_TRACE(fmt::format("offset {} of {}", offset, path.string()));
      disk.restore_image(image);
      bad_offsets = {{path, {offset}}};
      EXPECT_EQ(open_blocks()->list_blocks(1).size(), blocks.size());
      size_t repaired_count = 0;
      for (const OrderedBlockPtr& ordered : blocks) {
        if (open_blocks()->read_block(ordered->block->get_key())) continue;
        open_blocks()->append_blocks({&ordered, 1});
        ++repaired_count;
      }
      EXPECT_EQ(repaired_count, 1);
      for (const OrderedBlockPtr& ordered : blocks) EXPECT_TRUE(open_blocks()->read_block(ordered->block->get_key()));
      bad_offsets.clear();
      EXPECT_TRUE(std::ranges::equal(content, std::span(disk.copy_image().files.at(path)).first(content.size())));
    }
  }
}

TEST_F(UnreadablePageTest, UnreadableAppendAfterAFailedReadIsFatal) {
  const auto blocks = write_blocks(3);
  int remaining_count = 0;
  DecoratedFileSystem failing_file_system(disk, [&](std::unique_ptr<File> file, const std::filesystem::path&) {
    return std::make_unique<FailedWriteFile>(std::move(file), remaining_count);
  });
  // The first append is a repair, and the second is that of another block.
  for (const OrderedBlockPtr& appended : {blocks.at(0), blocks.at(1)}) {
    remaining_count = 100;
    const auto store = BlockStore::open(failing_file_system, "blocks", Hash(), 4).value();
    remaining_count = -1;  // Every read fails, and no write.
    EXPECT_FALSE(store->read_block(blocks.front()->block->get_key()));
    EXPECT_THROW(store->append_blocks({&appended, 1}), IoError);
  }
}

TEST_F(UnreadablePageTest, PageCacheHidesNoUnreadableAppend) {
  const OrderedBlockPtr ordered = write_blocks(3).back();
  DecoratedFileSystem failing_file_system(disk, [](std::unique_ptr<File> file, const std::filesystem::path&) {
    return std::make_unique<CachedOnlyFile>(std::move(file));
  });
  const auto store = BlockStore::open(failing_file_system, "blocks", Hash(), 4).value();
  EXPECT_FALSE(store->read_block(ordered->block->get_key()));
  EXPECT_THROW(store->append_blocks({&ordered, 1}), IoError);
}

TEST_F(UnreadablePageTest, FailedReadOfARepairedBlockIsFatal) {
  const OrderedBlockPtr ordered = write_blocks(3).front();
  const BlockKey key = ordered->block->get_key();
  const std::string path = "blocks/00000000000000000001/00000000000000000001.blocks";
  const auto store = open_blocks();
  const uint64_t copy_offset = disk.copy_image().files.at(path).size();
  bad_offsets[path] = {0};
  EXPECT_FALSE(store->read_block(key));
  EXPECT_FALSE(store->read_block(key));
  store->append_blocks({&ordered, 1});
  EXPECT_TRUE(store->read_block(key));
  bad_offsets[path].insert(copy_offset);
  EXPECT_THROW(std::ignore = store->read_block(key), IoError);
}

TEST_F(UnreadablePageTest, ZeroedFirstPageKeepsAnOldFormatVersion) {
  const auto open_log = [&](uint32_t version) {
    return RecordLog::open(disk, "log", OpenMode::read_write_create, {{{'T'}, version}}, 1).value();
  };
  open_log(1).append_record(Bytes(page_size, 1));
  const uint64_t offset = open_log(1).append_record(Bytes(1, 2));
  disk.open_file("log", OpenMode::read_write_create)->write_at(0, Bytes(page_size));
  const RecordLog log = open_log(2);
  EXPECT_EQ(log.get_format_version(), 1);
  EXPECT_TRUE(log.read_record(offset));
}

TEST_F(UnreadablePageTest, CorruptReadOfARepairCopyIsFatal) {
  const OrderedBlockPtr ordered = write_blocks(3).front();
  const BlockKey key = ordered->block->get_key();
  bool are_reads_corrupt = false;
  DecoratedFileSystem corrupting_file_system(disk, [&](std::unique_ptr<File> file, const std::filesystem::path&) {
    return std::make_unique<CorruptReadFile>(std::move(file), are_reads_corrupt);
  });
  const auto store = BlockStore::open(corrupting_file_system, "blocks", Hash(), 4).value();
  // Corruption that has ended is repaired any number of times.
  for (int repair_count = 0; repair_count < 2; ++repair_count) {
    are_reads_corrupt = true;
    EXPECT_FALSE(store->read_block(key));
    are_reads_corrupt = false;
    store->append_blocks({&ordered, 1});
  }
  are_reads_corrupt = true;
  EXPECT_FALSE(store->read_block(key));
  EXPECT_THROW(store->append_blocks({&ordered, 1}), IoError);
}

TEST_F(UnreadablePageTest, UnreadableFileHeaderAdoptsNoForeignSegment) {
  write_blocks(3);
  bad_offsets["blocks/00000000000000000001/00000000000000000001.blocks"] = {0};
  const DiskImage image = disk.copy_image();
  EXPECT_THROW(std::ignore = BlockStore::open(file_system, "blocks", make_test_hash(1), 4), IoError);
  EXPECT_TRUE(disk.copy_image().files == image.files);
}

class UnreadableHeaderTest : public UnreadablePageTest {
 protected:
  std::unique_ptr<HeaderStore> open_headers() {
    return HeaderStore::open(file_system, "headers", chain.get_context(), segment_height_count).value();
  }

  /// Every second header gets a certificate.
  void write_headers(size_t count) {
    headers = make_test_headers(chain.get_context().genesis_header, count);
    const auto store = open_headers();
    for (Height height = 2; height <= count; height += 2) store->append(make_proof(height - 1, height));
  }

  FinalityProof make_proof(Height first_height, Height last_height) const {
    const auto range = std::span(headers).subspan(first_height - 1, last_height - first_height + 1);
    return chain.make_finality_proof({range.begin(), range.end()});
  }

  /// Expects that the store has every header and its proof after a repair and a power loss.
  void repair_and_verify_headers(std::unique_ptr<HeaderStore> store) {
    // The peer has other certificates.
    for (Height height = 1; height <= headers.size(); height += 7)
      store->repair_headers(make_proof(height, std::min<Height>(height + 6, headers.size())));
    disk.lose_power(PowerLossMode::drop_all);
    store = open_headers();
    store->check_heights(list_heights());
    EXPECT_EQ(store->find_damaged_height(0), std::nullopt);
    for (const BlockHeader& header : headers) {
      const FinalityProof proof = store->read_finality_proof(header.height, 1).value();
      EXPECT_EQ(proof.headers.front(), header);
      EXPECT_TRUE(verify_finality_linkage(proof));
    }
  }

  std::vector<Height> list_heights() const {
    std::vector<Height> heights(headers.size());
    std::iota(heights.begin(), heights.end(), 1);
    return heights;
  }

  const TestChain chain;
  uint64_t segment_height_count = 64;
  std::vector<BlockHeader> headers;
  const std::string stem = "headers/00000000000000000001/00000000000000000001";
};

TEST_F(UnreadableHeaderTest, BadSectorOfAnOldHeaderIsNotFatal) {
  write_headers(70);
  const DiskImage image = disk.copy_image();
  for (const std::string& path : {stem + ".headers", stem + ".certificates"}) {
    for (uint64_t offset = 0; offset < image.files.at(path).size(); offset += page_size) {
      SCOPED_TRACE(fmt::format("offset {} of {}", offset, path));
      disk.restore_image(image);
      bad_offsets = {{path, {offset}}};
      auto store = open_headers();
      store->check_heights(list_heights());
      ASSERT_TRUE(store->find_damaged_height(0));
      repair_and_verify_headers(std::move(store));
    }
  }
}

TEST_F(UnreadableHeaderTest, ManyBadSectorsAreNotFatal) {
  segment_height_count = 2048;
  headers = make_test_headers(chain.get_context().genesis_header, 2050);
  open_headers()->append(make_proof(1, 2050));
  for (uint64_t index = 1; index < 100; ++index) bad_offsets[stem + ".headers"].insert(index * page_size);
  auto store = open_headers();
  constexpr Height proof_size = 205;
  for (int pass = 0; pass < 2; ++pass) {
    for (Height first_height = 1; first_height < 2050; first_height += proof_size) {
      store->repair_headers(make_proof(first_height, first_height + proof_size - 1));
      for (Height height = first_height; height < first_height + proof_size; ++height)
        ASSERT_EQ(store->read_header(height).value(), headers[height - 1]);
    }
    disk.lose_power(PowerLossMode::drop_all);
    store = open_headers();
    EXPECT_EQ(store->get_last_header(), headers.back());
  }
  // The replacements stay bounded, and a dropped one is fetched again.
  EXPECT_EQ(get_error_code(store->read_header(20)), "corrupt");
  EXPECT_TRUE(store->find_damaged_height(0));
  EXPECT_NO_THROW(store->repair_headers(make_proof(1, 2050)));
}

TEST_F(UnreadableHeaderTest, BadSectorOfTheNewestHeaderSegmentIsNotFatal) {
  // The shortest files have one page. The later headers fill the last page of each file, and begin another segment.
  for (const Height stored_height : {4, 16, 32, 60}) {
    disk.restore_image({});
    bad_offsets.clear();
    write_headers(stored_height);
    headers = make_test_headers(chain.get_context().genesis_header, 70);
    const DiskImage image = disk.copy_image();
    for (const std::string& path : {stem + ".headers", stem + ".certificates"}) {
      for (uint64_t offset = 0; offset < image.files.at(path).size(); offset += page_size) {
        SCOPED_TRACE(fmt::format("offset {} of {} with {} headers", offset, path, stored_height));
        disk.restore_image(image);
        bad_offsets = {{path, {offset}}};
        auto store = open_headers();
        EXPECT_EQ(get_stored_finality(*store).height, stored_height);
        EXPECT_TRUE(disk.copy_image().files == image.files);
        for (Height height = store->get_last_header().height + 2; height <= headers.size(); height += 2) {
          store->append(make_proof(height - 1, height));
          store->sync();
          disk.lose_power(PowerLossMode::drop_all);
          store = open_headers();
          ASSERT_EQ(store->get_last_header().height, height);
        }
        repair_and_verify_headers(std::move(store));
        // The error was transient.
        EXPECT_EQ(std::exchange(bad_offsets[path], {}), std::set{offset});
        repair_and_verify_headers(open_headers());
      }
    }
  }
}

TEST_F(UnreadableHeaderTest, BadSectorOfTheNewestSegmentOfARunningStoreIsNotFatal) {
  write_headers(60);
  auto store = open_headers();
  bad_offsets[stem + ".headers"] = {page_size};
  store->check_heights(std::array<Height, 1>{20});
  EXPECT_EQ(store->find_damaged_height(0), 20);
  repair_and_verify_headers(std::move(store));
}

TEST_F(UnreadableHeaderTest, BadSectorsAtTheEndOfBothFilesHideNoFinalHeight) {
  write_headers(50);
  headers = make_test_headers(chain.get_context().genesis_header, 70);
  Height previous_height = 50;
  for (const Height stored_height : {52, 54, 70}) {
    const DiskImage image = disk.copy_image();
    for (const std::string& path : {stem + ".headers", stem + ".certificates"})
      bad_offsets[path].insert(round_up_to_page(image.files.at(path).size()) - page_size);
    const auto store = open_headers();
    EXPECT_TRUE(disk.copy_image().files == image.files);
    EXPECT_EQ(scan_stored_finality(file_system, "headers").height, previous_height);
    for (Height height = store->get_last_header().height + 2; height <= stored_height; height += 2)
      store->append(make_proof(height - 1, height));
    store->sync();
    disk.lose_power(PowerLossMode::drop_all);
    previous_height = stored_height;
  }
  repair_and_verify_headers(open_headers());
}

TEST_F(UnreadableHeaderTest, BadSectorsAtTheStartOfBothFilesAreNotFatal) {
  for (const Height stored_height : {4, 60}) {
    disk.restore_image({});
    bad_offsets.clear();
    write_headers(stored_height);
    headers = make_test_headers(chain.get_context().genesis_header, 70);
    const DiskImage image = disk.copy_image();
    bad_offsets = {{stem + ".headers", {0}}, {stem + ".certificates", {0}}};
    auto store = open_headers();
    EXPECT_EQ(get_stored_finality(*store).height, stored_height);
    EXPECT_TRUE(disk.copy_image().files == image.files);
    for (Height height = store->get_last_header().height + 2; height <= headers.size(); height += 2) {
      store->append(make_proof(height - 1, height));
      store->sync();
      disk.lose_power(PowerLossMode::drop_all);
      store = open_headers();
      ASSERT_EQ(get_stored_finality(*store).height, std::max(height, stored_height));
    }
    repair_and_verify_headers(std::move(store));
  }
}

TEST_F(UnreadableHeaderTest, BadSectorsAtTheEndOfBothFilesAndInTheReplacementsHideNoFinalHeight) {
  for (Height final_height = 52; final_height <= 64; final_height += 2) {
    disk.restore_image({});
    bad_offsets.clear();
    write_headers(50);
    headers = make_test_headers(chain.get_context().genesis_header, 70);
    const auto fail_last_page = [&](const std::string& path) {
      bad_offsets[path].insert(round_up_to_page(disk.copy_image().files.at(path).size()) - page_size);
    };
    fail_last_page(stem + ".headers");
    auto store = open_headers();
    for (Height height = store->get_last_header().height + 2; height <= final_height; height += 2)
      store->append(make_proof(height - 1, height));
    store->sync();
    fail_last_page(stem + ".certificates");
    bad_offsets["headers/replacements"] = {0};
    store = open_headers();
    EXPECT_GE(get_stored_finality(*store).height, final_height);
    EXPECT_LE(get_stored_finality(*store).height, 64);
    // The file that replaces it has no bad sector.
    bad_offsets.erase("headers/replacements");
    for (Height height = store->get_last_header().height + 2; height <= headers.size(); height += 2)
      store->append(make_proof(height - 1, height));
    store->sync();
    repair_and_verify_headers(std::move(store));
  }
}

TEST_F(UnreadablePageTest, BadSectorOfAnOffsetFileIsNotFatal) {
  const auto blocks = write_blocks(3);
  const std::string path = "blocks/00000000000000000001/00000000000000000001.offsets";
  bad_offsets[path] = {0};
  const DiskImage image = disk.copy_image();
  const auto store = open_blocks();
  for (const auto& ordered : blocks) EXPECT_TRUE(store->read_block(ordered->block->get_key()));
  EXPECT_TRUE(disk.copy_image().files == image.files);

  // The file that replaces it has no bad sector.
  bad_offsets[path].clear();
  const OrderedBlockPtr appended = create_block(blocks.back()->block->get_key(), 0, {});
  store->append_blocks({&appended, 1});
  disk.lose_power(PowerLossMode::drop_all);
  EXPECT_EQ(open_blocks()->list_blocks(1).size(), 4);
  for (const auto& ordered : blocks) EXPECT_TRUE(open_blocks()->read_block(ordered->block->get_key()));
}

TEST_F(UnreadablePageTest, UnlistedBlockIsNotTruncatedAsATornTail) {
  const BlockKey key = write_blocks(2).back()->block->get_key();
  const std::string stem = "blocks/00000000000000000001/00000000000000000001";
  disk.remove_file(stem + ".offsets");
  bad_offsets[stem + ".blocks"] = {disk.open_file(stem + ".blocks", OpenMode::read_only)->get_size() - page_size};
  EXPECT_THROW(open_blocks(), IoError);
  bad_offsets.clear();
  EXPECT_TRUE(open_blocks()->read_block(key));
}

TEST_F(UnreadablePageTest, FailedReadChangesNoHeaderFile) {
  const TestChain chain;
  const auto open_headers = [&] { return HeaderStore::open(file_system, "headers", chain.get_context(), 32).value(); };
  std::vector<FinalityProof> proofs;
  for (BlockHeader header = chain.get_context().genesis_header; header.height < 60;) {
    header.parent_hash = hash_header(header);
    ++header.height;
    open_headers()->append(proofs.emplace_back(chain.make_finality_proof({header})));
  }
  const auto read_headers = [&] {
    const auto store = open_headers();
    EXPECT_EQ(get_stored_finality(*store).height, proofs.size());
    for (const FinalityProof& proof : proofs) {
      // The node fetches the headers of an unreadable last page again.
      if (proof.headers[0].height > store->get_last_header().height && has_bad_sector()) throw IoError("bad sector");
      const auto stored_proof = store->read_finality_proof(proof.headers[0].height, 1);
      if (!stored_proof && stored_proof.error().message == "bad sector") throw IoError("bad sector");
      EXPECT_EQ(encode(stored_proof.value()), encode(proof));
    }
  };
  read_headers();
  fail_each_page(read_headers);
}

TEST_F(UnreadablePageTest, UnreadableSnapshotIsNotReportedAsCorrupt) {
  const auto writer = SnapshotWriter::create(disk, "snapshot", {.account_count = 200});
  writer->append_accounts(std::vector(200, Account{.balance = 1}));
  writer->commit();
  fail_each_page([&] { EXPECT_TRUE(read_snapshot(file_system, "snapshot", [](auto) {})); });
}

}  // namespace
}  // namespace proofledger
