#pragma once

// Reading the ids of a snapshot, which precede its accounts. Blocking. An unreadable file or page throws IoError, and a
// corrupt or missing one fails with "corrupt".

#include <deque>

#include "history/snapshot.hpp"
#include "ids/id_page_file.hpp"
#include "ids/stored_bucket.hpp"

namespace proofledger {

/// Decodes the buckets, and opens no page file.
class StoredBucketReader {
 public:
  /// `reader` must be at its first bucket, and outlive this object.
  explicit StoredBucketReader(SnapshotReader& reader)
      : reader_(&reader), missing_entry_count_(reader.get_info().id_entry_count) {}

  bool is_at_end() const { return missing_entry_count_ == 0 && buckets_.empty(); }
  Result<StoredBucket> read_bucket();
  /// Returns the buckets that read_bucket() returns next without a read of the file.
  const std::deque<StoredBucket>& get_decoded_buckets() const { return buckets_; }
  /// Returns the buckets of each of the next 1 to `count_max` chunks, which `workers` decode. It must not follow
  /// read_bucket().
  Result<std::vector<std::vector<StoredBucket>>> read_chunks(size_t count_max, WorkerPool& workers);

 private:
  SnapshotReader* reader_;
  /// The entries of the chunks that have not been read.
  uint64_t missing_entry_count_;
  /// The rest of the last record.
  std::deque<StoredBucket> buckets_;
};

class SnapshotBucketReader {
 public:
  /// `reader` must be at its first bucket, and outlive this object. Opens the page files, so that they stay readable.
  static Result<SnapshotBucketReader> open(SnapshotReader& reader, const std::shared_ptr<IdPageDirectory>& directory);

  bool is_at_end() const { return buckets_.is_at_end(); }
  /// Returns the account and the next bucket. It reads no page.
  Result<std::pair<AccountId, IdBucketPtr>> read_bucket();
  /// Returns the entries of the next bucket, and starts the reads of the following pages.
  Result<BucketEntries> read_entries();

 private:
  SnapshotBucketReader(SnapshotReader& reader, BucketLoader loader) : buckets_(reader), loader_(std::move(loader)) {}

  void prefetch_pages();

  StoredBucketReader buckets_;
  BucketLoader loader_;
  /// The number of leading decoded buckets that prefetch_pages() has visited.
  size_t prefetched_count_ = 0;
};

struct IdReadOptions {
  /// Also reads every page, and compares each bucket with its hash.
  bool verifies_pages = false;
  /// See IdTriesBuilder.
  bool keeps_nodes = true;
};

/// Uses all cores. `reader` must be at its first bucket. The caller verifies the roots, as part of the state root.
Result<IdTries> read_snapshot_ids(SnapshotReader& reader, const std::shared_ptr<IdPageDirectory>& directory,
                                  const IdReadOptions& options);

}  // namespace proofledger
