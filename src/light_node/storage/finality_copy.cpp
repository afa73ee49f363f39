#include "storage/finality_copy.hpp"

#include "storage/mirrored_file_system.hpp"
#include "storage/segment_scan.hpp"
#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr FileFormat finality_copy_format{{'P', 'L', 'F', 'I', 'N', 'A', 'L', 'C'}, 1};
/// One slot is durable, one is being synced, and one takes new writes. Each is a page, after that of the file header.
constexpr uint64_t slot_count = 3;
constexpr uint64_t mirror_offset = (slot_count + 1) * RecordLog::page_size;
/// Half a page holds a record without the bitmap of its signers.
static_assert(member_count_max / 8 <= RecordLog::page_size / 2);

Height get_certified_height(const FinalityCopy& copy) {
  return copy.certificate ? copy.certificate->vote.justify_tip.height : 0;
}

}  // namespace

std::optional<FinalityCopy> read_finality_copy(FileSystem& file_system, const std::filesystem::path& data_directory) {
  MirroredFileSystem mirrored_file_system(file_system, mirror_offset);
  const auto log = open_record_file(mirrored_file_system, data_directory / finality_copy_path);
  if (!log) return std::nullopt;
  std::optional<FinalityCopy> newest;
  uint64_t offset = RecordLog::first_record_offset;
  while (const auto record = log->find_next_record(offset)) {
    offset = record->end_offset;
    const auto copy = decode<FinalityCopy>(record->payload);
    if (copy && (!newest || get_certified_height(*copy) > get_certified_height(*newest))) newest = *copy;
  }
  return newest;
}

FinalityCopyFile::FinalityCopyFile(FileSystem& file_system, std::filesystem::path path, const Hash& chain_id,
                                   FinalityCopy value)
    : file_system_(file_system), path_(std::move(path)), chain_id_(chain_id), value_(std::move(value)) {}

Result<std::unique_ptr<FinalityCopyFile>> FinalityCopyFile::open(FileSystem& file_system,
                                                                 const std::filesystem::path& data_directory,
                                                                 const Hash& chain_id, Height height_min) {
  const std::filesystem::path path = data_directory / finality_copy_path;
  MirroredFileSystem mirrored_file_system(file_system, mirror_offset);
  PROOFLEDGER_RETURN_IF_ERROR(
      read_value_file<FinalityCopy>(mirrored_file_system, path, {finality_copy_format, chain_id}));
  FinalityCopy value = read_finality_copy(file_system, data_directory).value_or(FinalityCopy());
  value.height = std::max(value.height, height_min);
  std::unique_ptr<FinalityCopyFile> file(new FinalityCopyFile(file_system, path, chain_id, std::move(value)));
  file->replace_file();
  return file;
}

void FinalityCopyFile::replace_file() {
  MirroredFileSystem mirrored_file_system(file_system_, mirror_offset);
  write_value_file(mirrored_file_system, path_, {finality_copy_format, chain_id_}, value_);
  auto log =
      RecordLog::open(mirrored_file_system, path_, OpenMode::read_write_create, {finality_copy_format, chain_id_});
  if (!log) throw IoError(log.error().message);
  log_ = std::move(*log);
}

FinalityCopy FinalityCopyFile::get_value() const {
  const std::lock_guard lock(mutex_);
  return value_;
}

void FinalityCopyFile::write_certificate(const QuorumCertificate& certificate) {
  const std::lock_guard lock(mutex_);
  if (certificate.vote.justify_tip.height <= get_certified_height(value_)) return;
  value_ = {std::max(value_.height, certificate.vote.justify_tip.height), certificate};
  log_->write_record((slot_index_ + 1) * RecordLog::page_size, encode(value_));
  has_unsynced_write_ = true;
}

void FinalityCopyFile::sync() {
  const std::lock_guard sync_lock(sync_mutex_);
  {
    const std::lock_guard lock(mutex_);
    const bool has_unsynced_write = std::exchange(has_unsynced_write_, false);
    if (!log_->is_at_path()) return replace_file();
    if (!has_unsynced_write) return;
    slot_index_ = (slot_index_ + 1) % slot_count;
  }
  log_->sync_written_records();
}

}  // namespace proofledger
