#include "storage/segment_scan.hpp"

#include <boost/range/adaptor/reversed.hpp>

#include "storage/header_segment.hpp"
#include "storage/height_name.hpp"
#include "storage/pruned_height_file.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

/// Calls `visit` with each intact record of the newest file of `kind` that has one.
template <typename Value, typename Visitor>
void visit_newest_records(FileSystem& file_system, const std::filesystem::path& directory, const SegmentFileKind& kind,
                          Visitor visit) {
  const auto paths = list_segment_files(file_system, directory, kind.extension);
  for (const auto& [first_height, path] : boost::adaptors::reverse(paths)) {
    const auto log = open_record_file(file_system, path);
    if (!log) continue;
    uint64_t offset = RecordLog::first_record_offset;
    while (const auto record = log->find_next_record(offset)) {
      offset = record->end_offset;
      if (const auto value = decode<Value>(record->payload)) visit(*value);
    }
    if (offset != RecordLog::first_record_offset) return;
  }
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
  visit_newest_records<QuorumCertificate>(
      file_system, directory, certificate_file_kind, [&](const QuorumCertificate& certificate) {
        // A repaired certificate follows those of later heights.
        if (certificate.vote.justify_tip.height < finality.height) return;
        finality = {
            .height = certificate.vote.justify_tip.height, .epoch = certificate.vote.epoch, .certificate = certificate};
      });
  visit_newest_records<HeaderRecord>(file_system, directory, header_file_kind, [&](const HeaderRecord& record) {
    finality.header_height = std::max(finality.header_height, record.header.height);
    finality.epoch = std::max(finality.epoch, record.header.epoch);
  });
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
  if (const auto log = open_record_file(file_system, data_directory / pruned_height_file_name)) {
    finality.height = std::max(finality.height, read_value<Height>(*log, RecordLog::first_record_offset).value_or(0));
  }
  return finality;
}

}  // namespace proofledger
