#include "storage/segment_directory.hpp"

#include <boost/range/adaptor/reversed.hpp>

#include "base/assert.hpp"
#include "storage/height_name.hpp"
#include "storage/spare_copy.hpp"

namespace proofledger {
namespace {

constexpr uint64_t group_segment_count = 1024;

}  // namespace

Result<SegmentDirectory> SegmentDirectory::open(FileSystem& file_system, const std::filesystem::path& directory,
                                                const Hash& chain_id, uint64_t segment_height_count,
                                                const SegmentFileKind& primary_kind) {
  PROOFLEDGER_ASSERT(segment_height_count >= 1 && segment_height_count <= UINT32_MAX,
                     "segment_height_count {} is out of range", segment_height_count);
  file_system.create_directories(directory);
  // An earlier process may have died between creating the directory and syncing its parent.
  if (directory.has_parent_path()) file_system.sync_directory(directory.parent_path());
  SegmentDirectory segments(file_system, directory, chain_id, segment_height_count, primary_kind);
  PROOFLEDGER_RETURN_IF_ERROR(segments.check_newest_identity());
  return segments;
}

SegmentDirectory::SegmentDirectory(FileSystem& file_system, std::filesystem::path directory, const Hash& chain_id,
                                   uint64_t segment_height_count, const SegmentFileKind& primary_kind)
    : file_system_(&file_system),
      directory_(std::move(directory)),
      chain_id_(chain_id),
      segment_height_count_(segment_height_count),
      primary_kind_(primary_kind) {}

bool SegmentDirectory::has_segment(Height first_height) const {
  return file_system_->exists(get_log_path(first_height, primary_kind_));
}

std::optional<Height> SegmentDirectory::find_last_segment(Height height_limit) const {
  const auto segment = find_last_stored_segment(height_limit);
  return segment ? std::optional(segment->first_height) : std::nullopt;
}

std::vector<Height> SegmentDirectory::list_segments(Height height, size_t count_target) const {
  std::vector<Height> first_heights;
  for (const Height group_height : list_height_names(*file_system_, directory_, "")) {
    if (first_heights.size() >= count_target) break;
    if (group_height < get_group_height(height)) continue;
    std::ranges::copy_if(list_height_names(*file_system_, get_group_path(group_height), primary_kind_.extension),
                         std::back_inserter(first_heights),
                         [&](Height first_height) { return first_height >= get_first_height(height); });
  }
  return first_heights;
}

Result<RecordLog> SegmentDirectory::open_log(Height first_height, const SegmentFileKind& kind) const {
  const auto path = get_log_path(first_height, kind);
  if (!file_system_->exists(path.parent_path())) file_system_->create_directories(path.parent_path());
  return RecordLog::open(*file_system_, path, OpenMode::read_write_create, get_identity(first_height, kind),
                         kind.oldest_version);
}

bool SegmentDirectory::is_log_unreadable(Height first_height, const SegmentFileKind& kind) const {
  const auto path = get_log_path(first_height, kind);
  return file_system_->exists(path) && !is_file_readable(*file_system_->open_file(path, OpenMode::read_only));
}

void SegmentDirectory::restore_log(Height first_height, const RecordLog& log) const {
  if (log.is_at_path()) return;
  log.copy_to_path(*file_system_);
  sync_names(first_height);
}

void SegmentDirectory::remove_log(Height first_height, const SegmentFileKind& kind) const {
  const auto path = get_log_path(first_height, kind);
  if (file_system_->exists(path)) file_system_->remove_file(path);
}

void SegmentDirectory::remove_segments_through(Height height, const SegmentFileKind& secondary_kind) const {
  const Height kept_height = get_first_height(height + 1);
  for (auto first_heights = list_segments(1, 1); !first_heights.empty(); first_heights = list_segments(1, 1)) {
    for (const Height first_height : first_heights) {
      if (first_height >= kept_height) return;
      remove_log(first_height, secondary_kind);
      sync_names(first_height);
      remove_log(first_height, primary_kind_);
    }
  }
}

void SegmentDirectory::sync_names(Height first_height) const {
  file_system_->sync_directory(get_group_path(get_group_height(first_height)));
  file_system_->sync_directory(directory_);
}

Height SegmentDirectory::get_group_height(Height height) const {
  return height - (height - 1) % (group_segment_count * segment_height_count_);
}

std::filesystem::path SegmentDirectory::get_group_path(Height group_height) const {
  return directory_ / format_height_name(group_height, "");
}

std::filesystem::path SegmentDirectory::get_log_path(Height first_height, const SegmentFileKind& kind) const {
  return get_group_path(get_group_height(first_height)) / format_height_name(first_height, kind.extension);
}

FileIdentity SegmentDirectory::get_identity(Height first_height, const SegmentFileKind& kind) const {
  return {kind.format, chain_id_, first_height, segment_height_count_};
}

// It uses only names, so it also finds the files of a store with another segment_height_count.
std::optional<SegmentDirectory::StoredSegment> SegmentDirectory::find_last_stored_segment(Height height_limit) const {
  const auto group_heights = list_height_names(*file_system_, directory_, "");
  for (const Height group_height : boost::adaptors::reverse(group_heights)) {
    if (group_height >= height_limit) continue;
    const auto group_path = get_group_path(group_height);
    const auto first_heights = list_height_names(*file_system_, group_path, primary_kind_.extension);
    if (const auto limit = std::ranges::lower_bound(first_heights, height_limit); limit != first_heights.begin()) {
      const Height first_height = *std::prev(limit);
      return StoredSegment{first_height, group_path / format_height_name(first_height, primary_kind_.extension)};
    }
  }
  return std::nullopt;
}

Status SegmentDirectory::check_newest_identity() const {
  for (auto segment = find_last_stored_segment(UINT64_MAX); segment;
       segment = find_last_stored_segment(segment->first_height)) {
    const auto file = file_system_->open_file(segment->path, OpenMode::read_only);
    std::optional<FileIdentity> identity;
    try {
      identity = read_file_identity(*file);
    } catch (const IoError&) {
      return open_log(segment->first_height, primary_kind_).map([](const RecordLog&) {});
    }
    if (identity) {
      return check_file_identity(*identity, get_identity(segment->first_height, primary_kind_), segment->path,
                                 primary_kind_.oldest_version);
    }
  }
  return {};
}

}  // namespace proofledger
