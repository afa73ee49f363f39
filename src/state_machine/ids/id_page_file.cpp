#include "ids/id_page_file.hpp"

#include <xxhash.h>

#include "storage/height_name.hpp"

namespace proofledger {
namespace {

/// A sync of the block log can wait for this much data: 40 ms at 200 MB/s.
constexpr uint64_t unsynced_size_max = uint64_t{8} << 20;

uint64_t compute_checksum(uint64_t file_number, uint64_t offset, IdEntrySpan entries) {
  return XXH3_64bits_withSeed(entries.data(), entries.size_bytes(), file_number + offset);
}

}  // namespace

std::filesystem::path get_id_page_file_path(const std::filesystem::path& directory, uint64_t file_number) {
  return directory / format_height_name(file_number, id_page_file_extension);
}

std::vector<uint64_t> list_id_page_files(const FileSystem& file_system, const std::filesystem::path& directory) {
  return list_height_names(file_system, directory, id_page_file_extension);
}

void IdPageDirectory::report_failure(std::string_view message) {
  const std::lock_guard lock(failure_mutex_);
  if (!has_failed_) failure_message_ = message;
  has_failed_ = true;
}

std::string IdPageDirectory::get_failure_message() const {
  const std::lock_guard lock(failure_mutex_);
  return failure_message_;
}

IdPageFile::IdPageFile(std::shared_ptr<IdPageDirectory> directory, uint64_t number)
    : directory_(std::move(directory)), number_(number) {
  const std::filesystem::path path = get_id_page_file_path(directory_->path_, number);
  if (!directory_->file_system_.exists(path)) throw CorruptIdPageError(fmt::format("{} is missing", path.string()));
  file_ = directory_->file_system_.open_file(path, OpenMode::read_only);
  size_ = file_->get_size();
  directory_->file_size_total_ += size_;
}

IdPageCache& IdPageFile::get_cache(uint64_t offset) const {
  return directory_->caches_[XXH3_64bits(&offset, sizeof(offset)) % IdPageDirectory::cache_count];
}

IdEntriesPtr IdPageFile::read_cached_page(uint64_t offset, size_t entry_count) const {
  IdEntriesPtr entries = get_cache(offset).find_page({number_, offset});
  if (entries) return entries;
  entries = std::make_shared<const IdEntries>(read_page(offset, entry_count));
  get_cache(offset).insert_page({number_, offset}, entries);
  return entries;
}

template <typename Exception>
void IdPageFile::fail_read(uint64_t offset, std::string_view reason) const {
  const std::string message = fmt::format("the page at offset {} of {} {}", offset,
                                          get_id_page_file_path(directory_->path_, number_).string(), reason);
  directory_->report_failure(message);
  throw Exception(message);
}

IdEntries IdPageFile::read_page(uint64_t offset, size_t entry_count) const {
  ++directory_->read_count_;
  // The checksum is read into the first bytes of one more entry.
  IdEntries entries(entry_count + 1);
  const std::span bytes(reinterpret_cast<uint8_t*>(entries.data()), compute_id_page_size(entry_count));
  size_t read_size = 0;
  try {
    read_size = file_->read_at(offset, bytes);
  } catch (const IoError& error) {
    fail_read<IdPageError>(offset, fmt::format("is unreadable: {}", error.what()));
  }
  const auto checksum = Reader(entries.back().slot.bytes).read<uint64_t>();
  entries.pop_back();
  if (read_size != bytes.size() || checksum != compute_checksum(number_, offset, entries)) {
    fail_read<CorruptIdPageError>(offset, "is corrupt");
  }
  return entries;
}

IdPageWriter::IdPageWriter(FileSystem& file_system, std::filesystem::path directory, uint64_t number)
    : file_system_(file_system), directory_(std::move(directory)), number_(number) {
  file_system.create_directories(directory_);
  file_ = file_system.open_file(get_id_page_file_path(directory_, number), OpenMode::read_write_create);
}

uint64_t IdPageWriter::append_page(IdEntrySpan entries) {
  const uint64_t offset = synced_size_ + unwritten_pages_.get_bytes().size();
  unwritten_pages_.write_raw(entries.data(), entries.size_bytes());
  unwritten_pages_.write(compute_checksum(number_, offset, entries));
  if (unwritten_pages_.get_bytes().size() >= unsynced_size_max) sync();
  return offset;
}

void IdPageWriter::sync() {
  const ByteSpan bytes = unwritten_pages_.get_bytes();
  if (bytes.empty()) return;
  file_->write_at(synced_size_, bytes);
  file_->sync();
  synced_size_ += bytes.size();
  unwritten_pages_.clear();
}

void IdPageWriter::commit() {
  sync();
  file_system_.sync_directory(directory_);
}

}  // namespace proofledger
