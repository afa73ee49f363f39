#include "history/snapshot.hpp"

#include <gmock/gmock.h>

#include "history/snapshot_limits.hpp"
#include "storage/disk_faults.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;

constexpr const char* snapshot_directory = "data/snapshots";

std::vector<Account> make_accounts(size_t count) {
  SeededRandom random(count);
  std::vector<Account> accounts(count);
  for (Account& account : accounts) {
    random.fill_bytes(account.key.bytes);
    account.balance = random.draw_index(amount_max);
    account.currency = {'U', 'S', 'D'};
    account.is_registrar = random.draw_chance(10);
    account.next_nonce = random.draw_index(100);
    if (random.draw_chance(10)) account.used_nonces = {{200, 210}, {300, 300}};
  }
  return accounts;
}

void write_snapshot(FileSystem& disk, Height height, std::span<const Account> accounts) {
  const auto writer = SnapshotWriter::create(disk, get_snapshot_path(snapshot_directory, height),
                                             {height, static_cast<uint32_t>(accounts.size())});
  writer->append_accounts(accounts.first(accounts.size() / 3));
  writer->append_accounts(accounts.subspan(accounts.size() / 3));
  writer->commit();
}

/// Returns the error code, or "ok". Whatever the reader delivers must be a prefix of `expected`.
std::string verify_snapshot(FileSystem& disk, Height height, std::span<const Account> expected) {
  size_t delivered_count = 0;
  const auto info = read_snapshot(disk, get_snapshot_path(snapshot_directory, height), [&](auto chunk) {
    ASSERT_LE(delivered_count + chunk.size(), expected.size());
    EXPECT_TRUE(std::ranges::equal(chunk, expected.subspan(delivered_count, chunk.size())));
    delivered_count += chunk.size();
  });
  if (info) {
    EXPECT_EQ(info->height, height);
    EXPECT_EQ(info->account_count, expected.size());
    EXPECT_EQ(delivered_count, expected.size());
  }
  return get_error_code(info);
}

TEST(SnapshotTest, LargestAccountIsWithinItsLimitAndReadsBack) {
  constexpr Nonce first_page_nonce = Nonce{1} << 63;
  NonceTree tree;
  for (Nonce nonce = first_page_nonce; tree.can_insert_nonces({nonce, nonce}); nonce += 512)
    tree.insert_nonces({nonce, nonce});
  const NonceRange prefix{0, first_page_nonce - 2};
  ASSERT_TRUE(tree.can_insert_nonces(prefix));
  tree.insert_nonces(prefix);
  std::vector accounts{
      Account{.salt = 1, .omitted_nonces = {all_nonces}, .nonce_tree = tree.encode_nodes({all_nonces})}};
  for (; accounts[0].balance < open_reservation_count_max; ++accounts[0].balance) {
    accounts[0].reservations.insert({{.recipient = static_cast<AccountId>(accounts[0].balance), .amount = 1}});
  }
  EXPECT_LE(tree.get_leaf_count(), stored_leaf_count_max);
  EXPECT_LE(encode(accounts[0]).size(), account_size_max);
  EXPECT_GT(encode(accounts[0]).size(), account_size_max * 99 / 100);
  SimulatedFileSystem disk;
  write_snapshot(disk, 7, accounts);
  EXPECT_EQ(verify_snapshot(disk, 7, accounts), "ok");
}

TEST(SnapshotTest, ParallelReadGivesEachConsumerAllAccountsOrAPrefixBeforeAnError) {
  const std::vector<Account> accounts = make_accounts(200'000);
  const std::filesystem::path path = get_snapshot_path(snapshot_directory, 7);
  SimulatedFileSystem disk;
  write_snapshot(disk, 7, accounts);
  const auto read_in_parallel = [&] {
    std::array<std::vector<Account>, 2> copies;
    std::vector<AccountConsumer> consumers;
    consumers.reserve(copies.size());
    for (std::vector<Account>& copy : copies) {
      consumers.emplace_back([&copy](auto chunk) { copy.insert(copy.end(), chunk.begin(), chunk.end()); });
    }
    const Status status = SnapshotReader::open(disk, path)->read_accounts(consumers, /*thread_count=*/4);
    for (const std::vector<Account>& copy : copies) {
      EXPECT_TRUE(std::ranges::equal(copy, std::span(accounts).first(std::min(copy.size(), accounts.size()))));
      EXPECT_EQ(copy.size() == accounts.size(), status.has_value());
    }
    return get_error_code(status);
  };
  EXPECT_EQ(read_in_parallel(), "ok");
  disk.flip_bit(path, uint64_t{10'000'000} * 8);
  EXPECT_EQ(read_in_parallel(), "corrupt");
}

TEST(SnapshotTest, ReadsBackAnyNumberOfAccounts) {
  for (const size_t count : {0, 1, 100, 20'000}) {
    SimulatedFileSystem disk;
    const auto accounts = make_accounts(count);
    write_snapshot(disk, 7, accounts);
    disk.lose_power(PowerLossMode::drop_all);
    EXPECT_EQ(verify_snapshot(disk, 7, accounts), "ok");
  }
}

TEST(SnapshotTest, SyncsWhileItWrites) {
  SimulatedFileSystem disk;
  MeteredFileSystem metered(disk);
  uint64_t synced_size = 0;
  metered.on_sync = [&] {
    EXPECT_LE(disk.get_used_size() - std::exchange(synced_size, disk.get_used_size()), 9 << 20);
  };
  write_snapshot(metered, 1, make_accounts(400'000));
  EXPECT_GT(synced_size, 20 << 20);
}

TEST(SnapshotTest, CrashLeavesTheNewSnapshotAbsentOrComplete) {
  const auto accounts = make_accounts(10'000);
  Height committed_height = 0;
  const auto workload = [&](FileSystem& disk) {
    committed_height = 0;
    for (const Height height : {1, 2}) {
      write_snapshot(disk, height, accounts);
      committed_height = height;
      prune_snapshots(disk, snapshot_directory, 1);
    }
  };
  for_each_crash(8, workload, [&](SimulatedFileSystem& disk) {
    prune_snapshots(disk, snapshot_directory, 1);
    disk.lose_power();
    const auto heights = list_snapshots(disk, snapshot_directory);
    EXPECT_GE(heights.empty() ? 0 : heights.front(), committed_height);
    for (const Height height : heights) EXPECT_EQ(verify_snapshot(disk, height, accounts), "ok");
  });
}

TEST(SnapshotTest, ReplacesAnAbandonedTemporaryFile) {
  SimulatedFileSystem disk;
  SnapshotWriter::create(disk, get_snapshot_path(snapshot_directory, 1), {1, 20'000})
      ->append_accounts(make_accounts(10'000));
  write_snapshot(disk, 1, make_accounts(5));
  EXPECT_EQ(verify_snapshot(disk, 1, make_accounts(5)), "ok");
}

TEST(SnapshotTest, DetectsEveryBitFlipAndTruncation) {
  SimulatedFileSystem disk;
  const auto accounts = make_accounts(30);
  write_snapshot(disk, 1, accounts);
  const auto verify = [&](FileSystem& damaged_disk, const auto&, size_t) {
    EXPECT_EQ(verify_snapshot(damaged_disk, 1, accounts), "corrupt");
  };
  for_each_bit_flip(disk.copy_image(), verify);
  for_each_truncation(disk.copy_image(), verify);
}

TEST(SnapshotTest, DetectsTruncationBetweenChunks) {
  SimulatedFileSystem disk;
  const auto accounts = make_accounts(5000);
  write_snapshot(disk, 1, accounts);
  const auto file = disk.open_file(get_snapshot_path(snapshot_directory, 1), OpenMode::read_write_create);
  while (file->get_size() != 0) {
    file->truncate(file->get_size() - RecordLog::frame_size);
    ASSERT_EQ(verify_snapshot(disk, 1, accounts), "corrupt");
  }
}

TEST(SnapshotTest, NamesMissingFileAndNewerVersion) {
  SimulatedFileSystem disk;
  EXPECT_EQ(verify_snapshot(disk, 1, {}), "not_found");
  write_snapshot(disk, 1, {});
  // A snapshot without ids has the format before the newest.
  raise_format_version(disk, get_snapshot_path(snapshot_directory, 1));
  raise_format_version(disk, get_snapshot_path(snapshot_directory, 1));
  EXPECT_EQ(verify_snapshot(disk, 1, {}), "format_version_unsupported");
}

TEST(SnapshotTest, PruningKeepsNewestSnapshotsAndUnknownFiles) {
  SimulatedFileSystem disk;
  EXPECT_THAT(list_snapshots(disk, snapshot_directory), ElementsAre());
  for (const Height height : {9, 100, 0, 10}) write_snapshot(disk, height, {});
  SnapshotWriter::create(disk, get_snapshot_path(snapshot_directory, 200), {200, 1});
  disk.open_file(std::filesystem::path(snapshot_directory) / "5.snapshot", OpenMode::read_write_create);
  EXPECT_THAT(list_snapshots(disk, snapshot_directory), ElementsAre(100, 10, 9, 0));
  prune_snapshots(disk, snapshot_directory, 2);
  EXPECT_THAT(disk.list_directory(snapshot_directory),
              ElementsAre("00000000000000000010.snapshot", "00000000000000000100.snapshot", "5.snapshot"));
}

TEST(SnapshotTest, PruningKeepsTheSnapshotsOfABackfill) {
  SimulatedFileSystem disk;
  for (const Height height : {10, 20, 30, 40, 50, 60, 70}) write_snapshot(disk, height, {});
  prune_snapshots(disk, snapshot_directory, 2, 20);
  EXPECT_THAT(list_snapshots(disk, snapshot_directory), ElementsAre(70, 60, 40, 30, 20));
  prune_snapshots(disk, snapshot_directory, 2, 69);
  EXPECT_THAT(list_snapshots(disk, snapshot_directory), ElementsAre(70, 60));
}

TEST(SnapshotTest, PruningKeepsTheStagingDirectoryOfARestore) {
  SimulatedFileSystem disk;
  disk.create_directories(std::filesystem::path(snapshot_directory) / "restore.tmp");
  prune_snapshots(disk, snapshot_directory, 2);
  EXPECT_THAT(disk.list_directory(snapshot_directory), ElementsAre("restore.tmp"));
}

TEST(SnapshotTest, RejectsAnInvalidAccountWithAValidChecksum) {
  SimulatedFileSystem disk;
  auto accounts = make_accounts(3);
  accounts[1].balance = amount_max + 1;
  write_snapshot(disk, 7, accounts);
  EXPECT_EQ(verify_snapshot(disk, 7, accounts), "corrupt");
}

}  // namespace
}  // namespace proofledger
