#include "storage/segment_scan.hpp"

#include <boost/range/adaptor/reversed.hpp>

#include "storage/header_replacements.hpp"
#include "storage/header_segment.hpp"
#include "storage/height_name.hpp"
#include "storage/pruned_height_file.hpp"
#include "storage/readable_records.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

/// Like open_record_file(). If the file header is unreadable, the segment's file of `other_kind` gives the identity.
/// Fails with "io_error" if that one's is unreadable too.
Result<std::optional<RecordLog>> open_segment_file(FileSystem& file_system, const std::filesystem::path& path,
                                                   const SegmentFileKind& kind, const SegmentFileKind& other_kind) try {
  return open_record_file(file_system, path);
} catch (const IoError&) {
  const auto other_file =
      file_system.open_file(std::filesystem::path(path).replace_extension(other_kind.extension), OpenMode::read_only);
  const auto other_identity =
      try_read([&]() -> Result<std::optional<FileIdentity>> { return read_file_identity(*other_file); });
  PROOFLEDGER_RETURN_IF_ERROR(other_identity);
  std::optional<FileIdentity> identity = *other_identity;
  if (!identity) throw;
  identity->format = kind.format;
  auto log = RecordLog::open(file_system, path, OpenMode::read_only, *identity);
  if (!log) throw;
  return std::optional(std::move(*log));
}

/// Calls `visit` with each intact record of the newest file of `kind` that has one. Returns false if an unreadable page
/// follows the last of them.
template <typename Value, typename Visitor>
bool visit_newest_records(FileSystem& file_system, const std::filesystem::path& directory, const SegmentFileKind& kind,
                          const SegmentFileKind& other_kind, Visitor visit) {
  bool is_end_readable = true;
  const auto paths = list_segment_files(file_system, directory, kind.extension);
  for (const auto& [first_height, path] : boost::adaptors::reverse(paths)) {
    const auto opened = open_segment_file(file_system, path, kind, other_kind);
    is_end_readable &= opened.has_value();
    if (!opened) continue;
    const std::optional<RecordLog>& log = *opened;
    if (!log) continue;
    bool has_record = false;
    const ScanEnd end = scan_readable_records(*log, [&](const Record& record) {
      has_record = true;
      if (const auto value = decode<Value>(record.payload)) visit(*value);
    });
    is_end_readable &= !end.is_unreadable;
    if (has_record) break;
  }
  return is_end_readable;
}

/// Reads no header record: all have one size, and only final headers are written. `directory` must have a header file.
Height find_last_written_height(FileSystem& file_system, const std::filesystem::path& directory) {
  const auto [first_height, path] = *list_segment_files(file_system, directory, header_file_kind.extension).rbegin();
  const uint64_t size = file_system.open_file(path, OpenMode::read_only)->get_size();
  const auto get_last_height = [height = first_height](uint64_t end_offset) {
    return height + ((end_offset - std::min(end_offset, RecordLog::first_record_offset)) / get_header_record_size()) -
           1;
  };
  // A header that belongs into an unreadable page did not extend the file.
  try {
    return std::max(get_last_height(size), HeaderReplacements::read_last_height(file_system, directory));
  } catch (const IoError&) {
    // The last one that begins in the file's last page. A height that is too high only delays the node.
    return get_last_height(round_up_to_page(size) + get_header_record_size() - 1);
  }
}

/// Returns 0 if the file is missing, corrupt or unreadable.
Height scan_pruned_height(FileSystem& file_system, const std::filesystem::path& directory) try {
  const auto log = open_record_file(file_system, directory / pruned_height_file_name);
  return log ? read_value<Height>(*log, RecordLog::first_record_offset).value_or(0) : 0;
} catch (const IoError&) {
  return 0;
}

}  // namespace

std::optional<RecordLog> open_record_file(FileSystem& file_system, const std::filesystem::path& path) {
  if (!file_system.exists(path)) return std::nullopt;
  const auto identity = read_file_identity(*file_system.open_file(path, OpenMode::read_only));
  if (!identity) return std::nullopt;
  auto log = RecordLog::open(file_system, path, OpenMode::read_only, *identity);
  return log ? std::optional(std::move(*log)) : std::nullopt;
}

std::map<Height, std::filesystem::path> list_segment_files(const FileSystem& file_system,
                                                           const std::filesystem::path& directory,
                                                           std::string_view extension) {
  std::map<Height, std::filesystem::path> paths;
  for (const Height group_height : list_height_names(file_system, directory, "")) {
    const std::filesystem::path group_path = directory / format_height_name(group_height, "");
    for (const Height first_height : list_height_names(file_system, group_path, extension)) {
      paths.emplace(first_height, group_path / format_height_name(first_height, extension));
    }
  }
  return paths;
}

StoredFinality scan_stored_finality(FileSystem& file_system, const std::filesystem::path& directory) {
  StoredFinality finality;
  const bool has_last_certificate = visit_newest_records<QuorumCertificate>(
      file_system, directory, certificate_file_kind, header_file_kind, [&](const QuorumCertificate& certificate) {
        // A repaired certificate follows those of later heights.
        if (certificate.vote.justify_tip.height < finality.height) return;
        finality = {
            .height = certificate.vote.justify_tip.height, .epoch = certificate.vote.epoch, .certificate = certificate};
      });
  const bool has_last_header = visit_newest_records<HeaderRecord>(
      file_system, directory, header_file_kind, certificate_file_kind, [&](const HeaderRecord& record) {
        finality.header_height = std::max(finality.header_height, record.header.height);
        finality.epoch = std::max(finality.epoch, record.header.epoch);
      });
  // A sync covers both files, so either one shows the last synced height.
  if (!has_last_certificate && !has_last_header) {
    finality.height = std::max(finality.height, find_last_written_height(file_system, directory));
  }
  finality.height = std::max(finality.height, finality.header_height);
  return finality;
}

void StoredFinality::merge_copy(const FinalityCopy& copy) {
  height = std::max(height, copy.height);
  if (!copy.certificate) return;
  const Vote& vote = copy.certificate->vote;
  epoch = std::max(epoch, vote.epoch);
  if (!certificate || vote.justify_tip.height > certificate->vote.justify_tip.height) certificate = copy.certificate;
}

StoredFinality scan_node_finality(FileSystem& file_system, const std::filesystem::path& data_directory) {
  StoredFinality finality = scan_stored_finality(file_system, data_directory / "headers");
  finality.merge_copy(read_finality_copy(file_system, data_directory).value_or(FinalityCopy()));
  for (const Height height : list_height_names(file_system, data_directory / "snapshots", ".snapshot")) {
    finality.height = std::max(finality.height, height);
  }
  finality.height = std::max(finality.height, scan_pruned_height(file_system, data_directory));
  return finality;
}

}  // namespace proofledger
