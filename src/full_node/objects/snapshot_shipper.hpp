#pragma once

#include <deque>

#include "objects/block_shipper.hpp"

namespace proofledger {

/// Copies snapshots to one store, in parts that are named by their hash. A page file that several snapshots share is
/// read and uploaded once. Blocking; one call at a time.
class SnapshotShipper {
 public:
  SnapshotShipper(const LocalChain& chain, ObjectStore& store, FileSystem& file_system,
                  std::filesystem::path snapshot_directory)
      : chain_(chain), store_(store), file_system_(file_system), directory_(std::move(snapshot_directory)) {}

  /// Ships the next parts of the unfinished snapshot, even if it was deleted meanwhile, or else starts the one at
  /// `height`. Returns the height of the snapshot once the store has all of it. A failure abandons it.
  Result<std::optional<Height>> ship_next_parts(Height height);
  /// Checks the list and the next parts of the last shipped snapshot. After damage, ship_next_parts() replaces what it
  /// has found, even for the same height. After a failure of the store, the next call repeats the same requests.
  Status verify_next_parts();
  uint64_t get_uploaded_size() const { return uploaded_size_; }

 private:
  static constexpr unsigned step_part_count = 4;

  struct PendingPart {
    std::shared_ptr<const File> file;
    uint64_t offset = 0;
    /// Points into `parts_`. It is zero until the part was read.
    Hash* hash = nullptr;
  };

  Result<std::optional<Height>> run_step(Height height);
  /// Plans the upload of the snapshot at name_.
  Status open_files();
  /// Resizes `part_hashes` for the file at `path`, and appends its parts to `pending_parts_`.
  void add_parts(const std::filesystem::path& path, std::vector<Hash>& part_hashes);
  Status ship_part(const PendingPart& part);
  Status verify_parts(const SnapshotParts& parts);

  const LocalChain chain_;
  const ObjectKeys& keys_ = chain_.block_store.get_keys();
  ObjectStore& store_;
  FileSystem& file_system_;
  const std::filesystem::path directory_;
  WorkerPool pool_{step_part_count};
  /// Of the unfinished or the last snapshot.
  HeaderName name_;
  SnapshotParts parts_;
  std::deque<PendingPart> pending_parts_;
  HeaderName shipped_name_;
  uint64_t verification_count_ = 0;
  /// The store's list proves nothing until a snapshot is shipped again.
  bool has_found_damage_ = false;
  std::optional<Hash> damaged_part_hash_;
  std::atomic<uint64_t> uploaded_size_ = 0;
};

}  // namespace proofledger
