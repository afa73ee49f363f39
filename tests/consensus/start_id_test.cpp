#include <gtest/gtest.h>

#include "consensus/voting_record.hpp"
#include "simulator/simulated_file_system.hpp"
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
    return VotingRecordFile::open(disk, directory, context, key, StartId::load(disk, options).value()).value();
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

TEST_F(FallbackStartIdTest, OutdatedFallbackDoesNotOverrideTheExternalFile) {
  fallback_file.clear();
  open_file("/second")->write_record({.view = 2});
  fallback_file = "/home/id";
  EXPECT_FALSE(open_file("/first")->get_loaded_record());
  EXPECT_TRUE(open_file("/second")->get_loaded_record());
}

}  // namespace
}  // namespace proofledger
