#include "storage/mirrored_file_system.hpp"

#include <algorithm>
#include <atomic>

#include "base/assert.hpp"

namespace proofledger {
namespace {

class MirroredFile final : public File {
 public:
  MirroredFile(std::unique_ptr<File> base, uint64_t mirror_offset)
      : base_(std::move(base)), mirror_offset_(mirror_offset) {}

  uint64_t get_size() const override { return std::min(base_->get_size(), mirror_offset_); }
  InodeIdentity get_identity() const override { return base_->get_identity(); }
  bool is_at_path() const override { return base_->is_at_path(); }

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    if (offset >= mirror_offset_) return 0;
    output = output.first(std::min(output.size(), mirror_offset_ - offset));
    try {
      return base_->read_at(offset, output);
    } catch (const IoError&) {
      if (base_->read_at(mirror_offset_ + offset, output) != output.size()) throw;
      return output.size();
    }
  }

  void write_at(uint64_t offset, ByteSpan bytes) override {
    PROOFLEDGER_ASSERT(offset + bytes.size() <= mirror_offset_, "{} bytes at offset {} exceed mirror_offset {}",
                       bytes.size(), offset, mirror_offset_);
    // The full size lets read_at() tell an unwritten range of the mirror from an absent mirror.
    if (is_empty_.exchange(false)) base_->write_at(0, Bytes(2 * mirror_offset_));
    base_->write_at(offset, bytes);
    base_->write_at(mirror_offset_ + offset, bytes);
  }

  void truncate(uint64_t size) override {
    PROOFLEDGER_ASSERT(size == get_size(), "cannot truncate a mirrored file to size {}", size);
  }

  void sync() override { base_->sync(); }

 private:
  const std::unique_ptr<File> base_;
  const uint64_t mirror_offset_;
  std::atomic<bool> is_empty_ = base_->get_size() == 0;
};

}  // namespace

std::unique_ptr<File> MirroredFileSystem::open_file(const Path& path, OpenMode mode) {
  return std::make_unique<MirroredFile>(base_.open_file(path, mode), mirror_offset_);
}

}  // namespace proofledger
