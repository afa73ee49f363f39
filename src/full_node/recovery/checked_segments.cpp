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
                                                       uint64_t segment_height_count) try {
  FileSystem& file_system = context.holder.runtime.file_system;
  const std::filesystem::path directory = context.snapshot_directory.parent_path();
  auto blocks =
      SegmentDirectory::open(file_system, directory / "blocks", chain_id, segment_height_count, block_file_kind);
  auto headers = SegmentDirectory::open(file_system, directory / "headers", chain_id,
                                        context.header_store.get_segment_height_count(), header_file_kind);
  if (!blocks || !headers) return nullptr;
  return std::make_unique<CheckedSegments>(
      file_system, context.header_store, std::move(*blocks), std::move(*headers),
      open_log(file_system, directory / "checked-segments", {file_format, chain_id}), segment_height_count);
} catch (const IoError&) {
  // Every segment is then compared.
  return nullptr;
}

CheckedSegments::CheckedSegments(FileSystem& file_system, const HeaderStore& header_store, SegmentDirectory blocks,
                                 SegmentDirectory headers, RecordLog log, uint64_t segment_height_count)
    : file_system_(file_system),
      header_store_(header_store),
      blocks_(std::move(blocks)),
      headers_(std::move(headers)),
      log_(std::move(log)),
      segment_height_count_(segment_height_count) {}

std::optional<Hash> CheckedSegments::compute_fingerprint(Height first_height) const try {
  Hash fingerprint;
  const auto add_file = [&](const std::filesystem::path& path, bool is_growing) {
    if (!file_system_.exists(path)) return false;
    const auto file = file_system_.open_file(path, OpenMode::read_only);
    fingerprint = hash_values(fingerprint_domain, fingerprint, file->get_identity(), is_growing ? 0 : file->get_size());
    return true;
  };
  if (!add_file(blocks_.get_log_path(first_height, block_file_kind), false)) return std::nullopt;
  // A start checks the newest segment of headers anyway.
  const Height newest_height = headers_.get_first_height(header_store_.get_last_header().height);
  for (Height height = headers_.get_first_height(first_height); height < first_height + segment_height_count_;
       height += header_store_.get_segment_height_count()) {
    for (const SegmentFileKind& kind : {header_file_kind, certificate_file_kind}) {
      if (!add_file(headers_.get_log_path(height, kind), height == newest_height)) return std::nullopt;
    }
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
