#pragma once

#include <set>

#include "support/decorated_file_system.hpp"

namespace proofledger {

/// As on a real disk, a bad page fails reads and partial writes until all of it is written.
class BadSectorFile final : public FileDecorator {
 public:
  BadSectorFile(std::unique_ptr<File> base, std::set<uint64_t>& bad_offsets)
      : FileDecorator(std::move(base)), bad_offsets_(bad_offsets) {}

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    check_range(offset, output.size());
    return FileDecorator::read_at(offset, output);
  }

  void write_at(uint64_t offset, ByteSpan bytes) override {
    std::erase_if(bad_offsets_, [&](uint64_t bad_offset) {
      return offset <= bad_offset && std::min(bad_offset + page_size, get_size()) <= offset + bytes.size();
    });
    check_range(offset, bytes.size());
    FileDecorator::write_at(offset, bytes);
  }

 private:
  static constexpr uint64_t page_size = 4096;

  void check_range(uint64_t offset, size_t size) const {
    const auto bad_offset = bad_offsets_.lower_bound(offset / page_size * page_size);
    if (bad_offset != bad_offsets_.end() && *bad_offset < std::min(offset + size, get_size()))
      throw IoError("bad sector");
  }

  std::set<uint64_t>& bad_offsets_;
};

}  // namespace proofledger
