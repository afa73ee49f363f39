#include <gtest/gtest.h>

#include "consensus/voting_record.hpp"
#include "simulator/simulated_file_system.hpp"
#include "support/bad_sector_file.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class StartIdTest : public testing::Test {
 protected:
  void SetUp() override { open_file("/first")->write_record({.view = 1}); }

  std::unique_ptr<VotingRecordFile> open_file(const std::filesystem::path& directory) {
    const ChainContext& context = chain.get_context();
    const StartId::Options options{directory, external_file, context.chain_id, key, make_test_hash(++start_count),
                                   0,         fallback_file};
    return VotingRecordFile::open(faulty_disk, directory, context, key, StartId::load(faulty_disk, options).value())
        .value();
  }

  /// Cuts the power at each step of a first write in /first, and calls `check_result` after each attempt.
  void interrupt_writes(const std::function<void()>& check_result) {
    const DiskImage image = disk.copy_image();
    for (uint64_t operation_count = 0;; ++operation_count) {
      disk.restore_image(image);
      try {
        const auto file = open_file("/first");
        disk.arm_crash(operation_count);
        return file->write_record({.view = 3});
      } catch (const SimulatedCrash&) {
        disk.lose_power();
      }
      SCOPED_TRACE(operation_count);
      check_result();
    }
  }

  TestChain chain;
  PublicKey key{{1}};
  SimulatedFileSystem disk;
  std::map<std::filesystem::path, std::set<uint64_t>> bad_offsets;
  DecoratedFileSystem faulty_disk{disk, [this](std::unique_ptr<File> file, const std::filesystem::path& path) {
                                    return std::make_unique<BadSectorFile>(std::move(file), bad_offsets[path]);
                                  }};
  uint64_t start_count = 0;
  std::filesystem::path external_file = "/keys/id";
  std::filesystem::path fallback_file;
};

TEST_F(StartIdTest, SupersededDirectoryHasNoRecordUntilItIsWritten) {
  open_file("/second")->write_record({.view = 2});
  EXPECT_FALSE(open_file("/first")->get_loaded_record());
  EXPECT_EQ(open_file("/first")->get_restored_record(), VotingRecord{.view = 1});
  open_file("/first")->write_record({.view = 3});
  EXPECT_EQ(open_file("/first")->get_loaded_record(), VotingRecord{.view = 3});
  EXPECT_FALSE(open_file("/second")->get_loaded_record());
}

TEST_F(StartIdTest, StartWithoutASignatureSupersedesNothing) {
  open_file("/second");
  EXPECT_TRUE(open_file("/first")->get_loaded_record());
}

TEST_F(StartIdTest, RecordWithoutItsExternalFileIsIgnored) {
  disk.remove_file("/keys/id");
  EXPECT_FALSE(open_file("/first")->get_loaded_record());
}

TEST_F(StartIdTest, PowerLossKeepsACurrentRecord) {
  interrupt_writes([&] { EXPECT_TRUE(open_file("/first")->get_loaded_record()); });
}

TEST_F(StartIdTest, PowerLossNeverRevivesASupersededRecord) {
  open_file("/second")->write_record({.view = 2});
  interrupt_writes([&] { EXPECT_NE(open_file("/first")->get_loaded_record(), VotingRecord{.view = 1}); });
}

class FallbackStartIdTest : public StartIdTest {
 protected:
  void SetUp() override {
    disk.create_directories("/home");
    fallback_file = "/home/id";
    StartIdTest::SetUp();
  }

  void remove_external_file() {
    if (disk.exists("/keys/id")) disk.remove_file("/keys/id");
    disk.sync_directory("/keys");
  }
};

TEST_F(FallbackStartIdTest, PowerLossKeepsACurrentRecordWithoutItsExternalFile) {
  remove_external_file();
  interrupt_writes([&] {
    remove_external_file();
    EXPECT_TRUE(open_file("/first")->get_loaded_record());
  });
}

TEST_F(FallbackStartIdTest, PowerLossNeverRevivesASupersededRecord) {
  open_file("/second")->write_record({.view = 2});
  interrupt_writes([&] {
    remove_external_file();
    EXPECT_NE(open_file("/first")->get_loaded_record(), VotingRecord{.view = 1});
  });
}

TEST_F(FallbackStartIdTest, PowerLossKeepsACurrentRecord) {
  interrupt_writes([&] { EXPECT_TRUE(open_file("/first")->get_loaded_record()); });
}

TEST_F(FallbackStartIdTest, TwoPowerLossesKeepACurrentRecord) {
  interrupt_writes([&] { interrupt_writes([&] { EXPECT_TRUE(open_file("/first")->get_loaded_record()); }); });
}

TEST_F(FallbackStartIdTest, StartWithAnotherExternalFileSupersedesTheDirectory) {
  external_file = "/copied-keys/id";
  open_file("/second")->write_record({.view = 2});
  external_file = "/keys/id";
  EXPECT_FALSE(open_file("/first")->get_loaded_record());
  interrupt_writes([&] { EXPECT_NE(open_file("/first")->get_loaded_record(), VotingRecord{.view = 1}); });
}

TEST_F(FallbackStartIdTest, DirectoryWithoutAnIdIsSupersededWithoutTheExternalFile) {
  VotingRecordFile::open(disk, "/old", chain.get_context(), key).value()->write_record({.view = 1});
  remove_external_file();
  EXPECT_FALSE(open_file("/old")->get_loaded_record());
}

TEST_F(FallbackStartIdTest, TransientReadErrorFailsTheStartAndKeepsTheRecord) {
  for (const std::filesystem::path& path :
       {external_file, fallback_file, std::filesystem::path("/first/voting-start-id")}) {
    SCOPED_TRACE(path);
    bad_offsets = {{path, {0, 4096}}};
    EXPECT_THROW(open_file("/first"), IoError);
    bad_offsets.clear();
    EXPECT_EQ(open_file("/first")->get_loaded_record(), VotingRecord{.view = 1});
  }
}

TEST_F(FallbackStartIdTest, BadSectorOfAStartIdFileIsNotFatal) {
  for (const std::filesystem::path& path :
       {external_file, fallback_file, std::filesystem::path("/first/voting-start-id")}) {
    SCOPED_TRACE(path);
    for (const uint64_t offset : {0, 4096}) {
      bad_offsets = {{path, {offset}}};
      EXPECT_EQ(open_file("/first")->get_loaded_record(), VotingRecord{.view = 1});
    }
  }
}

TEST_F(FallbackStartIdTest, BadSectorsReviveNoSupersededRecord) {
  open_file("/second")->write_record({.view = 2});
  bad_offsets = {{external_file, {0}}, {fallback_file, {0}}, {"/first/voting-start-id", {0}}};
  EXPECT_FALSE(open_file("/first")->get_loaded_record());
}

TEST_F(FallbackStartIdTest, FileWithoutAMirrorLoadsOnlyIfItIsReadable) {
  for (const std::filesystem::path& path :
       {external_file, fallback_file, std::filesystem::path("/first/voting-start-id")}) {
    SCOPED_TRACE(path);
    // Earlier versions wrote only the file header and one record.
    disk.open_file(path, OpenMode::read_write_create)->truncate(256);
    bad_offsets = {{path, {0}}};
    EXPECT_THROW(open_file("/first"), IoError);
    bad_offsets.clear();
    EXPECT_EQ(open_file("/first")->get_loaded_record(), VotingRecord{.view = 1});
  }
}

TEST_F(StartIdTest, UnreadablePageOfTheRecordLosesNoUpdate) {
  open_file("/first")->write_record({.view = 2});
  const DiskImage image = disk.copy_image();
  const std::filesystem::path path = "/first/voting-record";
  for (const uint64_t offset : {0, 4096, 8192, 12288}) {
    SCOPED_TRACE(offset);
    disk.restore_image(image);
    bad_offsets = {{path, {offset}}};
    const auto file = open_file("/first");
    EXPECT_EQ(file->get_loaded_record(), VotingRecord{.view = 2});
    file->write_record({.view = 3});
    EXPECT_TRUE(bad_offsets[path].empty());
    EXPECT_EQ(open_file("/first")->get_loaded_record(), VotingRecord{.view = 3});
  }
  bad_offsets = {{path, {0, 4096}}};
  EXPECT_THROW(open_file("/first"), IoError);
}

TEST_F(StartIdTest, UnreadableCopyBesideACorruptOneIsNoEmptyDisk) {
  const std::filesystem::path path = "/first/voting-record";
  for (const uint64_t offset : {4096, 12288}) {
    disk.open_file(path, OpenMode::read_write_create)->write_at(offset, Bytes(512));
  }
  bad_offsets = {{path, {0, 8192}}};
  EXPECT_THROW(open_file("/first"), IoError);
  bad_offsets.clear();
  EXPECT_EQ(open_file("/first")->get_loaded_record(), VotingRecord{.view = 1});
}

TEST_F(FallbackStartIdTest, OutdatedFallbackDoesNotOverrideTheExternalFile) {
  fallback_file.clear();
  open_file("/second")->write_record({.view = 2});
  fallback_file = "/home/id";
  EXPECT_FALSE(open_file("/first")->get_loaded_record());
  EXPECT_TRUE(open_file("/second")->get_loaded_record());
}

}  // namespace
}  // namespace proofledger
