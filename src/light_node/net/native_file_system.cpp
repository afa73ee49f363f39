#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "net/host.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

void throw_if_error(std::error_code error, std::string_view operation, const fs::path& path) {
  if (error) throw IoError(fmt::format("cannot {} {}: {}", operation, path.string(), error.message()));
}

/// Repeats `system_call` while a signal interrupts it, and returns its non-negative result.
template <typename SystemCall>
auto call_checked(std::string_view operation, const fs::path& path, SystemCall system_call) {
  for (;;) {
    const auto result = system_call();
    if (result >= 0) return result;
    if (errno != EINTR) throw_if_error({errno, std::generic_category()}, operation, path);
  }
}

class NativeFile final : public File {
 public:
  NativeFile(fs::path path, int flags)
      : path_(std::move(path)),
        descriptor_(call_checked("open", path_, [&] { return ::open(path_.c_str(), flags | O_CLOEXEC, 0644); })) {}
  NativeFile(const NativeFile&) = delete;
  NativeFile& operator=(const NativeFile&) = delete;
  ~NativeFile() override { ::close(descriptor_); }

  uint64_t get_size() const override {
    struct stat attributes{};
    call_checked("stat", path_, [&] { return ::fstat(descriptor_, &attributes); });
    return attributes.st_size;
  }

  InodeIdentity get_identity() const override {
    struct statx attributes{};
    call_checked("stat", path_,
                 [&] { return ::statx(descriptor_, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &attributes); });
    const statx_timestamp birth_time =
        (attributes.stx_mask & STATX_BTIME) != 0 ? attributes.stx_btime : statx_timestamp{};
    return {attributes.stx_ino, static_cast<uint64_t>(birth_time.tv_sec) * 1'000'000'000 + birth_time.tv_nsec};
  }

  bool is_at_path() const override {
    struct stat open_attributes{};
    call_checked("stat", path_, [&] { return ::fstat(descriptor_, &open_attributes); });
    struct stat path_attributes{};
    if (::stat(path_.c_str(), &path_attributes) != 0) {
      if (errno != ENOENT && errno != ENOTDIR) throw_if_error({errno, std::generic_category()}, "stat", path_);
      return false;
    }
    return path_attributes.st_dev == open_attributes.st_dev && path_attributes.st_ino == open_attributes.st_ino;
  }

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    size_t total_size = 0;
    while (total_size < output.size()) {
      const auto remainder = output.subspan(total_size);
      const size_t read_size = call_checked("read", path_, [&] {
        return ::pread(descriptor_, remainder.data(), remainder.size(), static_cast<off_t>(offset + total_size));
      });
      if (read_size == 0) break;
      total_size += read_size;
    }
    return total_size;
  }

  void write_at(uint64_t offset, ByteSpan bytes) override {
    while (!bytes.empty()) {
      const size_t written_size = call_checked("write", path_, [&] {
        return ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
      });
      offset += written_size;
      bytes = bytes.subspan(written_size);
    }
  }

  void truncate(uint64_t size) override {
    call_checked("truncate", path_, [&] { return ::ftruncate(descriptor_, static_cast<off_t>(size)); });
  }

  void sync() override {
    call_checked("sync", path_, [&] { return ::fdatasync(descriptor_); });
  }

  void prefetch_range(uint64_t offset, uint64_t size) const override {
    // A failed read is reported by the read_at() that follows.
    ::posix_fadvise(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }

  void evict_from_cache(uint64_t offset, uint64_t size) override {
    // For an open regular file and a valid range, the call cannot fail.
    ::posix_fadvise(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_DONTNEED);
  }

  void sync_with_metadata() {
    call_checked("sync", path_, [&] { return ::fsync(descriptor_); });
  }

 private:
  fs::path path_;
  int descriptor_;
};

class NativeFileSystem final : public FileSystem {
 public:
  std::unique_ptr<File> open_file(const fs::path& path, OpenMode mode) override {
    return std::make_unique<NativeFile>(path, mode == OpenMode::read_only ? O_RDONLY : O_RDWR | O_CREAT);
  }

  bool exists(const fs::path& path) const override {
    std::error_code error;
    const bool is_present = fs::exists(path, error);
    throw_if_error(error, "stat", path);
    return is_present;
  }

  std::vector<std::string> list_directory(const fs::path& directory) const override {
    std::error_code error;
    std::vector<std::string> names;
    for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    throw_if_error(error, "list", directory);
    std::ranges::sort(names);
    return names;
  }

  uint64_t get_available_size(const std::filesystem::path& directory) const override {
    std::error_code error;
    const uint64_t size = std::filesystem::space(directory, error).available;
    throw_if_error(error, "query the free space of", directory);
    return size;
  }

  void create_directories(const fs::path& directory) override {
    if (directory.empty() || exists(directory)) return;
    create_directories(directory.parent_path());
    std::error_code error;
    fs::create_directory(directory, error);
    throw_if_error(error, "create directory", directory);
    sync_directory(directory.parent_path());
  }

  void rename_file(const fs::path& source, const fs::path& destination) override {
    std::error_code error;
    fs::rename(source, destination, error);
    throw_if_error(error, fmt::format("rename {} to", source.string()), destination);
  }

  void remove_file(const fs::path& path) override {
    call_checked("remove", path, [&] { return ::unlink(path.c_str()); });
  }

  void sync_directory(const fs::path& directory) override {
    NativeFile(directory.empty() ? "." : directory, O_RDONLY | O_DIRECTORY).sync_with_metadata();
  }
};

}  // namespace

FileSystem& get_native_file_system() {
  static NativeFileSystem file_system;
  return file_system;
}

}  // namespace proofledger
