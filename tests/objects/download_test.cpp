#include "history/snapshot.hpp"
#include "objects/object_fixture.hpp"
#include "objects/snapshot_shipper.hpp"

namespace proofledger {
namespace {

class DownloadTest : public ObjectTest {
 protected:
  /// Returns the directory of the snapshot.
  static std::filesystem::path write_snapshot(TestHolder& source, Height height, uint32_t account_count = 3) {
    const std::filesystem::path snapshot_directory = source.directory.get_path() / "snapshots";
    source.file_system.create_directories(snapshot_directory);
    const auto writer = SnapshotWriter::create(source.file_system, get_snapshot_path(snapshot_directory, height),
                                               {height, account_count});
    const std::vector<Account> accounts = make_test_accounts(1);
    for (uint32_t index = 0; index < account_count; ++index) writer->append_accounts(accounts);
    writer->commit();
    return snapshot_directory;
  }

  void ship_snapshot(TestHolder& source, Height height, uint32_t account_count = 3) {
    const std::filesystem::path snapshot_directory = write_snapshot(source, height, account_count);
    SnapshotShipper shipper(source.get_local_chain(), get_store(), source.file_system, snapshot_directory);
    while (!shipper.ship_next_parts(height).value()) std::filesystem::remove_all(snapshot_directory);
  }
};

TEST_F(DownloadTest, StopsAtTheChosenHeight) {
  holder.append_blocks(10);
  holder.append_blocks(100);
  holder.end_epoch();
  ship_chain(holder);
  for (const auto& [height, final_height] : std::map<Height, Height>{{3, 0}, {10, 10}, {12, 10}, {110, 110}}) {
    const DownloadReport report = download({.height = height}).value();
    EXPECT_EQ(make_header_name(report.last_header), holder.get_name(height));
    EXPECT_EQ(report.backup.inventory.final_height, final_height);
    EXPECT_EQ(report.backup.inventory.epoch, 0);
    const auto blocks =
        BlockStore::open(holder.file_system, output_directory / "data/blocks", chain.get_context().chain_id);
    EXPECT_EQ(blocks.value()->list_blocks(1).back(), holder.get_key(height));
  }
  EXPECT_EQ(get_error_code(download({.height = 112})), "history_missing");
}

TEST_F(DownloadTest, LastCertificateCommitsNoBlockAboveTheDownload) {
  for (int count = 0; count < 6; ++count) holder.append_blocks(1);
  // As in version 0.1.0, each certificate also commits the block two heights above the one that it finalizes.
  TestHolder old_holder(stores);
  for (Height height = 1; height <= 4; ++height) {
    FinalityProof proof = chain.make_finality_proof({holder.header_store->read_header(height).value()});
    Vote vote = proof.certificate.vote;
    vote.tip = make_reference(holder.header_store->read_header(height + 2).value());
    proof.certificate = chain.make_quorum_certificate(vote);
    old_holder.block_store->append_blocks(make_test_branch(old_holder.get_key(height - 1), 1));
    old_holder.header_store->append(proof);
  }
  ship_chain(old_holder);
  // The height 0 selects the end of the stores.
  for (const auto& [height, final_height] : std::map<Height, Height>{{0, 2}, {2, 0}, {3, 1}}) {
    const DownloadReport report = download({.height = height}).value();
    EXPECT_EQ(make_header_name(report.last_header), holder.get_name(final_height + 2));
    EXPECT_EQ(report.backup.inventory.final_height, final_height);
  }
}

TEST_F(DownloadTest, EmptyStoresHaveNoHistory) {
  EXPECT_EQ(get_error_code(download()), "history_missing");
}

TEST_F(DownloadTest, DamagedBlockNeedsAnIntactCopy) {
  holder.append_blocks(3, 0, 100);
  for (const size_t index : {0, 1}) ship_chain(holder, index);
  get_block_object(0, 3)[60] ^= 1;
  EXPECT_TRUE(download().value().backup.inventory.is_complete());
  get_block_object(1, 3) = get_block_object(1, 2);
  EXPECT_EQ(get_error_code(download()), "object_damaged");
  EXPECT_EQ(get_error_code(verify_backup(output_directory)), "backup_incomplete");
}

TEST_F(DownloadTest, MissingBlockBelowTheSnapshotMakesTheBackupIncomplete) {
  for (int count = 0; count < 3; ++count) holder.append_blocks(5);
  ship_chain(holder);
  ship_snapshot(holder, 10);
  get_store().objects.erase(keys.get_block_key(holder.get_key(9)));
  const BackupInventory inventory = download().value().backup.inventory;
  EXPECT_FALSE(inventory.is_complete());
  EXPECT_EQ(inventory.missing_block_count, 1);
  EXPECT_EQ(inventory.final_height, 15);
  get_store().objects.erase(keys.get_block_key(holder.get_key(11)));
  EXPECT_EQ(get_error_code(download()), "object_damaged");
}

TEST_F(DownloadTest, RunOfAnotherHeaderIsRefused) {
  TestHolder other(stores);
  holder.append_blocks(3, 1);
  other.append_blocks(3, 2);
  ship_chain(other);
  ship_chain(holder, 0, 7);
  get_store().objects.at(keys.get_run_key(holder.get_name(3))) =
      get_store().objects.at(keys.get_run_key(other.get_name(3)));
  EXPECT_EQ(get_error_code(download()), "object_damaged");
}

TEST_F(DownloadTest, CertificateWithoutAQuorumIsRefused) {
  holder.append_blocks(3);
  ship_chain(holder);
  Bytes& content = get_store().objects.at(keys.get_run_key(holder.get_name(3)));
  HeaderRun run = decode_object<HeaderRun>(content).value();
  std::optional<QuorumCertificate>& certificate = run.entries.back().certificate;
  certificate = chain.make_quorum_certificate(certificate.value().vote, std::vector<uint32_t>{0});
  content = seal_object(encode(run));
  EXPECT_EQ(get_error_code(download()), "object_damaged");
}

TEST_F(DownloadTest, TakesTheNewestIntactSnapshotOfItsBranch) {
  TestHolder other(stores);
  holder.append_blocks(10);
  holder.append_blocks(10);
  other.append_blocks(20, 1);
  ship_chain(holder);
  ship_snapshot(other, 19);
  ship_snapshot(holder, 5);
  ship_snapshot(holder, 15);
  EXPECT_EQ(download().value().backup.inventory.snapshot_height, 15);
  EXPECT_EQ(download({.height = 10}).value().backup.inventory.snapshot_height, 5);
  const Bytes& content = get_store().objects.at(keys.get_snapshot_key(holder.get_name(15)));
  get_store().objects.at(keys.get_part_key(decode_object<SnapshotParts>(content).value().part_hashes[0]))[200] ^= 1;
  EXPECT_EQ(download().value().backup.inventory.snapshot_height, 5);
}

TEST_F(DownloadTest, LargeSnapshotShipsWholeAfterItsFileIsDeleted) {
  holder.append_blocks(1);
  ship_chain(holder);
  ship_snapshot(holder, 1, 800'000);
  EXPECT_FALSE(std::filesystem::exists(holder.directory.get_path() / "snapshots"));
  EXPECT_EQ(download().value().backup.inventory.snapshot_height, 1);
}

TEST_F(DownloadTest, ShippedSnapshotIsRepairedAfterExpiryOrDamage) {
  holder.append_blocks(1);
  ship_chain(holder);
  SnapshotShipper shipper(holder.get_local_chain(), get_store(), holder.file_system, write_snapshot(holder, 1));
  ASSERT_EQ(shipper.ship_next_parts(1).value(), 1);
  auto& objects = get_store().objects;
  const std::string list_key = keys.get_snapshot_key(holder.get_name(1));
  const std::string part_key =
      keys.get_part_key(decode_object<SnapshotParts>(objects[list_key]).value().part_hashes[0]);
  for (const std::string& key : {list_key, part_key}) {
    for (const bool is_expired : {true, false}) {
      objects.at(key)[1] ^= 1;
      if (is_expired) objects.erase(key);
      for (size_t count = 0; shipper.verify_next_parts(); ++count) ASSERT_LT(count, 100);
      ASSERT_EQ(shipper.ship_next_parts(1).value(), 1);
      EXPECT_EQ(download().value().backup.inventory.snapshot_height, 1);
    }
  }
}

TEST_F(DownloadTest, StoreFailureDoesNotOmitTheSnapshot) {
  holder.append_blocks(1);
  ship_chain(holder);
  ship_snapshot(holder, 1);
  get_store().unreadable_text = "/parts/";
  EXPECT_EQ(get_error_code(download()), "object_store_failed");
}

TEST_F(DownloadTest, RepetitionReusesTheBlocksOfAnInterruptedDownload) {
  holder.append_blocks(100);
  holder.append_blocks(900);
  ship_chain(holder);
  for (const Height height : {1000, 100}) {
    get_store().unreadable_text = keys.get_block_key(holder.get_key(990));
    ASSERT_EQ(get_error_code(download()), "object_store_failed");
    get_store().unreadable_text.clear();
    get_store().read_count = 0;
    const DownloadOptions options{.output_directory = output_directory, .height = height};
    ASSERT_EQ(get_error_code(download_backup(stores, chain.get_shared_context(), options)), "ok");
    EXPECT_LT(get_store().read_count, 200);
    EXPECT_TRUE(verify_backup(output_directory).value().inventory.is_complete());
    EXPECT_EQ(get_error_code(download_backup(stores, chain.get_shared_context(), options)), "output_invalid");
    const auto blocks =
        BlockStore::open(holder.file_system, output_directory / "data/blocks", chain.get_context().chain_id);
    EXPECT_EQ(blocks.value()->list_blocks(1).size(), height);
  }
}

TEST_F(DownloadTest, SkipsOnlyTheSegmentsBelowTheSnapshot) {
  holder.append_blocks(2100);
  ship_chain(holder);
  ship_snapshot(holder, 2000);
  const BackupInventory inventory = download({.skips_old_blocks = true}).value().backup.inventory;
  EXPECT_EQ(inventory.offloaded_height, 1024);
  EXPECT_EQ(inventory.missing_segment_count, 1);
  EXPECT_EQ(inventory.missing_block_count, 1024);
  EXPECT_EQ(inventory.last_missing_block_height, 1024);
  EXPECT_FALSE(inventory.is_complete());
}

}  // namespace
}  // namespace proofledger
