#include "audit/overlay_file_system.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace proofledger {

namespace fs = std::filesystem;

struct OverlayFileSystem::Content {
  struct Write {
    uint64_t offset = 0;
    Bytes bytes;
  };

  /// Empty for a new file.
  fs::path base_path;
  std::mutex mutex;
  /// The bytes of the base file that no truncation has removed.
  uint64_t base_size = 0;
  uint64_t size = 0;
  /// Oldest first.
  std::vector<Write> writes;
};

class OverlayFileSystem::OverlayFile final : public File {
 public:
  OverlayFile(ContentPtr content, std::unique_ptr<File> base) : content_(std::move(content)), base_(std::move(base)) {}

  uint64_t get_size() const override {
    const std::scoped_lock lock(content_->mutex);
    return content_->size;
  }
  InodeIdentity get_identity() const override { return base_ ? base_->get_identity() : InodeIdentity(); }
  bool is_at_path() const override { return true; }
  void sync() override {}

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    const std::scoped_lock lock(content_->mutex);
    const auto limit_output = [&](uint64_t end) {
      return output.first(std::min<uint64_t>(output.size(), end - std::min(end, offset)));
    };
    output = limit_output(content_->size);
    const std::span<uint8_t> stored = limit_output(content_->base_size);
    std::ranges::fill(output.subspan(stored.empty() ? 0 : base_->read_at(offset, stored)), 0);
    for (const auto& [write_offset, bytes] : content_->writes) {
      const uint64_t begin = std::max(offset, write_offset);
      const uint64_t end = std::min(offset + output.size(), write_offset + bytes.size());
      if (begin < end) std::copy_n(&bytes[begin - write_offset], end - begin, &output[begin - offset]);
    }
    return output.size();
  }

  void write_at(uint64_t offset, ByteSpan bytes) override {
    const std::scoped_lock lock(content_->mutex);
    content_->writes.push_back({offset, Bytes(bytes.begin(), bytes.end())});
    content_->size = std::max(content_->size, offset + bytes.size());
  }

  void truncate(uint64_t size) override {
    const std::scoped_lock lock(content_->mutex);
    content_->size = size;
    content_->base_size = std::min(content_->base_size, size);
    for (auto& [offset, bytes] : content_->writes) {
      bytes.resize(std::min<uint64_t>(bytes.size(), size - std::min(size, offset)));
    }
  }

 private:
  const ContentPtr content_;
  const std::unique_ptr<File> base_;
};

OverlayFileSystem::ContentPtr OverlayFileSystem::find_content(const fs::path& path) {
  if (const auto entry = files_.find(path); entry != files_.end()) return entry->second;
  if (!base_.exists(path)) return nullptr;
  const auto content = std::make_shared<Content>();
  content->base_path = path;
  content->size = content->base_size = base_.open_file(path, OpenMode::read_only)->get_size();
  return files_[path] = content;
}

std::unique_ptr<File> OverlayFileSystem::open_file(const fs::path& path, OpenMode mode) {
  const std::scoped_lock lock(mutex_);
  ContentPtr content = find_content(path);
  if (!content && mode == OpenMode::read_only) throw IoError(fmt::format("{} does not exist", path.string()));
  if (!content) content = files_[path] = std::make_shared<Content>();
  return std::make_unique<OverlayFile>(
      content, content->base_path.empty() ? nullptr : base_.open_file(content->base_path, OpenMode::read_only));
}

bool OverlayFileSystem::exists(const fs::path& path) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = files_.find(path);
  return entry != files_.end() ? entry->second != nullptr : directories_.contains(path) || base_.exists(path);
}

std::vector<std::string> OverlayFileSystem::list_directory(const fs::path& directory) const {
  const std::scoped_lock lock(mutex_);
  std::set<std::string> names;
  if (!directories_.contains(directory)) {
    std::ranges::move(base_.list_directory(directory), std::inserter(names, names.end()));
  }
  for (const fs::path& path : directories_) {
    if (path.parent_path() == directory) names.insert(path.filename());
  }
  for (const auto& [path, content] : files_) {
    if (path.parent_path() != directory) continue;
    if (content) {
      names.insert(path.filename());
    } else {
      names.erase(path.filename());
    }
  }
  return {names.begin(), names.end()};
}

void OverlayFileSystem::create_directories(const fs::path& directory) {
  const std::scoped_lock lock(mutex_);
  for (fs::path path = directory; path.has_relative_path() && !base_.exists(path); path = path.parent_path()) {
    directories_.insert(path);
  }
}

void OverlayFileSystem::rename_file(const fs::path& source, const fs::path& destination) {
  const std::scoped_lock lock(mutex_);
  ContentPtr content = find_content(source);
  if (!content) throw IoError(fmt::format("{} does not exist", source.string()));
  files_[source] = nullptr;
  files_[destination] = std::move(content);
}

void OverlayFileSystem::remove_file(const fs::path& path) {
  const std::scoped_lock lock(mutex_);
  files_[path] = nullptr;
}

}  // namespace proofledger
