#pragma once

// Exhaustive fault sweeps for stores on a simulated disk. Each stops at the first failed expectation.

#include <gtest/gtest.h>

#include <atomic>
#include <functional>

#include "simulator/simulated_file_system.hpp"
#include "storage/record_log.hpp"

namespace proofledger {

/// Returns false if `workload` finished before the crash that follows `successful_count` disk operations.
template <typename Workload>
bool run_until_crash(SimulatedFileSystem& disk, uint64_t successful_count, Workload workload) {
  disk.arm_crash(successful_count);
  try {
    workload(disk);
  } catch (const SimulatedCrash&) {
    return true;
  }
  disk.disarm_fault();
  return false;
}

/// Crashes `workload` on a disk with `image` at each of its operations, and once after the last, then calls `verify`.
/// Seed 0 ends only the process, seed 1 drops all unsynced changes, and the others tear them.
template <typename Workload, typename Verify>
void for_each_crash(uint64_t seed_count, Workload workload, Verify verify, const DiskImage& image = {}) {
  bool has_crashed = true;
  for (uint64_t operation_index = 0; has_crashed; ++operation_index) {
    for (uint64_t seed = 0; seed < seed_count; ++seed) {
      SCOPED_TRACE(fmt::format("crash at operation {} with seed {}", operation_index, seed));
      SimulatedFileSystem disk(operation_index * seed_count + seed);
      if (!image.files.empty()) disk.restore_image(image);
      has_crashed = run_until_crash(disk, operation_index, workload);
      if (seed == 0) {
        disk.crash_process();
      } else {
        disk.lose_power(seed == 1 ? PowerLossMode::drop_all : PowerLossMode::seeded);
      }
      verify(disk);
      if (testing::Test::HasFailure()) return;
    }
  }
}

/// Calls `verify(disk, path, offset)` for each byte of each file of `image`, after `damage(bytes, offset)`.
template <typename Damage, typename Verify>
void for_each_damaged_offset(const DiskImage& image, Damage damage, Verify verify) {
  SimulatedFileSystem disk;
  for (const auto& [path, contents] : image.files) {
    for (size_t offset = 0; offset < contents.size(); ++offset) {
      SCOPED_TRACE(fmt::format("{} is damaged at offset {}", path.string(), offset));
      DiskImage damaged = image;
      damage(damaged.files[path], offset);
      disk.restore_image(damaged);
      verify(disk, path, offset);
      if (testing::Test::HasFailure()) return;
    }
  }
}

template <typename Verify>
void for_each_truncation(const DiskImage& image, Verify verify) {
  for_each_damaged_offset(image, [](Bytes& bytes, size_t offset) { bytes.resize(offset); }, verify);
}

/// Flips one bit of every byte. The bit varies with the offset, and between frames.
template <typename Verify>
void for_each_bit_flip(const DiskImage& image, Verify verify) {
  const auto flip_bit = [](Bytes& bytes, size_t offset) {
    bytes[offset] ^= static_cast<uint8_t>(1U << ((offset + offset / RecordLog::frame_size) % 8));
  };
  for_each_damaged_offset(image, flip_bit, verify);
}

inline std::vector<Record> scan_records(const RecordLog& log) {
  std::vector<Record> records;
  for (auto record = log.find_next_record(RecordLog::first_record_offset); record;
       record = log.find_next_record(record->end_offset)) {
    records.push_back(*record);
  }
  return records;
}

/// Replaces the header of the file at `path` with an intact one of the next format version.
inline void raise_format_version(FileSystem& disk, const std::filesystem::path& path) {
  const auto file = disk.open_file(path, OpenMode::read_write_create);
  FileIdentity identity = read_file_identity(*file).value();
  ++identity.format.version;
  file->write_at(0, Bytes(RecordLog::frame_size));
  ASSERT_TRUE(RecordLog::open(disk, path, OpenMode::read_write_create, identity));
}

/// Counts the open files and the bytes read of another file system.
class MeteredFileSystem final : public FileSystem {
 public:
  explicit MeteredFileSystem(FileSystem& inner) : inner_(inner) {}

  std::unique_ptr<File> open_file(const std::filesystem::path& path, OpenMode mode) override {
    return std::make_unique<MeteredFile>(*this, inner_.open_file(path, mode));
  }
  bool exists(const std::filesystem::path& path) const override { return inner_.exists(path); }
  std::vector<std::string> list_directory(const std::filesystem::path& directory) const override {
    return inner_.list_directory(directory);
  }
  uint64_t get_available_size(const std::filesystem::path& directory) const override {
    return inner_.get_available_size(directory);
  }
  void create_directories(const std::filesystem::path& directory) override { inner_.create_directories(directory); }
  void rename_file(const std::filesystem::path& source, const std::filesystem::path& destination) override {
    inner_.rename_file(source, destination);
  }
  void remove_file(const std::filesystem::path& path) override { inner_.remove_file(path); }
  void sync_directory(const std::filesystem::path& directory) override { inner_.sync_directory(directory); }

  std::atomic<size_t> open_file_count = 0;
  std::atomic<size_t> read_size = 0;
  /// Called at the start of every File::sync().
  std::function<void()> on_sync = [] {};

 private:
  class MeteredFile final : public File {
   public:
    MeteredFile(MeteredFileSystem& owner, std::unique_ptr<File> inner) : owner_(owner), inner_(std::move(inner)) {
      ++owner_.open_file_count;
    }
    ~MeteredFile() override { --owner_.open_file_count; }

    uint64_t get_size() const override { return inner_->get_size(); }
    InodeIdentity get_identity() const override { return inner_->get_identity(); }
    bool is_at_path() const override { return inner_->is_at_path(); }
    size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
      owner_.read_size += output.size();
      return inner_->read_at(offset, output);
    }
    void write_at(uint64_t offset, ByteSpan bytes) override { inner_->write_at(offset, bytes); }
    void truncate(uint64_t size) override { inner_->truncate(size); }
    void sync() override {
      owner_.on_sync();
      inner_->sync();
    }

   private:
    MeteredFileSystem& owner_;
    std::unique_ptr<File> inner_;
  };

  FileSystem& inner_;
};

}  // namespace proofledger
