// The id chunks of a snapshot, which come from another holder. Accepted chunks must be stored and served unchanged.

#include <ranges>

#include "fuzz/targets.hpp"
#include "history/snapshot_ids.hpp"
#include "recovery/id_download.hpp"
#include "simulator/simulated_file_system.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr const char* snapshot_directory = "/data/snapshots";
constexpr uint32_t account_count = 3;
constexpr uint64_t page_file_number = 7;

struct IdTransfer {
  uint64_t entry_count = 0;
  std::vector<Bytes> chunks;
};

/// The slots start with `first_byte`, and `entry_count` must be at most 256.
Bytes encode_bucket(AccountId account_id, uint8_t first_byte, size_t entry_count) {
  BucketEntries bucket{account_id, IdEntries(entry_count)};
  for (size_t index = 0; index < entry_count; ++index) {
    IdEntry& entry = bucket.entries[index];
    entry.slot.bytes[0] = first_byte;
    entry.slot.bytes[1] = static_cast<uint8_t>(index);
    entry.states.set_state(index % 64, AttemptState::applied);
  }
  return encode(bucket);
}

std::vector<IdTransfer> make_transfers() {
  Bytes two_buckets = encode_bucket(0, 0, 2);
  std::ranges::copy(encode_bucket(2, 0xff, 9), std::back_inserter(two_buckets));
  return {{1, {encode_bucket(1, 0, 1)}},
          {11, {two_buckets}},
          {130, {encode_bucket(1, 0, 128), encode_bucket(1, 0x40, 1), encode_bucket(1, 0x80, 1)}}};
}

void check_stored_ids(FileSystem& disk, const std::filesystem::path& path, const IdTransfer& transfer,
                      const IdDownload& download) {
  const Result<SnapshotInfo> info = read_snapshot(disk, path, [](auto /*accounts*/) {});
  PROOFLEDGER_ASSERT(info.has_value(), "the snapshot of accepted chunks is invalid: {}", info.error().message);
  SnapshotReader reader = SnapshotReader::open(disk, path).value();
  const auto directory = std::make_shared<IdPageDirectory>(disk, snapshot_directory, /*cache_size=*/0);
  SnapshotBucketReader buckets = SnapshotBucketReader::open(reader, directory).value();
  std::array<IdEntries, account_count> account_entries;
  Writer served_bytes;
  while (!buckets.is_at_end()) {
    const BucketEntries bucket = buckets.read_entries().value();
    served_bytes.write(bucket);
    std::ranges::copy(bucket.entries, std::back_inserter(account_entries.at(bucket.account_id)));
  }
  PROOFLEDGER_ASSERT(std::ranges::equal(served_bytes.get_bytes(), std::views::join(transfer.chunks)),
                     "the stored buckets differ from the accepted chunks");
  for (AccountId account_id = 0; account_id < account_count; ++account_id) {
    const IdEntries& entries = account_entries[account_id];
    PROOFLEDGER_ASSERT(are_valid_entries(entries), "the entries of account {} are invalid", account_id);
    const auto expected_root = entries.empty() ? std::nullopt : std::optional(hash_id_subtree(entries));
    PROOFLEDGER_ASSERT(download.get_root(account_id) == expected_root,
                       "the id root of account {} does not match its entries", account_id);
  }
}

bool run_transfer(const IdTransfer& transfer) {
  if (transfer.entry_count == 0) return false;
  SimulatedFileSystem disk;
  const SnapshotInfo info{.height = 1, .account_count = account_count, .id_entry_count = transfer.entry_count};
  const std::filesystem::path path = get_snapshot_path(snapshot_directory, info.height);
  IdDownload download(disk, snapshot_directory, info, page_file_number);
  const auto writer = SnapshotWriter::create(disk, path, info, {page_file_number});
  for (const Bytes& chunk : transfer.chunks) {
    if (!download.append_chunk(chunk, *writer)) return false;
  }
  if (!download.is_complete()) return false;
  writer->append_accounts(make_test_accounts(account_count));
  writer->commit();
  check_stored_ids(disk, path, transfer, download);
  return true;
}

}  // namespace

FuzzTarget make_id_download_target() {
  return make_value_target<IdTransfer>("snapshot_id_chunks", make_transfers, run_transfer);
}

}  // namespace proofledger
