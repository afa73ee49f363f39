#include "backup/file_copy.hpp"

#include <thread>

#include "net/host.hpp"
#include "storage/record_log.hpp"

namespace proofledger {
namespace {

constexpr HashDomain content_domain("proofledger backup content");
constexpr size_t chunk_size = size_t{1} << 20;
/// Bounds the dirty pages that a sync of a node on the same disk can wait for.
constexpr uint64_t sync_interval_size = 8 * chunk_size;

/// Like File::read_at(). With `unreadable_pages`, it fills each unreadable page and counts it.
size_t read_chunk(const File& file, uint64_t offset, std::span<uint8_t> chunk, UnreadablePages* unreadable_pages) {
  try {
    return file.read_at(offset, chunk);
  } catch (const IoError&) {
    if (unreadable_pages == nullptr) throw;
  }
  if (chunk.size() <= RecordLog::page_size) {
    std::ranges::fill(chunk, unreadable_pages->fill_byte);
    ++unreadable_pages->count;
    return chunk.size();
  }
  size_t size = 0;
  while (size < chunk.size()) {
    const auto page = chunk.subspan(size, std::min<size_t>(RecordLog::page_size, chunk.size() - size));
    const size_t read_size = read_chunk(file, offset + size, page, unreadable_pages);
    size += read_size;
    if (read_size < page.size()) break;
  }
  return size;
}

/// Passes the chunks of `file` to `consume(offset, bytes)`. Bytes that are appended meanwhile are left out.
template <typename Consume>
BackupFile scan_file(const File& file, UnreadablePages* unreadable_pages, Consume consume) {
  BackupFile content;
  const uint64_t size = file.get_size();
  Bytes chunk;
  while (content.size < size) {
    const size_t requested_size = std::min<uint64_t>(chunk_size, size - content.size);
    chunk.resize(requested_size);
    chunk.resize(read_chunk(file, content.size, chunk, unreadable_pages));
    if (chunk.empty()) break;
    consume(content.size, chunk);
    content.content_hash = hash_values(content_domain, content.content_hash, hash_bytes(content_domain, chunk));
    content.size += chunk.size();
    // The file was truncated.
    if (chunk.size() < requested_size) break;
  }
  return content;
}

}  // namespace

BackupFile FileCopier::copy_file(const File& source, const std::filesystem::path& destination,
                                 UnreadablePages* unreadable_pages) {
  FileSystem& file_system = get_native_file_system();
  file_system.create_directories(destination.parent_path());
  if (file_system.exists(destination)) file_system.remove_file(destination);
  const auto copy = file_system.open_file(destination, OpenMode::read_write_create);
  const BackupFile content = scan_file(source, unreadable_pages, [&](uint64_t offset, ByteSpan chunk) {
    if (offset != 0 && offset % sync_interval_size == 0) copy->sync();
    copy->write_at(offset, chunk);
    wait_after_chunk(chunk.size());
  });
  copy->sync();
  file_system.sync_directory(destination.parent_path());
  return content;
}

void FileCopier::wait_after_chunk(size_t size) {
  copied_size_ += size;
  if (bytes_per_second_ == 0) return;
  std::this_thread::sleep_until(next_time_);
  next_time_ = std::chrono::steady_clock::now() + std::chrono::nanoseconds(size * 1'000'000'000 / bytes_per_second_);
}

BackupFile hash_backup_file(const std::filesystem::path& path) {
  return scan_file(*get_native_file_system().open_file(path, OpenMode::read_only), nullptr, [](uint64_t, ByteSpan) {});
}

Status verify_backup_file(const std::filesystem::path& path, const BackupFile& expected) {
  if (!get_native_file_system().exists(path)) return make_error("backup_damaged", "{} is missing", path.string());
  const BackupFile actual = hash_backup_file(path);
  if (actual.size == expected.size && actual.content_hash == expected.content_hash) return {};
  return make_error("backup_damaged", "the {} bytes of {} do not match the manifest, which has the hash of {} bytes",
                    actual.size, path.string(), expected.size);
}

}  // namespace proofledger
