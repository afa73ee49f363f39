#include "history/snapshot_ids.hpp"

#include <gmock/gmock.h>

#include "history/damaged_snapshot.hpp"
#include "history/snapshot_quarantine.hpp"
#include "ids/modelled_id_store.hpp"
#include "storage/disk_faults.hpp"
#include "support/bad_sector_file.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr const char* snapshot_directory = "data/snapshots";

/// Takes a snapshot as a producer does.
void take_snapshot(FileSystem& disk, ModelledIdStore& ids, uint64_t buffer_size_max) {
  IdFlush flush = ids.start_flush({.buffer_size_max = buffer_size_max});
  const SnapshotInfo info{.height = ids.height,
                          .account_count = ModelledIdStore::account_count,
                          .id_entry_count = flush.get_plan().get_entry_count()};
  const auto writer =
      SnapshotWriter::create(disk, get_snapshot_path(snapshot_directory, ids.height), info, flush.list_files());
  for (auto buckets = flush.write_buckets(4000); !buckets.empty(); buckets = flush.write_buckets(4000)) {
    for (const StoredBucket& bucket : buckets) writer->append_id_bucket(bucket);
  }
  writer->append_accounts(std::vector(info.account_count, Account{.currency = {'U', 'S', 'D'}}));
  writer->commit();
  flush.adopt_pages();
  prune_snapshots(disk, snapshot_directory, 2);
}

Result<IdTries> load_ids(FileSystem& disk, Height height, const IdReadOptions& options = {}) {
  auto reader = SnapshotReader::open(disk, get_snapshot_path(snapshot_directory, height));
  PROOFLEDGER_RETURN_IF_ERROR(reader);
  return read_snapshot_ids(*reader, std::make_shared<IdPageDirectory>(disk, snapshot_directory, 1 << 20), options);
}

std::string verify_snapshot(FileSystem& disk, Height height) {
  return get_error_code(read_snapshot(disk, get_snapshot_path(snapshot_directory, height), [](auto /*accounts*/) {}));
}

class SnapshotIdsTest : public testing::Test {
 protected:
  std::filesystem::path write_one_snapshot(size_t change_count) {
    ids.finalize_block(change_count);
    take_snapshot(disk, ids, 100);
    return get_id_page_file_path(snapshot_directory, list_id_page_files(disk, snapshot_directory).at(0));
  }

  SimulatedFileSystem disk;
  ModelledIdStore ids{disk, snapshot_directory};
};

TEST_F(SnapshotIdsTest, QuarantinedSnapshotWithoutItsPageFileIsRewritten) {
  const std::filesystem::path page_path = write_one_snapshot(1000);
  quarantine_snapshot(disk, get_snapshot_path(snapshot_directory, ids.height));
  const SnapshotFile file = list_snapshot_files(disk, snapshot_directory).at(0);
  ASSERT_EQ(file.height, ids.height);
  const auto read_buckets = [&] {
    BucketReplacements buckets;
    const auto visit = [&](AccountId account_id, const IdNode& bucket, const BucketEntryReader& read_entries) {
      if (auto entries = read_entries()) buckets[{account_id, bucket.prefix.bits}] = std::move(*entries);
      return true;
    };
    EXPECT_TRUE(scan_snapshot_buckets(disk, file.path, visit));
    return buckets;
  };
  const BucketReplacements buckets = read_buckets();
  disk.remove_file(page_path);
  ASSERT_LT(read_buckets().size(), buckets.size());
  ASSERT_TRUE(rewrite_snapshot(disk, file, buckets));
  EXPECT_EQ(verify_snapshot(disk, ids.height), "ok");
  expect_modelled_ids(load_ids(disk, ids.height).value(), ids.models);
}

TEST_F(SnapshotIdsTest, RetainedSnapshotsKeepTheirPages) {
  IdModels previous_models;
  for (size_t round = 0; round < 30; ++round) {
    ids.finalize_block(round % 3 == 0 ? 500 : 5);
    take_snapshot(disk, ids, round % 2 * 3000);
    expect_modelled_ids(load_ids(disk, ids.height, {.verifies_pages = true}).value(), ids.models);
    if (round != 0) expect_modelled_ids(load_ids(disk, ids.height - 1).value(), previous_models);
    previous_models = ids.models;
  }
  EXPECT_LT(list_id_page_files(disk, snapshot_directory).size(), 10);
}

// The ids take several batches of chunks, and the last batch also reads chunks of accounts.
TEST_F(SnapshotIdsTest, ParallelLoadStopsAtTheAccountsAndVerifiesEveryPage) {
  constexpr uint32_t account_count = 120'000;
  const auto make_entries = [](uint64_t account_id) { return IdEntries{{.states = {{account_id + 1, 0}}}}; };
  const auto path = get_snapshot_path(snapshot_directory, 1);
  const auto writer = SnapshotWriter::create(
      disk, path, {.height = 1, .account_count = account_count, .id_entry_count = account_count}, {7});
  IdPageWriter pages(disk, snapshot_directory, 7);
  for (AccountId account_id = 0; account_id < account_count; ++account_id) {
    StoredBucket bucket{.account_id = account_id, .buffer = make_entries(account_id)};
    if (account_id % 100 == 99) {
      bucket.page = {describe_bucket(bucket.buffer).value(), 7, pages.append_page(bucket.buffer), 1};
      bucket.buffer.clear();
    }
    writer->append_id_bucket(bucket);
  }
  pages.commit();
  writer->append_accounts(std::vector(account_count, Account()));
  writer->commit();

  EXPECT_EQ(verify_snapshot(disk, 1), "ok");
  const IdTries tries = load_ids(disk, 1).value();
  for (AccountId account_id = 0; account_id < account_count; ++account_id) {
    ASSERT_EQ(get_id_root_hash(tries.get_root(account_id)), hash_id_subtree(make_entries(account_id)));
  }
  disk.flip_bit(get_id_page_file_path(snapshot_directory, 7), 8 * compute_id_page_size(1) * (account_count / 100 - 1));
  EXPECT_EQ(verify_snapshot(disk, 1), "corrupt");
}

TEST_F(SnapshotIdsTest, LoadedStoreContinues) {
  write_one_snapshot(3000);
  disk.lose_power(PowerLossMode::drop_all);
  ids.store = std::make_shared<IdStore>(load_ids(disk, 1).value(), ids.directory);
  ids.view.emplace(ids.store);
  ids.finalize_block(3000);
  take_snapshot(disk, ids, 5000);
  expect_modelled_ids(load_ids(disk, 2).value(), ids.models);
}

TEST_F(SnapshotIdsTest, PowerLossAtAnyWriteKeepsEveryListedSnapshotIntact) {
  std::map<Height, IdModels> models;
  Height committed_height = 0;
  for_each_crash(
      5,
      [&](SimulatedFileSystem& crashing_disk) {
        committed_height = 0;
        ModelledIdStore crashing_ids(crashing_disk, snapshot_directory);
        for (const size_t change_count : {300, 3, 300, 300}) {
          crashing_ids.finalize_block(change_count);
          models[crashing_ids.height] = crashing_ids.models;
          take_snapshot(crashing_disk, crashing_ids, 50);
          committed_height = crashing_ids.height;
        }
      },
      [&](SimulatedFileSystem& crashed_disk) {
        remove_temporary_snapshots(crashed_disk, snapshot_directory);
        const std::vector<Height> heights = list_snapshots(crashed_disk, snapshot_directory);
        ASSERT_GE(heights.empty() ? 0 : heights.front(), committed_height);
        for (const Height height : heights) {
          const Result<IdTries> tries = load_ids(crashed_disk, height);
          ASSERT_TRUE(tries) << tries.error().message;
          expect_modelled_ids(*tries, models.at(height));
        }
      });
}

TEST_F(SnapshotIdsTest, EveryDamagedByteIsDetected) {
  write_one_snapshot(40);
  const auto expect_corrupt = [](SimulatedFileSystem& damaged_disk, const auto& /*path*/, size_t /*offset*/) {
    EXPECT_EQ(verify_snapshot(damaged_disk, 1), "corrupt");
  };
  for_each_bit_flip(disk.copy_image(), expect_corrupt);
  for_each_truncation(disk.copy_image(), expect_corrupt);
}

TEST_F(SnapshotIdsTest, LoadingReadsNoPageButNeedsTheirFiles) {
  const auto path = write_one_snapshot(500);
  disk.flip_bit(path, 0);
  EXPECT_EQ(get_error_code(load_ids(disk, 1)), "ok");
  disk.open_file(path, OpenMode::read_write_create)->truncate(100);
  EXPECT_EQ(get_error_code(load_ids(disk, 1)), "corrupt");
  disk.remove_file(path);
  EXPECT_EQ(get_error_code(load_ids(disk, 1)), "corrupt");
}

TEST_F(SnapshotIdsTest, PageWithValidChecksumMustMatchItsBucket) {
  ids.finalize_block(1);
  take_snapshot(disk, ids, 0);
  IdPageWriter writer(disk, snapshot_directory, list_id_page_files(disk, snapshot_directory).at(0));
  writer.append_page(IdEntries{{ids.models.begin()->second.list_slots().at(0), {{UINT64_MAX, 1}}}});
  writer.commit();
  EXPECT_EQ(verify_snapshot(disk, 1), "corrupt");
}

TEST_F(SnapshotIdsTest, QuarantinedSnapshotKeepsItsPagesUntilItsHeightIsVerified) {
  const auto page_path = write_one_snapshot(500);
  const auto path = get_snapshot_path(snapshot_directory, 1);
  quarantine_snapshot(disk, path);
  disk.lose_power(PowerLossMode::drop_all);
  EXPECT_THAT(list_snapshots(disk, snapshot_directory), testing::IsEmpty());
  // A second snapshot of that height, which has no pages, must not overwrite the first.
  SnapshotWriter::create(disk, path, {.height = 1})->commit();
  quarantine_snapshot(disk, path);
  EXPECT_FALSE(disk.exists(path));
  for (const Height verified_height : {0, 1}) {
    remove_quarantined_snapshots(disk, snapshot_directory, verified_height);
    prune_snapshots(disk, snapshot_directory, 0);
    EXPECT_EQ(disk.exists(page_path), verified_height == 0);
  }
  EXPECT_THAT(disk.list_directory(snapshot_directory), testing::IsEmpty());
}

TEST_F(SnapshotIdsTest, PagesStayWhileASnapshotCannotBeRead) {
  const auto path = write_one_snapshot(500);
  std::set<uint64_t> bad_offsets{0};
  DecoratedFileSystem unreadable_disk(disk, [&](std::unique_ptr<File> file, const auto& /*path*/) {
    return std::make_unique<BadSectorFile>(std::move(file), bad_offsets);
  });
  remove_temporary_snapshots(unreadable_disk, snapshot_directory);
  raise_format_version(disk, get_snapshot_path(snapshot_directory, 1));
  remove_temporary_snapshots(disk, snapshot_directory);
  EXPECT_TRUE(disk.exists(path));
  disk.remove_file(get_snapshot_path(snapshot_directory, 1));
  remove_temporary_snapshots(disk, snapshot_directory);
  EXPECT_FALSE(disk.exists(path));
}

}  // namespace
}  // namespace proofledger
