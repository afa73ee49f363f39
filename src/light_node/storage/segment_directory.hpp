#pragma once

#include "storage/record_log.hpp"

namespace proofledger {

/// One of the files that each segment of a store consists of.
struct SegmentFileKind {
  std::string_view extension;
  FileFormat format;
  /// Existing files from this format version on are opened, and keep their version.
  uint32_t oldest_version = format.version;
};

/// Maps heights to segments. A segment covers a fixed range of heights and is named by the first, so finding it needs
/// no index. Subdirectories of 1,024 segments keep every listing short. Blocking and thread-safe.
class SegmentDirectory {
 public:
  /// Creates `directory` durably. A segment exists if its file of `primary_kind` does. Fails like
  /// check_file_identity() on the newest such file that has an intact header.
  static Result<SegmentDirectory> open(FileSystem& file_system, const std::filesystem::path& directory,
                                       const Hash& chain_id, uint64_t segment_height_count,
                                       const SegmentFileKind& primary_kind);

  /// Returns the first height of the segment that covers `height` >= 1.
  Height get_first_height(Height height) const { return height - (height - 1) % segment_height_count_; }

  bool has_segment(Height first_height) const;
  /// Returns the first height of the newest segment that starts below `height_limit`.
  std::optional<Height> find_last_segment(Height height_limit = UINT64_MAX) const;
  /// Returns the ascending first heights of the segments that cover `height` >= 1 or later heights. It ends with the
  /// subdirectory in which their count reaches `count_target`.
  std::vector<Height> list_segments(Height height, size_t count_target = SIZE_MAX) const;

  std::filesystem::path get_log_path(Height first_height, const SegmentFileKind& kind) const;
  /// Opens or creates a file of a segment. Its name is durable after sync_names().
  Result<RecordLog> open_log(Height first_height, const SegmentFileKind& kind) const;
  /// Returns true if a file of a segment exists, and a read of it fails.
  bool is_log_unreadable(Height first_height, const SegmentFileKind& kind) const;
  /// Durably writes `log`, a file of a segment, back to its path if another process has deleted or replaced it.
  void restore_log(Height first_height, const RecordLog& log) const;
  /// Removes a file of a segment, if it exists. The removal is durable after sync_names().
  void remove_log(Height first_height, const SegmentFileKind& kind) const;
  /// Removes the segments that cover no height above `height`. The primary file goes last, so a repeated call completes
  /// an interrupted one.
  void remove_segments_through(Height height, const SegmentFileKind& secondary_kind) const;
  void sync_names(Height first_height) const;

 private:
  SegmentDirectory(FileSystem& file_system, std::filesystem::path directory, const Hash& chain_id,
                   uint64_t segment_height_count, const SegmentFileKind& primary_kind);

  /// Returns the first height of the subdirectory that covers `height` >= 1.
  Height get_group_height(Height height) const;
  std::filesystem::path get_group_path(Height group_height) const;
  FileIdentity get_identity(Height first_height, const SegmentFileKind& kind) const;

  struct StoredSegment {
    Height first_height = 0;
    std::filesystem::path path;
  };
  std::optional<StoredSegment> find_last_stored_segment(Height height_limit) const;
  Status check_newest_identity() const;

  FileSystem* file_system_;
  std::filesystem::path directory_;
  Hash chain_id_;
  uint64_t segment_height_count_;
  SegmentFileKind primary_kind_;
};

}  // namespace proofledger
