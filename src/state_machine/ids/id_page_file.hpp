#pragma once

// A page file is a sequence of pages, and is written once. A page is its entries and a checksum, which binds the
// file's number and the offset. Only a snapshot tells where the pages are. See docs/internals/storage.md.

#include <atomic>
#include <deque>
#include <optional>

#include "ids/id_page.hpp"
#include "ids/id_page_cache.hpp"

namespace proofledger {

inline constexpr std::string_view id_page_file_extension = ".pages";

constexpr uint64_t compute_id_page_size(uint64_t entry_count) {
  return (entry_count * sizeof(IdEntry)) + sizeof(uint64_t);
}

std::filesystem::path get_id_page_file_path(const std::filesystem::path& directory, uint64_t file_number);

/// Returns the ascending numbers of the page files in `directory`. Blocking.
std::vector<uint64_t> list_id_page_files(const FileSystem& file_system, const std::filesystem::path& directory);

/// What the page files of one ledger state share. Thread-safe.
class IdPageDirectory {
 public:
  /// `file_system` must outlive every read.
  IdPageDirectory(FileSystem& file_system, std::filesystem::path path, uint64_t cache_size)
      : file_system_(file_system), path_(std::move(path)), cache_size_(cache_size) {
    while (caches_.size() < cache_count) caches_.emplace_back(cache_size / cache_count);
  }

  FileSystem& get_file_system() const { return file_system_; }
  const std::filesystem::path& get_path() const { return path_; }
  uint64_t get_cache_size() const { return cache_size_; }
  /// Returns the total size of the open files.
  uint64_t get_file_size_total() const { return file_size_total_; }
  uint64_t get_read_count() const { return read_count_; }

  /// Records a failed read. Every IdPageError of a page in this directory is recorded before it is thrown.
  void report_failure(std::string_view message);
  bool has_failed() const { return has_failed_; }
  /// Returns the message of the first failure.
  std::string get_failure_message() const;

 private:
  friend class IdPageFile;

  /// Each has its own mutex.
  static constexpr size_t cache_count = 16;

  FileSystem& file_system_;
  std::filesystem::path path_;
  uint64_t cache_size_;
  std::deque<IdPageCache> caches_;
  std::atomic<uint64_t> file_size_total_ = 0;
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<bool> has_failed_ = false;
  mutable std::mutex failure_mutex_;
  std::string failure_message_;
};

/// A complete page file. Blocking and thread-safe.
class IdPageFile {
 public:
  /// Throws CorruptIdPageError if the file is missing.
  IdPageFile(std::shared_ptr<IdPageDirectory> directory, uint64_t number);
  IdPageFile(const IdPageFile&) = delete;
  IdPageFile& operator=(const IdPageFile&) = delete;
  ~IdPageFile() { directory_->file_size_total_ -= size_; }

  uint64_t get_number() const { return number_; }
  uint64_t get_size() const { return size_; }
  /// Returns false if the file has been removed, so that no new snapshot can refer to it.
  bool is_at_path() const { return file_->is_at_path(); }

  /// Returns null if the page is not cached.
  IdEntriesPtr find_cached_page(uint64_t offset) const { return get_cache(offset).find_page({number_, offset}); }
  IdPageCache::Lookup create_lookup(uint64_t offset, IdEntriesPtr& result) const {
    return {&get_cache(offset), {number_, offset}, &result};
  }
  bool is_page_cached(uint64_t offset) const { return find_cached_page(offset) != nullptr; }
  /// Queues the read at the disk, so that one thread can keep many in flight.
  void start_read(uint64_t offset, size_t entry_count) const {
    file_->prefetch_range(offset, compute_id_page_size(entry_count));
  }
  // The next two throw IdPageError.
  IdEntriesPtr read_cached_page(uint64_t offset, size_t entry_count) const;
  /// Neither uses nor fills the cache.
  IdEntries read_page(uint64_t offset, size_t entry_count) const;

 private:
  IdPageCache& get_cache(uint64_t offset) const;
  template <typename Exception>
  [[noreturn]] void fail_read(uint64_t offset, std::string_view reason) const;

  std::shared_ptr<IdPageDirectory> directory_;
  uint64_t number_;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
};

/// Writes a new page file. Blocking.
class IdPageWriter {
 public:
  /// `number` must be random, so that it differs from that of every file that any snapshot or backup refers to.
  IdPageWriter(FileSystem& file_system, std::filesystem::path directory, uint64_t number);

  uint64_t get_number() const { return number_; }
  /// Returns the offset of the page.
  uint64_t append_page(IdEntrySpan entries);
  /// Writes the pages to the disk now, which otherwise happens every 8 MiB.
  void sync();
  /// Makes the file and its name durable.
  void commit();

 private:
  FileSystem& file_system_;
  std::filesystem::path directory_;
  uint64_t number_;
  std::unique_ptr<File> file_;
  uint64_t synced_size_ = 0;
  Writer unwritten_pages_;
};

}  // namespace proofledger
