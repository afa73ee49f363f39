#include "storage/pending_records.hpp"

#include <map>

#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr std::string_view file_name = "pending-records";
constexpr FileFormat file_format{{'P', 'L', 'P', 'E', 'N', 'D', 'N', 'G'}, 1};

}  // namespace

void write_pending_records(FileSystem& file_system, const std::filesystem::path& directory, const Hash& chain_id,
                           const std::vector<HeaderRecord>& records) {
  write_value_file(file_system, directory / file_name, {file_format, chain_id}, records);
}

// The removal needs no sync, because a repeated redo changes no intact record.
void remove_pending_records(FileSystem& file_system, const std::filesystem::path& directory) {
  if (file_system.exists(directory / file_name)) file_system.remove_file(directory / file_name);
}

Status redo_pending_records(FileSystem& file_system, const std::filesystem::path& directory, const Hash& chain_id,
                            const SegmentDirectory& segments) {
  const auto records = read_repairable_value_file<std::vector<HeaderRecord>>(file_system, directory / file_name,
                                                                             {file_format, chain_id});
  PROOFLEDGER_RETURN_IF_ERROR(records);
  std::map<Height, std::vector<HeaderRecord>> records_by_segment;
  for (const HeaderRecord& record : *records) {
    records_by_segment[segments.get_first_height(record.header.height)].push_back(record);
  }
  for (const auto& [first_height, segment_records] : records_by_segment) {
    if (!segments.has_segment(first_height)) continue;
    const auto segment = HeaderSegment::open(segments, first_height);
    PROOFLEDGER_RETURN_IF_ERROR(segment);
    for (const HeaderRecord& record : segment_records) {
      // The segment may have been replaced since, and then lacks the certificate.
      if (!(*segment)->read_header(record.header.height) &&
          (!record.has_certificate() || (*segment)->read_certificate(record))) {
        (*segment)->write_record(record);
      }
    }
    // After the crash of a process, a record can be intact without being durable.
    (*segment)->sync();
  }
  remove_pending_records(file_system, directory);
  return {};
}

}  // namespace proofledger
