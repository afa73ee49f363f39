// The detection of restored voting records, on the native file system.

#include <gtest/gtest.h>

#include "consensus/voting_record.hpp"
#include "net/host.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

class RestoredRecordTest : public testing::Test {
 protected:
  void SetUp() override {
    open_file()->write_record({.view = 1});
    copy_files(data_directory, backup_directory);
    open_file()->write_record({.view = 2});
  }

  static void copy_files(const fs::path& source, const fs::path& destination) {
    fs::copy(source, destination, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  std::unique_ptr<VotingRecordFile> open_file() const {
    return VotingRecordFile::open(get_native_file_system(), data_directory, chain.get_context(), PublicKey{}).value();
  }

  void expect_ignored_until_written() const {
    EXPECT_TRUE(open_file()->get_restored_record());
    EXPECT_FALSE(open_file()->get_loaded_record());
    open_file()->write_record({.view = 3});
    EXPECT_EQ(open_file()->get_loaded_record(), VotingRecord{.view = 3});
  }

  TestChain chain;
  TemporaryDirectory root;
  fs::path data_directory = root.get_path() / "data";
  fs::path backup_directory = root.get_path() / "backup";
};

TEST_F(RestoredRecordTest, CopyOverTheExistingFilesIsIgnored) {
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    copy_files(backup_directory, data_directory);
    expect_ignored_until_written();
  }
}

TEST_F(RestoredRecordTest, CopyOfTheRecordAloneIsIgnored) {
  fs::rename(backup_directory / "voting-record", data_directory / "voting-record");
  expect_ignored_until_written();
}

TEST_F(RestoredRecordTest, ReplacedDirectoryIsIgnored) {
  fs::remove_all(data_directory);
  fs::rename(backup_directory, data_directory);
  expect_ignored_until_written();
}

TEST_F(RestoredRecordTest, RecordWithoutItsMarkerIsIgnored) {
  fs::remove_all(data_directory / "voting-sequence");
  expect_ignored_until_written();
}

TEST_F(RestoredRecordTest, MarkerWithoutARecordForbidsInitialization) {
  fs::remove(data_directory / "voting-record");
  EXPECT_TRUE(open_file()->exists());
}

TEST_F(RestoredRecordTest, RenameModeChangeAndHardLinksKeepTheRecord) {
  fs::copy(data_directory, root.get_path() / "links",
           fs::copy_options::recursive | fs::copy_options::create_hard_links);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(data_directory)) {
    fs::permissions(entry, fs::perms::owner_all);
  }
  fs::rename(data_directory, root.get_path() / "renamed");
  data_directory = root.get_path() / "renamed";
  EXPECT_EQ(open_file()->get_loaded_record(), VotingRecord{.view = 2});
}

}  // namespace
}  // namespace proofledger
