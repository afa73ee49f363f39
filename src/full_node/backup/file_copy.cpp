#include "backup/file_copy.hpp"

#include <thread>

#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr HashDomain content_domain("proofledger backup content");
constexpr size_t chunk_size = size_t{1} << 20;
/// Bounds the dirty pages that a sync of a node on the same disk can wait for.
constexpr uint64_t sync_interval_size = 8 * chunk_size;

/// Passes the chunks of `file` to `consume(offset, bytes)`. Bytes that are appended meanwhile are left out.
template <typename Consume>
BackupFile scan_file(const File& file, Consume consume) {
  BackupFile content;
  const uint64_t size = file.get_size();
  Bytes chunk;
  while (content.size < size) {
    const size_t requested_size = std::min<uint64_t>(chunk_size, size - content.size);
    chunk.resize(requested_size);
    chunk.resize(file.read_at(content.size, chunk));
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

BackupFile FileCopier::copy_file(const File& source, const std::filesystem::path& destination) {
  FileSystem& file_system = get_native_file_system();
  file_system.create_directories(destination.parent_path());
  if (file_system.exists(destination)) file_system.remove_file(destination);
  const auto copy = file_system.open_file(destination, OpenMode::read_write_create);
  const BackupFile content = scan_file(source, [&](uint64_t offset, ByteSpan chunk) {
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

Status verify_backup_file(const std::filesystem::path& path, const BackupFile& expected) {
  FileSystem& file_system = get_native_file_system();
  if (!file_system.exists(path)) return make_error("backup_damaged", "{} is missing", path.string());
  const BackupFile actual = scan_file(*file_system.open_file(path, OpenMode::read_only), [](uint64_t, ByteSpan) {});
  if (actual.size == expected.size && actual.content_hash == expected.content_hash) return {};
  return make_error("backup_damaged", "the {} bytes of {} do not match the manifest, which has the hash of {} bytes",
                    actual.size, path.string(), expected.size);
}

}  // namespace proofledger
