#pragma once

#include "history/snapshot.hpp"
#include "ids/id_page_file.hpp"
#include "ids/stored_bucket.hpp"

namespace proofledger {

/// Stores the ids of a downloaded snapshot in one page file, except for the smallest buckets. It keeps one hash for
/// each account in memory. Blocking.
class IdDownload {
 public:
  /// `info` must have ids. See IdPageWriter for `file_number`.
  IdDownload(FileSystem& file_system, const std::filesystem::path& directory, const SnapshotInfo& info,
             uint64_t file_number);

  /// `chunk` is untrusted: the encodings of the next BucketEntries. Fails with "corrupt".
  Status append_chunk(ByteSpan chunk, SnapshotWriter& snapshot);
  uint64_t get_missing_entry_count() const { return missing_entry_count_; }
  /// Returns true once all entries are durable.
  bool is_complete() const { return roots_.has_value(); }
  /// Only once is_complete().
  std::optional<Hash> get_root(AccountId account_id) const {
    return get_id_root_hash(roots_.value().get_root(account_id));
  }

 private:
  IdPageWriter pages_;
  IdTriesBuilder builder_;
  uint64_t missing_entry_count_;
  std::optional<IdTries> roots_;
};

}  // namespace proofledger
