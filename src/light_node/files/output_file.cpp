#include "files/output_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <fstream>
#include <iostream>

#include "net/host.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

tl::unexpected<Error> make_write_error(const fs::path& path) {
  const std::string cause = std::generic_category().message(errno);
  return make_error("file_unwritable", "cannot write {}: {}", path.string(), cause);
}

Status write_stream(std::ostream&& stream, const fs::path& reported_path, const ContentWriter& write_content) {
  if (stream) PROOFLEDGER_RETURN_IF_ERROR(write_content(stream));
  if (stream.flush()) return {};
  return make_write_error(reported_path);
}

/// Writes and syncs a private file beside `target`. `publish` moves it there, or returns false and sets errno.
Status write_atomically(const fs::path& target, const ContentWriter& write_content,
                        const std::function<bool(const char* temporary_path)>& publish) {
  std::string temporary_path = target.parent_path() / ".proofledger-partial-XXXXXX";
  const int descriptor = ::mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_write_error(target);
  Status status;
  try {
    status = write_stream(std::ofstream(temporary_path, std::ios::binary), target, write_content);
    if (status && (::fsync(descriptor) != 0 || !publish(temporary_path.c_str()))) status = make_write_error(target);
    if (status) get_native_file_system().sync_directory(target.parent_path());
  } catch (const std::exception& error) {
    status = make_error("file_unwritable", "cannot write {}: {}", target.string(), error.what());
  }
  ::close(descriptor);
  ::unlink(temporary_path.c_str());
  return status;
}

Status sync_file(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
  if (descriptor < 0) return make_write_error(path);
  Status status = ::fdatasync(descriptor) == 0 ? Status() : make_write_error(path);
  ::close(descriptor);
  return status;
}

fs::file_status read_status(const fs::path& path) {
  std::error_code ignored_error;
  return fs::status(path, ignored_error);
}

/// It has no content to lose, and the caller may hold it open, as a script does with a temporary file.
bool is_empty_file(const fs::path& path) {
  std::error_code ignored_error;
  return fs::file_size(path, ignored_error) == 0;
}

/// Returns null unless a standard stream writes to `path`. With a second offset, the two would overwrite each other.
std::streambuf* find_standard_stream(const fs::path& path) {
  std::error_code ignored_error;
  if (fs::equivalent(path, "/dev/stdout", ignored_error)) return std::cout.rdbuf();
  return fs::equivalent(path, "/dev/stderr", ignored_error) ? std::cerr.rdbuf() : nullptr;
}

/// The caller has opened such a file, and has truncated it if it should be replaced.
bool is_inherited_descriptor(const fs::path& path) {
  std::error_code ignored_error;
  return fs::equivalent(path.parent_path(), "/dev/fd", ignored_error);
}

}  // namespace

fs::path resolve_links(const fs::path& path) {
  constexpr int link_count_max = 40;
  fs::path target = fs::absolute(path);
  std::error_code error;
  for (int link_count = 0; link_count < link_count_max && fs::is_symlink(target, error); ++link_count) {
    target = target.parent_path() / fs::read_symlink(target);
  }
  return target;
}

Status check_output_access(const fs::path& path) {
  if (find_standard_stream(path) != nullptr) return {};
  const fs::file_status status = read_status(path);
  if (fs::is_other(status) || is_empty_file(path) || is_inherited_descriptor(path))
    return ::access(path.c_str(), W_OK) == 0 ? Status() : make_write_error(path);
  const fs::path target = resolve_links(path);
  if (!std::ofstream(target, std::ios::app)) return make_write_error(path);
  if (!fs::exists(status)) ::unlink(target.c_str());
  return ::access(target.parent_path().c_str(), W_OK) == 0 ? Status() : make_write_error(target.parent_path());
}

bool is_replaceable_file(const fs::path& path) {
  return find_standard_stream(path) == nullptr && !is_inherited_descriptor(path) && !fs::is_other(read_status(path));
}

Status write_output_file(const fs::path& path, const ContentWriter& write_content) {
  if (std::streambuf* buffer = find_standard_stream(path))
    return write_stream(std::ostream(buffer), path, write_content);
  if (is_inherited_descriptor(path) && !is_empty_file(path))
    return write_stream(std::ofstream(path, std::ios::binary | std::ios::app), path, write_content);
  const fs::file_status status = read_status(path);
  if (fs::is_other(status) || is_empty_file(path)) {
    Status write_status = write_stream(std::ofstream(path, std::ios::binary), path, write_content);
    if (write_status && fs::is_regular_file(status)) write_status = sync_file(path);
    // A part of the content must not pass for the whole.
    std::error_code ignored_error;
    if (!write_status) fs::resize_file(path, 0, ignored_error);
    return write_status;
  }
  const fs::path target = resolve_links(path);
  return write_atomically(target, write_content, [&](const char* temporary_path) {
    // Some file systems have no modes.
    std::error_code ignored_error;
    if (fs::exists(status)) fs::permissions(temporary_path, status.permissions(), ignored_error);
    return std::rename(temporary_path, target.c_str()) == 0;
  });
}

Status create_private_file(const fs::path& path, std::string_view text) {
  const auto write_text = [&](std::ostream& stream) {
    stream << text;
    return Status();
  };
  return write_atomically(fs::absolute(path), write_text, [&](const char* temporary_path) {
    // NFS lacks RENAME_NOREPLACE, and FAT lacks links.
    return ::renameat2(AT_FDCWD, temporary_path, AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0 ||
           (errno == EINVAL && ::link(temporary_path, path.c_str()) == 0);
  });
}

}  // namespace proofledger
