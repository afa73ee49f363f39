#include "history/damaged_snapshot.hpp"

#include "history/snapshot_ids.hpp"
#include "history/snapshot_quarantine.hpp"

namespace proofledger {
namespace {

/// Returns those of the snapshot's page files that exist.
std::vector<uint64_t> list_present_files(const FileSystem& file_system, const std::filesystem::path& directory,
                                         const SnapshotReader& reader) {
  std::vector<uint64_t> numbers = reader.get_page_files();
  std::erase_if(numbers,
                [&](uint64_t number) { return !file_system.exists(get_id_page_file_path(directory, number)); });
  return numbers;
}

std::optional<IdEntries> read_verified_entries(const BucketLoader& loader, const StoredBucket& stored) try {
  const Result<IdBucketPtr> bucket = loader.load_bucket(stored);
  if (!bucket) return std::nullopt;
  IdEntries entries = (*bucket)->read_uncached_entries();
  if (const Result<IdNode> node = describe_bucket(entries); !node || *node != (*bucket)->get_node())
    return std::nullopt;
  return entries;
} catch (const IdPageError&) {
  return std::nullopt;
}

}  // namespace

std::vector<SnapshotFile> list_snapshot_files(FileSystem& file_system, const std::filesystem::path& directory) {
  std::vector<SnapshotFile> files;
  for (const Height height : list_snapshots(file_system, directory)) {
    files.push_back({height, get_snapshot_path(directory, height)});
  }
  for (const std::filesystem::path& path : list_quarantined_snapshots(file_system, directory)) {
    files.push_back({std::stoull(path.stem()), path});
  }
  std::ranges::stable_sort(files, std::greater(), &SnapshotFile::height);
  return files;
}

Status scan_snapshot_buckets(FileSystem& file_system, const std::filesystem::path& path,
                             const BucketVisitor& visit) try {
  auto reader = SnapshotReader::open(file_system, path);
  PROOFLEDGER_RETURN_IF_ERROR(reader);
  const BucketLoader loader(std::make_shared<IdPageDirectory>(file_system, path.parent_path(), /*cache_size=*/0),
                            list_present_files(file_system, path.parent_path(), *reader));
  for (StoredBucketReader buckets(*reader); !buckets.is_at_end();) {
    const Result<StoredBucket> stored = buckets.read_bucket();
    PROOFLEDGER_RETURN_IF_ERROR(stored);
    const Result<IdNode> node = stored->page ? stored->page->bucket : describe_bucket(stored->buffer);
    PROOFLEDGER_RETURN_IF_ERROR(node);
    if (!node->prefix.is_valid()) return make_error("corrupt", "{} has a malformed bucket", path.string());
    if (!visit(stored->account_id, *node, [&] { return read_verified_entries(loader, *stored); })) break;
  }
  return {};
} catch (const IoError& error) {
  return make_error("io_error", "{}", error.what());
}

Status rewrite_snapshot(FileSystem& file_system, const SnapshotFile& file, const BucketReplacements& replacements) try {
  const std::filesystem::path directory = file.path.parent_path();
  auto reader = SnapshotReader::open(file_system, file.path);
  PROOFLEDGER_RETURN_IF_ERROR(reader);
  const uint64_t id_size = file_system.open_file(file.path, OpenMode::read_only)->get_size() +
                           (replacements.size() * compute_id_page_size(id_bucket_entry_count_max));
  PROOFLEDGER_RETURN_IF_ERROR(check_snapshot_space(file_system, directory, /*account_count=*/0, id_size));
  const auto writer = SnapshotWriter::create(file_system, get_snapshot_path(directory, file.height), reader->get_info(),
                                             list_present_files(file_system, directory, *reader));
  for (StoredBucketReader buckets(*reader); !buckets.is_at_end();) {
    Result<StoredBucket> stored = buckets.read_bucket();
    PROOFLEDGER_RETURN_IF_ERROR(stored);
    if (stored->page) {
      const auto replacement = replacements.find({stored->account_id, stored->page->bucket.prefix.bits});
      if (replacement != replacements.end())
        *stored = {.account_id = stored->account_id, .buffer = replacement->second};
    }
    writer->append_id_bucket(*stored);
  }
  PROOFLEDGER_RETURN_IF_ERROR(
      reader->read_accounts([&](std::span<const Account> accounts) { writer->append_accounts(accounts); }));
  writer->commit();
  return {};
} catch (const IoError& error) {
  return make_error("io_error", "{}", error.what());
}

}  // namespace proofledger
