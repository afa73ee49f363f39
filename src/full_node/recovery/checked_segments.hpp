#pragma once

#include "recovery/recovery_context.hpp"
#include "storage/segment_directory.hpp"

namespace proofledger {

/// The file `checked-segments`. For each old segment that was found to list a block for every final header, it has the
/// inodes and sizes of the block, header and certificate files. While those are unchanged, a start need not repeat the
/// comparison. Blocking, for one thread at a time.
class CheckedSegments {
 public:
  /// `segment_height_count` is that of the blocks. Returns null while a directory or the file cannot be opened.
  static std::unique_ptr<CheckedSegments> open(const RecoveryContext& context, const Hash& chain_id,
                                               uint64_t segment_height_count);
  CheckedSegments(FileSystem& file_system, const HeaderStore& header_store, SegmentDirectory blocks,
                  SegmentDirectory headers, RecordLog log, uint64_t segment_height_count);

  /// Returns nothing if a file of the segment is missing or cannot be opened.
  std::optional<Hash> compute_fingerprint(Height first_height) const;
  bool is_complete(Height first_height) const;
  /// `fingerprint` was computed before a comparison that found the segment complete, and is otherwise absent.
  void record_check(Height first_height, const std::optional<Hash>& fingerprint);

 private:
  uint64_t get_record_offset(Height first_height) const;
  std::optional<Hash> read_fingerprint(Height first_height) const;

  FileSystem& file_system_;
  const HeaderStore& header_store_;
  SegmentDirectory blocks_;
  SegmentDirectory headers_;
  /// One frame for each segment.
  RecordLog log_;
  uint64_t segment_height_count_;
};

}  // namespace proofledger
