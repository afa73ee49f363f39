#include "storage/segment_scan.hpp"

#include <boost/range/adaptor/reversed.hpp>

#include "storage/header_segment.hpp"
#include "storage/height_name.hpp"

namespace proofledger {
namespace {

std::optional<BlockHeader> find_last_certified_header(const RecordLog& headers, const RecordLog& certificates) {
  std::optional<BlockHeader> last_header;
  uint64_t offset = RecordLog::first_record_offset;
  while (const auto record = headers.read_record(offset)) {
    offset = record->end_offset;
    const auto entry = decode<HeaderRecord>(record->payload);
    if (entry && !entry->has_certificate()) continue;
    if (!entry || !certificates.read_record(entry->certificate_offset)) break;
    last_header = entry->header;
  }
  return last_header;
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

std::optional<BlockHeader> find_last_stored_header(FileSystem& file_system, const std::filesystem::path& directory) {
  auto paths = list_segment_files(file_system, directory, header_file_kind.extension);
  for (auto& [first_height, path] : boost::adaptors::reverse(paths)) {
    const auto headers = open_record_file(file_system, path);
    const auto certificates = open_record_file(file_system, path.replace_extension(certificate_file_kind.extension));
    if (!headers || !certificates) continue;
    if (const auto header = find_last_certified_header(*headers, *certificates)) return header;
  }
  return std::nullopt;
}

}  // namespace proofledger
