#pragma once

// Reading and rewriting a snapshot of which some pages of ids are corrupt, unreadable or missing. Its own file must be
// intact. Blocking. A function fails with "corrupt" or "io_error" otherwise.

#include <map>

#include "history/snapshot.hpp"
#include "ids/stored_bucket.hpp"

namespace proofledger {

struct SnapshotFile {
  Height height = 0;
  std::filesystem::path path;
};

/// Returns the snapshots in `directory`, the quarantined ones included, newest first.
std::vector<SnapshotFile> list_snapshot_files(FileSystem& file_system, const std::filesystem::path& directory);

/// Returns the entries of a bucket, or nothing if its page is unusable.
using BucketEntryReader = std::function<std::optional<IdEntries>()>;
/// Returns false to end the scan.
using BucketVisitor = std::function<bool(AccountId, const IdNode& bucket, const BucketEntryReader& read_entries)>;

/// Visits the buckets of the snapshot at `path` by ascending account and slot.
Status scan_snapshot_buckets(FileSystem& file_system, const std::filesystem::path& path, const BucketVisitor& visit);

/// The entries of some buckets, by account and by the bits of the bucket's prefix.
using BucketReplacements = std::map<AccountSlot, IdEntries>;

/// Writes the snapshot of `file` again under its regular name, with `replacements` instead of those buckets' pages.
Status rewrite_snapshot(FileSystem& file_system, const SnapshotFile& file, const BucketReplacements& replacements);

}  // namespace proofledger
