#pragma once

// A file of checksummed records, in frames of 128 bytes. Frame 0 is the file header. The first byte of every other
// frame is a tag that says whether a record starts there, and never holds payload. A scan that resumes after corruption
// tests only the tags, so a payload that imitates a record is never taken for one. See docs/internals/storage.md.

#include <functional>
#include <optional>

#include "chain/block_header.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

using FileMagic = std::array<char, 8>;

struct FileFormat {
  FileMagic magic{};
  uint32_t version = 0;
};

/// The content of a file header. Its layout is the same in all format versions, so any program can name the version.
struct FileIdentity {
  FileFormat format;
  /// Zero in a file that belongs to no chain.
  Hash chain_id;
  /// The heights that a segment file covers; zero in other files.
  Height first_height = 0;
  uint64_t height_count = 0;
};

/// Also accepts the format versions from `oldest_version` on. Fails with "file_kind_mismatch",
/// "format_version_unsupported", "chain_mismatch" or "segment_range_mismatch".
Status check_file_identity(const FileIdentity& actual, const FileIdentity& expected, const std::filesystem::path& path,
                           std::optional<uint32_t> oldest_version = {});

/// Returns nothing if the header of `file` is incomplete or corrupt.
std::optional<FileIdentity> read_file_identity(const File& file);

struct Record {
  uint64_t offset = 0;
  /// The offset after the record's last frame.
  uint64_t end_offset = 0;
  Bytes payload;
};

/// Blocking. read_record() and read_payload_part() are thread-safe; all other calls need one thread at a time.
class RecordLog {
 public:
  static constexpr uint64_t frame_size = 128;
  static constexpr uint64_t first_record_offset = frame_size;
  static constexpr uint64_t page_size = 4096;
  static constexpr size_t payload_size_max = size_t{32} << 20;

  /// Fails like check_file_identity(). In a writable file, a missing or corrupt header is written again, which is safe
  /// because every record's checksum binds the identity. In a read-only file it fails with "corrupt". Syncs nothing.
  /// An existing file keeps its format version, which the caller must then read and write. An unreadable header throws,
  /// unless a later record is intact under `identity`, or the format has one version and no later page has a record.
  static Result<RecordLog> open(FileSystem& file_system, const std::filesystem::path& path, OpenMode mode,
                                const FileIdentity& identity, std::optional<uint32_t> oldest_version = {});

  /// Returns the number of bytes that a record occupies in the file.
  static uint64_t compute_record_size(size_t payload_size);

  /// Returns the offset of the new record, which is durable after sync().
  uint64_t append_record(ByteSpan payload);
  /// Like append_record(), but writes nothing and throws IoError unless `verify_payload` accepts the bytes that the
  /// checksum covers. It runs once the checksum is computed, so damage in memory fails one of the two.
  uint64_t append_verified_record(ByteSpan payload, const std::function<Status(ByteSpan)>& verify_payload);
  /// Replaces the frames at `offset`, a multiple of frame_size. Beyond the end of the file it leaves empty frames.
  void write_record(uint64_t offset, ByteSpan payload);
  /// Fills the last page with empty frames, so that a torn later write cannot damage the records before it.
  void pad_to_page_boundary();
  /// Drops everything from `end_offset`, a multiple of frame_size that is at most get_end_offset().
  void truncate(uint64_t end_offset);
  /// Also evicts all but the end of a long log from the page cache.
  void sync();
  /// Makes the next reads at or after `offset` go to the disk, except for writes that the next sync() makes durable.
  /// After a failed sync, Linux keeps writes in its cache that it will never make durable.
  void evict_from_cache(uint64_t offset) { file_->evict_from_cache(offset, INT64_MAX - offset); }
  /// See File::prefetch_range().
  void prefetch_range(uint64_t offset, uint64_t size) const { file_->prefetch_range(offset, size); }
  /// Makes the records durable whose writes have returned. Unlike sync(), it may run concurrently with any call.
  void sync_written_records() const { file_->sync(); }

  /// Returns false if another process has deleted or replaced the file. Thread-safe.
  bool is_at_path() const { return file_->is_at_path(); }
  /// Atomically replaces whatever the path names with a synced copy of the open file. This object does not refer to
  /// that copy, whose name needs a sync of the directory. Throws DataDeletedError if the directory is gone too.
  void copy_to_path(FileSystem& file_system) const;

  /// Fails with "corrupt" unless an intact record starts at `offset`.
  Result<Record> read_record(uint64_t offset) const;
  /// Returns a part of the payload of the record at `offset`, without a check: the caller must verify it. Fails with
  /// "corrupt" if the part is outside the file or above the payload limit.
  Result<Bytes> read_payload_part(uint64_t offset, size_t part_offset, size_t part_size) const;
  /// Returns the first intact record at or after `offset`, a multiple of frame_size.
  std::optional<Record> find_next_record(uint64_t offset) const;
  /// Returns the end offset that the frame at `offset` declares, if it starts a record. The record is not checked.
  std::optional<uint64_t> read_declared_end_offset(uint64_t offset) const;

  /// Returns the offset after the last complete frame.
  uint64_t get_end_offset() const { return end_offset_; }
  uint32_t get_format_version() const { return format_version_; }

 private:
  RecordLog(std::unique_ptr<File> file, std::filesystem::path path);

  void set_identity(const FileIdentity& identity);
  /// Adopts the format version under which a record from `first_offset` on is intact. Returns false if there is none.
  bool infer_identity(const FileIdentity& identity, uint32_t oldest_version, uint64_t first_offset);
  /// Writes the header with the format version under which a record is intact, or else that of `identity`.
  void write_header(const FileIdentity& identity, uint32_t oldest_version);
  uint64_t compute_checksum(uint64_t offset, ByteSpan frames) const;
  Bytes encode_frames(uint64_t offset, ByteSpan payload) const;
  void write_frames(uint64_t offset, ByteSpan frames);
  std::optional<Record> try_read_record(uint64_t offset) const;

  std::unique_ptr<File> file_;
  std::filesystem::path path_;
  uint32_t format_version_ = 0;
  uint64_t checksum_seed_ = 0;
  uint64_t end_offset_;
  uint64_t evicted_size_ = 0;
};

/// Returns the lowest multiple of RecordLog::page_size that is at least `offset`.
constexpr uint64_t round_up_to_page(uint64_t offset) {
  return (offset + RecordLog::page_size - 1) / RecordLog::page_size * RecordLog::page_size;
}

/// Decodes the payload of the record at `offset`. Fails with "corrupt".
template <typename Value>
Result<Value> read_value(const RecordLog& log, uint64_t offset) {
  return log.read_record(offset).and_then([&](const Record& record) {
    return decode<Value>(record.payload).map_error([&](const Error& error) {
      return make_error("corrupt", "record at offset {}: {}", offset, error.message).value();
    });
  });
}

}  // namespace proofledger
