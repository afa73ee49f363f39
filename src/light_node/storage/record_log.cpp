#include "storage/record_log.hpp"

#include <xxhash.h>

#include "base/assert.hpp"
#include "base/hex.hpp"

namespace proofledger {
namespace {

constexpr size_t frame_size = RecordLog::frame_size;
using Frame = std::array<uint8_t, frame_size>;

// The tag of every other frame is 0, like the content of a hole in a file.
constexpr uint8_t record_start_tag = 0xA5;

// Offsets in the first frame of a record. The checksum covers all frames from payload_size_offset on.
constexpr size_t checksum_offset = 1;
constexpr size_t payload_size_offset = checksum_offset + sizeof(uint64_t);
constexpr size_t payload_offset = payload_size_offset + sizeof(uint32_t);

constexpr size_t header_checksum_offset = frame_size - sizeof(uint64_t);

/// The end of a log stays in the page cache.
constexpr uint64_t cached_size_min = uint64_t{64} << 20;
/// Evictions start at a multiple of this, because the kernel keeps a large folio that a range covers only in part.
constexpr uint64_t eviction_size = uint64_t{4} << 20;
/// Above the size of a snapshot's records, which a restart reads again.
constexpr size_t evicted_record_size_min = size_t{512} << 10;

template <typename Integer>
Integer load_integer(ByteSpan bytes, size_t offset) {
  return Reader(bytes.subspan(offset)).read<Integer>();
}

template <typename Integer>
void store_integer(std::span<uint8_t> bytes, size_t offset, Integer value) {
  std::memcpy(&bytes[offset], &value, sizeof(value));
}

/// Calls `copy(offset in the frames, offset in the payload, size)` for the part of the payload in each frame.
template <typename Copy>
void for_each_fragment(size_t payload_size, Copy copy) {
  size_t frames_offset = payload_offset;
  for (size_t copied_size = 0; copied_size < payload_size;) {
    const size_t fragment_size = std::min(frame_size - frames_offset % frame_size, payload_size - copied_size);
    copy(frames_offset, copied_size, fragment_size);
    copied_size += fragment_size;
    frames_offset += fragment_size + sizeof(record_start_tag);
  }
}

Bytes extract_payload(Bytes frames, size_t payload_size) {
  for_each_fragment(payload_size, [&](size_t frames_offset, size_t destination_offset, size_t size) {
    std::memmove(&frames[destination_offset], &frames[frames_offset], size);
  });
  frames.resize(payload_size);
  return frames;
}

/// Returns false unless the frame at `offset` starts a record of a valid size.
bool read_first_frame(const File& file, uint64_t offset, std::span<uint8_t> frame) {
  return file.read_at(offset, frame) == frame_size && frame[0] == record_start_tag &&
         load_integer<uint32_t>(frame, payload_size_offset) <= RecordLog::payload_size_max;
}

uint64_t compute_header_checksum(const Frame& header) {
  return XXH3_64bits(header.data(), header_checksum_offset);
}

Frame encode_file_header(const FileIdentity& identity) {
  Frame header{};
  std::ranges::copy(encode(identity), header.begin());
  store_integer(header, header_checksum_offset, compute_header_checksum(header));
  return header;
}

bool has_record_after_first_page(const RecordLog& log) {
  for (uint64_t offset = RecordLog::page_size; offset < log.get_end_offset(); offset += frame_size) {
    if (log.read_declared_end_offset(offset)) return true;
  }
  return false;
}

std::string_view format_magic(const FileMagic& magic) {
  return {magic.data(), magic.size()};
}

}  // namespace

Status check_file_identity(const FileIdentity& actual, const FileIdentity& expected, const std::filesystem::path& path,
                           std::optional<uint32_t> oldest_version) {
  if (actual.format.magic != expected.format.magic) {
    return make_error("file_kind_mismatch", "{} has the magic {}, expected {}", path.string(),
                      format_magic(actual.format.magic), format_magic(expected.format.magic));
  }
  if (actual.format.version < oldest_version.value_or(expected.format.version) ||
      actual.format.version > expected.format.version) {
    return make_error("format_version_unsupported", "{} has format version {}, but this program reads version {}",
                      path.string(), actual.format.version, expected.format.version);
  }
  if (actual.chain_id != expected.chain_id) {
    return make_error("chain_mismatch", "{} belongs to chain {}, expected {}", path.string(),
                      format_hex(actual.chain_id), format_hex(expected.chain_id));
  }
  if (actual.first_height != expected.first_height || actual.height_count != expected.height_count) {
    return make_error("segment_range_mismatch", "{} covers {} heights from {}, expected {} from {}", path.string(),
                      actual.height_count, actual.first_height, expected.height_count, expected.first_height);
  }
  return {};
}

std::optional<FileIdentity> read_file_identity(const File& file) {
  Frame header{};
  if (file.read_at(0, header) != header.size()) return std::nullopt;
  if (load_integer<uint64_t>(header, header_checksum_offset) != compute_header_checksum(header)) return std::nullopt;
  return Reader(header).read<FileIdentity>();
}

Result<RecordLog> RecordLog::open(FileSystem& file_system, const std::filesystem::path& path, OpenMode mode,
                                  const FileIdentity& identity, std::optional<uint32_t> oldest_version) {
  RecordLog log(file_system.open_file(path, mode), path);
  std::optional<FileIdentity> stored_identity;
  try {
    stored_identity = read_file_identity(*log.file_);
  } catch (const IoError&) {
    // The header may be intact, so it is not written again.
    if (log.infer_identity(identity, oldest_version.value_or(identity.format.version), page_size)) return log;
    // No readable record contradicts `identity`, but only a format with one version leaves no choice.
    if (oldest_version.value_or(identity.format.version) != identity.format.version || has_record_after_first_page(log))
      throw;
    log.set_identity(identity);
    return log;
  }
  if (stored_identity) {
    PROOFLEDGER_RETURN_IF_ERROR(check_file_identity(*stored_identity, identity, path, oldest_version));
    log.set_identity(*stored_identity);
  } else if (mode == OpenMode::read_only) {
    return make_error("corrupt", "{} has no intact {} file header", path.string(), format_magic(identity.format.magic));
  } else {
    log.write_header(identity, oldest_version.value_or(identity.format.version));
  }
  return log;
}

void RecordLog::set_identity(const FileIdentity& identity) {
  format_version_ = identity.format.version;
  checksum_seed_ = compute_header_checksum(encode_file_header(identity));
}

bool RecordLog::infer_identity(const FileIdentity& identity, uint32_t oldest_version, uint64_t first_offset) {
  const uint64_t end_offset = std::min(end_offset_, page_size + (2 * compute_record_size(payload_size_max)));
  FileIdentity candidate = identity;
  for (uint64_t offset = first_offset; offset < end_offset; offset += frame_size) {
    for (candidate.format.version = oldest_version; candidate.format.version <= identity.format.version;
         ++candidate.format.version) {
      set_identity(candidate);
      if (try_read_record(offset)) return true;
    }
  }
  return false;
}

void RecordLog::write_header(const FileIdentity& identity, uint32_t oldest_version) {
  FileIdentity candidate = identity;
  if (oldest_version < identity.format.version && infer_identity(identity, oldest_version, first_record_offset)) {
    candidate.format.version = format_version_;
  }
  set_identity(candidate);
  file_->write_at(0, encode_file_header(candidate));
  end_offset_ = std::max(end_offset_, first_record_offset);
}

RecordLog::RecordLog(std::unique_ptr<File> file, std::filesystem::path path)
    : file_(std::move(file)), path_(std::move(path)), end_offset_(file_->get_size() / frame_size * frame_size) {}

uint64_t RecordLog::compute_record_size(size_t payload_size) {
  constexpr size_t frame_capacity = frame_size - sizeof(record_start_tag);
  const size_t untagged_size = payload_offset - sizeof(record_start_tag) + payload_size;
  return (untagged_size + frame_capacity - 1) / frame_capacity * frame_size;
}

// The seed binds the file and the offset, so a stale or misdirected copy of a record is rejected.
uint64_t RecordLog::compute_checksum(uint64_t offset, ByteSpan frames) const {
  const ByteSpan covered = frames.subspan(payload_size_offset);
  return XXH3_64bits_withSeed(covered.data(), covered.size(), checksum_seed_ + offset);
}

uint64_t RecordLog::append_record(ByteSpan payload) {
  const uint64_t offset = end_offset_;
  write_record(offset, payload);
  return offset;
}

uint64_t RecordLog::append_verified_record(ByteSpan payload, const std::function<Status(ByteSpan)>& verify_payload) {
  const uint64_t offset = end_offset_;
  const Bytes frames = encode_frames(offset, payload);
  if (const Status status = verify_payload(extract_payload(frames, payload.size())); !status) {
    throw IoError(fmt::format("a record for {} was damaged in memory; test the memory of this host: {}", path_.string(),
                              status.error().message));
  }
  write_frames(offset, frames);
  return offset;
}

// Logs grow by up to 150 MB/s and are rarely read. Recycling their pages is four times cheaper than taking new ones in
// a virtual machine, and leaves the cache to the index. See journal/decisions/ordering/data-path.md.
void RecordLog::sync() {
  file_->sync();
  for (; evicted_size_ + eviction_size + cached_size_min <= end_offset_; evicted_size_ += eviction_size) {
    file_->evict_from_cache(evicted_size_, eviction_size);
  }
}

void RecordLog::write_record(uint64_t offset, ByteSpan payload) {
  write_frames(offset, encode_frames(offset, payload));
}

Bytes RecordLog::encode_frames(uint64_t offset, ByteSpan payload) const {
  PROOFLEDGER_ASSERT(payload.size() <= payload_size_max, "payload has {} bytes, the limit is {}", payload.size(),
                     payload_size_max);
  Bytes frames(compute_record_size(payload.size()));
  frames[0] = record_start_tag;
  store_integer(frames, payload_size_offset, static_cast<uint32_t>(payload.size()));
  for_each_fragment(payload.size(), [&](size_t frames_offset, size_t source_offset, size_t size) {
    std::memcpy(&frames[frames_offset], &payload[source_offset], size);
  });
  store_integer(frames, checksum_offset, compute_checksum(offset, frames));
  return frames;
}

void RecordLog::write_frames(uint64_t offset, ByteSpan frames) {
  file_->write_at(offset, frames);
  end_offset_ = std::max(end_offset_, offset + frames.size());
}

void RecordLog::pad_to_page_boundary() {
  const Bytes padding(round_up_to_page(end_offset_) - end_offset_);
  if (padding.empty()) return;
  file_->write_at(end_offset_, padding);
  end_offset_ += padding.size();
}

void RecordLog::truncate(uint64_t end_offset) {
  PROOFLEDGER_ASSERT(end_offset >= first_record_offset && end_offset <= end_offset_ && end_offset % frame_size == 0,
                     "end_offset {} is no frame boundary of {}", end_offset, path_.string());
  if (file_->get_size() != end_offset) file_->truncate(end_offset);
  end_offset_ = end_offset;
}

std::optional<uint64_t> RecordLog::read_declared_end_offset(uint64_t offset) const {
  Frame frame{};
  if (!read_first_frame(*file_, offset, frame)) return std::nullopt;
  return offset + compute_record_size(load_integer<uint32_t>(frame, payload_size_offset));
}

std::optional<Record> RecordLog::try_read_record(uint64_t offset) const {
  Bytes frames(frame_size);
  if (!read_first_frame(*file_, offset, frames)) return std::nullopt;
  const auto payload_size = load_integer<uint32_t>(frames, payload_size_offset);

  frames.resize(compute_record_size(payload_size));
  const auto later_frames = std::span(frames).subspan(frame_size);
  if (!later_frames.empty() && file_->read_at(offset + frame_size, later_frames) != later_frames.size()) {
    return std::nullopt;
  }
  if (load_integer<uint64_t>(frames, checksum_offset) != compute_checksum(offset, frames)) return std::nullopt;

  const uint64_t end_offset = offset + frames.size();
  // Scrubbing reads all large records, and would otherwise undo the evictions of sync().
  if (frames.size() >= evicted_record_size_min && end_offset + cached_size_min <= file_->get_size())
    file_->evict_from_cache(offset - (offset % eviction_size), (offset % eviction_size) + frames.size());
  return Record{
      .offset = offset, .end_offset = end_offset, .payload = extract_payload(std::move(frames), payload_size)};
}

void RecordLog::copy_to_path(FileSystem& file_system) const {
  if (!file_system.exists(path_.parent_path())) {
    throw DataDeletedError(fmt::format("{} was deleted", path_.parent_path().string()));
  }
  const std::filesystem::path temporary_path = path_.string() + ".tmp";
  const auto copy = file_system.open_file(temporary_path, OpenMode::read_write_create);
  copy->truncate(0);
  Bytes buffer(256 * page_size);
  for (uint64_t offset = 0; offset < file_->get_size(); offset += buffer.size()) {
    copy->write_at(offset, ByteSpan(buffer).first(file_->read_at(offset, buffer)));
  }
  copy->sync();
  file_system.rename_file(temporary_path, path_);
}

Result<Record> RecordLog::read_record(uint64_t offset) const {
  if (auto record = try_read_record(offset)) return std::move(*record);
  return make_error("corrupt", "{} has no intact record at offset {}", path_.string(), offset);
}

Result<Bytes> RecordLog::read_payload_part(uint64_t offset, size_t part_offset, size_t part_size) const {
  const auto get_file_offset = [offset](size_t payload_index) {
    const size_t untagged_index = payload_offset - sizeof(record_start_tag) + payload_index;
    return offset + untagged_index + (untagged_index / (frame_size - sizeof(record_start_tag))) + 1;
  };
  const auto make_range_error = [&] {
    return make_error("corrupt", "{} has no {} bytes at {} of the record at offset {}", path_.string(), part_size,
                      part_offset, offset);
  };
  if (part_size == 0 || part_size > payload_size_max) return make_range_error();
  const uint64_t begin = get_file_offset(part_offset);
  Bytes bytes(get_file_offset(part_offset + part_size - 1) + 1 - begin);
  if (file_->read_at(begin, bytes) != bytes.size()) return make_range_error();
  size_t copied_size = 0;
  for (size_t source = 0; source < bytes.size();) {
    const size_t size = std::min(frame_size - ((begin + source) % frame_size), bytes.size() - source);
    std::memmove(&bytes[copied_size], &bytes[source], size);
    copied_size += size;
    source += size + sizeof(record_start_tag);
  }
  bytes.resize(part_size);
  return bytes;
}

std::optional<Record> RecordLog::find_next_record(uint64_t offset) const {
  for (; offset < end_offset_; offset += frame_size) {
    if (auto record = try_read_record(offset)) return record;
  }
  return std::nullopt;
}

}  // namespace proofledger
