#include "storage/spare_copy.hpp"

#include "storage/record_log.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

fs::path get_spare_path(const fs::path& path) {
  return fs::path(path).concat(spare_copy_extension);
}

Bytes read_page(const File& file, uint64_t offset) {
  Bytes page(RecordLog::page_size);
  page.resize(file.read_at(offset, page));
  return page;
}

std::optional<Bytes> try_read_page(const File& file, uint64_t offset) try {
  return read_page(file, offset);
} catch (const IoError&) {
  return std::nullopt;
}

}  // namespace

bool is_file_readable(const File& file) {
  for (uint64_t offset = 0; offset < file.get_size(); offset += RecordLog::page_size) {
    if (!try_read_page(file, offset)) return false;
  }
  return true;
}

void update_spare_copy(FileSystem& file_system, const fs::path& path) try {
  const auto file = file_system.open_file(path, OpenMode::read_only);
  const auto spare = file_system.open_file(get_spare_path(path), OpenMode::read_write_create);
  bool has_changed = spare->get_size() > file->get_size();
  if (has_changed) spare->truncate(file->get_size());
  for (uint64_t offset = 0; offset < file->get_size(); offset += RecordLog::page_size) {
    const Bytes page = read_page(*file, offset);
    if (try_read_page(*spare, offset) == page) continue;
    spare->write_at(offset, page);
    has_changed = true;
  }
  if (!has_changed) return;
  spare->sync();
  file_system.sync_directory(path.parent_path());
} catch (const IoError&) {
  // The disk may be full, and the node does not depend on the copy.
  return;
}

void restore_unreadable_pages(FileSystem& file_system, const fs::path& path) {
  const auto file = file_system.open_file(path, OpenMode::read_only);
  file->evict_from_cache(0, INT64_MAX);
  if (is_file_readable(*file) || !file_system.exists(get_spare_path(path))) return;
  const auto spare = file_system.open_file(get_spare_path(path), OpenMode::read_only);
  Bytes content;
  for (uint64_t offset = 0; offset < file->get_size(); offset += RecordLog::page_size) {
    std::optional<Bytes> page = try_read_page(*file, offset);
    const std::optional<Bytes> spare_page = try_read_page(*spare, offset);
    const bool has_spare_page = spare_page && spare_page->size() == RecordLog::page_size;
    if (page ? has_spare_page && page != spare_page : !has_spare_page) return;
    const Bytes& intact_page = page ? *page : *spare_page;
    content.insert(content.end(), intact_page.begin(), intact_page.end());
  }
  const fs::path temporary_path = fs::path(path).concat(".tmp");
  const auto replacement = file_system.open_file(temporary_path, OpenMode::read_write_create);
  replacement->truncate(0);
  replacement->write_at(0, content);
  replacement->sync();
  file_system.rename_file(temporary_path, path);
  file_system.sync_directory(path.parent_path());
}

}  // namespace proofledger
