#include "recovery/checked_segments.hpp"

#include "history/block_segment.hpp"
#include "storage/header_segment.hpp"

namespace proofledger {
namespace {

constexpr FileFormat file_format{{'P', 'L', 'C', 'H', 'K', 'S', 'E', 'G'}, 1};
constexpr HashDomain fingerprint_domain("proofledger segment files");

/// Replaces a file that is unreadable or has another identity.
RecordLog open_log(FileSystem& file_system, const std::filesystem::path& path, const FileIdentity& identity) {
  const auto open = [&] { return RecordLog::open(file_system, path, OpenMode::read_write_create, identity); };
  try {
    if (auto log = open()) return std::move(*log);
  } catch (const IoError&) {
    if (!file_system.exists(path)) throw;
  }
  file_system.remove_file(path);
  return std::move(open().value());
}

}  // namespace

std::unique_ptr<CheckedSegments> CheckedSegments::open(const RecoveryContext& context, const Hash& chain_id,
                                                       uint64_t segment_height_count) {
  FileSystem& file_system = context.holder.runtime.file_system;
  const std::filesystem::path directory = context.snapshot_directory.parent_path();
  auto blocks =
      SegmentDirectory::open(file_system, directory / "blocks", chain_id, segment_height_count, block_file_kind);
  auto headers =
      SegmentDirectory::open(file_system, directory / "headers", chain_id, segment_height_count, header_file_kind);
  if (!blocks || !headers) return nullptr;
  return std::make_unique<CheckedSegments>(
      file_system, std::move(*blocks), std::move(*headers),
      open_log(file_system, directory / "checked-segments", {file_format, chain_id}), segment_height_count);
}

CheckedSegments::CheckedSegments(FileSystem& file_system, SegmentDirectory blocks, SegmentDirectory headers,
                                 RecordLog log, uint64_t segment_height_count)
    : file_system_(file_system),
      blocks_(std::move(blocks)),
      headers_(std::move(headers)),
      log_(std::move(log)),
      segment_height_count_(segment_height_count) {}

std::optional<Hash> CheckedSegments::compute_fingerprint(Height first_height) const try {
  Hash fingerprint;
  for (const std::filesystem::path& path :
       {blocks_.get_log_path(first_height, block_file_kind), headers_.get_log_path(first_height, header_file_kind),
        headers_.get_log_path(first_height, certificate_file_kind)}) {
    if (!file_system_.exists(path)) return std::nullopt;
    const auto file = file_system_.open_file(path, OpenMode::read_only);
    fingerprint = hash_values(fingerprint_domain, fingerprint, file->get_identity(), file->get_size());
  }
  return fingerprint;
} catch (const IoError&) {
  return std::nullopt;
}

bool CheckedSegments::is_complete(Height first_height) const {
  const std::optional<Hash> fingerprint = read_fingerprint(first_height);
  return fingerprint && fingerprint == compute_fingerprint(first_height);
}

void CheckedSegments::record_check(Height first_height, const std::optional<Hash>& fingerprint) {
  if (read_fingerprint(first_height) == fingerprint) return;
  log_.write_record(get_record_offset(first_height), encode(fingerprint));
  // A lost fingerprint costs only a comparison.
  if (!fingerprint) log_.sync();
}

uint64_t CheckedSegments::get_record_offset(Height first_height) const {
  return RecordLog::first_record_offset + ((first_height - 1) / segment_height_count_ * RecordLog::frame_size);
}

std::optional<Hash> CheckedSegments::read_fingerprint(Height first_height) const try {
  return read_value<std::optional<Hash>>(log_, get_record_offset(first_height)).value_or(std::nullopt);
} catch (const IoError&) {
  return std::nullopt;
}

}  // namespace proofledger
