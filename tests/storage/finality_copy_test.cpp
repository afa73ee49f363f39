#include "storage/finality_copy.hpp"

#include <gtest/gtest.h>

#include "simulator/simulated_file_system.hpp"
#include "storage/pruned_height_file.hpp"
#include "storage/stored_finality.hpp"
#include "support/bad_sector_file.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class FinalityCopyTest : public testing::Test {
 protected:
  void SetUp() override { disk.create_directories("data/blocks"); }

  std::unique_ptr<FinalityCopyFile> open_file(Height height_min = 0) {
    return FinalityCopyFile::open(disk, "data", chain.get_context().chain_id, height_min).value();
  }

  /// The size varies, so a record can leave frames of the previous one in its slot.
  static QuorumCertificate make_certificate(Height height) {
    return {.vote = {.justify_tip = {.height = height}},
            .aggregate = {.signers = SignerSet::create_empty(height % 2 == 0 ? 4 : member_count_max)}};
  }

  Height scan_height() { return scan_node_finality(disk, "data").height; }

  TestChain chain;
  SimulatedFileSystem disk;
};

TEST_F(FinalityCopyTest, UnreadablePageChangesNothingAndIsNotFatal) {
  const auto file = open_file();
  for (const Height height : {1, 2, 3}) {
    file->write_certificate(make_certificate(height));
    file->sync();
  }
  std::set<uint64_t> bad_offsets;
  DecoratedFileSystem file_system(disk, [&](std::unique_ptr<File> base, const std::filesystem::path&) {
    return std::make_unique<BadSectorFile>(std::move(base), bad_offsets);
  });
  const DiskImage image = disk.copy_image();
  // The first page has the file header, and page N the certificate of height N.
  size_t failed_start_count = 0;
  for (size_t page_index = 0; page_index <= 3; ++page_index) {
    SCOPED_TRACE(page_index);
    disk.restore_image(image);
    bad_offsets = {page_index * RecordLog::page_size};
    try {
      EXPECT_EQ(scan_node_finality(file_system, "data").height, 3);
    } catch (const IoError&) {
      ++failed_start_count;
    }
    bad_offsets.clear();
    EXPECT_TRUE(disk.copy_image().files == image.files);
  }
  EXPECT_EQ(failed_start_count, 0);

  // Page 7 is the mirror of page 3.
  const auto open_faulty_file = [&] {
    return FinalityCopyFile::open(file_system, "data", chain.get_context().chain_id, 0).value();
  };
  bad_offsets = {3 * RecordLog::page_size, 7 * RecordLog::page_size};
  EXPECT_THROW(open_faulty_file(), IoError);
  EXPECT_TRUE(disk.copy_image().files == image.files);
  bad_offsets = {3 * RecordLog::page_size};
  EXPECT_EQ(open_faulty_file()->get_value().certificate, make_certificate(3));
}

TEST_F(FinalityCopyTest, PowerLossKeepsEverySyncedCertificate) {
  open_file();
  disk.sync_directory("data");
  const DiskImage image = disk.copy_image();
  for (uint64_t operation_count = 0;; ++operation_count) {
    disk.restore_image(image);
    Height synced_height = 0;
    try {
      disk.arm_crash(operation_count);
      for (int start_index = 0; start_index < 2; ++start_index) {
        const auto file = open_file();
        for (int sync_index = 0; sync_index < 5; ++sync_index) {
          file->write_certificate(make_certificate(synced_height + 1));
          file->sync();
          ++synced_height;
        }
      }
      EXPECT_GT(operation_count, 20);
      return;
    } catch (const SimulatedCrash&) {
      disk.lose_power();
    }
    const FinalityCopy copy = open_file()->get_value();
    EXPECT_GE(copy.height, synced_height) << operation_count;
    EXPECT_TRUE(copy.height == 0 || copy.certificate == make_certificate(copy.height)) << operation_count;
  }
}

TEST_F(FinalityCopyTest, LowerCertificatesKeepTheHeight) {
  open_file(9)->write_certificate(make_certificate(5));
  open_file()->write_certificate(make_certificate(3));
  EXPECT_EQ(scan_height(), 9);
  EXPECT_EQ(scan_node_finality(disk, "data").certificate, make_certificate(5));
}

TEST_F(FinalityCopyTest, DeletedFileIsWrittenAgain) {
  const auto file = open_file();
  disk.remove_file(std::filesystem::path("data") / finality_copy_path);
  file->write_certificate(make_certificate(2));
  file->sync();
  EXPECT_EQ(scan_height(), 2);
}

TEST_F(FinalityCopyTest, OutlivesTheHeaderStore) {
  const auto store = HeaderStore::open(disk, "data/lost-headers", chain.get_context()).value();
  attach_finality_copy(*store, open_file(), 0);
  const FinalityProof proof = chain.make_finality_proof(make_test_headers(chain.get_context().genesis_header, 3));
  store->append(proof);
  store->sync();
  disk.lose_power();
  const auto empty_store = HeaderStore::open(disk, "data/headers", chain.get_context()).value();
  attach_finality_copy(*empty_store, open_file(), 0);
  EXPECT_EQ(get_stored_finality(*empty_store).height, 3);
  EXPECT_EQ(get_stored_finality(*empty_store).certificate, proof.certificate);
}

TEST_F(FinalityCopyTest, PrunedHeightAndSnapshotsAreEvidence) {
  write_pruned_height(disk, "data", chain.get_context().chain_id, 4);
  EXPECT_EQ(scan_height(), 4);
  disk.create_directories("data/snapshots");
  disk.open_file("data/snapshots/00000000000000000007.snapshot", OpenMode::read_write_create);
  EXPECT_EQ(scan_height(), 7);
}

}  // namespace
}  // namespace proofledger
