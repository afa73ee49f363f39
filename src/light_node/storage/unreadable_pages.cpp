#include "storage/unreadable_pages.hpp"

#include <spdlog/spdlog.h>

#include <map>
#include <mutex>

#include "storage/record_log.hpp"

namespace proofledger {
namespace {

constexpr uint64_t page_size = RecordLog::page_size;

class TolerantFile final : public FileDecorator {
 public:
  TolerantFile(std::unique_ptr<File> base, bool may_truncate)
      : FileDecorator(std::move(base)), may_truncate_(may_truncate) {}

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override try {
    return FileDecorator::read_at(offset, output);
  } catch (const IoError&) {
    const Pages pages = read_pages(offset, output.size());
    const ByteSpan bytes = ByteSpan(pages.bytes).subspan(std::min(offset - pages.offset, pages.bytes.size()));
    const size_t size = std::min(bytes.size(), output.size());
    std::ranges::copy(bytes.first(size), output.begin());
    return size;
  }

  void write_at(uint64_t offset, ByteSpan bytes) override try {
    FileDecorator::write_at(offset, bytes);
  } catch (const IoError&) {
    // The kernel reads a page before it changes a part of it.
    Pages pages = read_pages(offset, bytes.size());
    if (pages.is_readable) throw;
    pages.bytes.resize(std::max(pages.bytes.size(), offset - pages.offset + bytes.size()));
    std::ranges::copy(bytes, std::span(pages.bytes).subspan(offset - pages.offset).begin());
    FileDecorator::write_at(pages.offset, pages.bytes);
  }

  void truncate(uint64_t size) override {
    if (const std::lock_guard lock(mutex_); !may_truncate_) {
      const auto failure = failures_.lower_bound(size / page_size * page_size);
      if (failure != failures_.end()) throw IoError(failure->second);
    }
    FileDecorator::truncate(size);
  }

 private:
  struct Pages {
    uint64_t offset = 0;
    Bytes bytes;
    bool is_readable = true;
  };

  /// Reads the pages that overlap a range one by one, up to the end of the file.
  Pages read_pages(uint64_t offset, size_t size) const {
    Pages pages{.offset = offset / page_size * page_size};
    pages.bytes.resize(std::clamp(get_size(), pages.offset, round_up_to_page(offset + size)) - pages.offset);
    for (size_t start = 0; start < pages.bytes.size(); start += page_size) {
      const auto page = std::span(pages.bytes).subspan(start, std::min(page_size, pages.bytes.size() - start));
      try {
        FileDecorator::read_at(pages.offset + start, page);
      } catch (const IoError& error) {
        const std::lock_guard lock(mutex_);
        if (failures_.emplace(pages.offset + start, error.what()).second) {
          spdlog::warn("the page at offset {} is unreadable: {}", pages.offset + start, error.what());
        }
        if (failures_.size() > unreadable_page_count_max) throw;
        std::ranges::fill(page, 0);
        pages.is_readable = false;
      }
    }
    return pages;
  }

  bool may_truncate_;
  mutable std::mutex mutex_;
  /// The error message for the offset of each page that has been unreadable.
  mutable std::map<uint64_t, std::string> failures_;
};

}  // namespace

DecoratedFileSystem tolerate_unreadable_pages(FileSystem& file_system, bool may_truncate_them) {
  return {file_system, [may_truncate_them](std::unique_ptr<File> file, const std::filesystem::path&) {
            return std::make_unique<TolerantFile>(std::move(file), may_truncate_them);
          }};
}

}  // namespace proofledger
