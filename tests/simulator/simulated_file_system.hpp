#pragma once

#include <map>
#include <optional>
#include <set>

#include "runtime/file_system.hpp"
#include "simulator/seeded_random.hpp"

namespace proofledger {

/// Thrown by the operation at which an armed crash occurs, and by all later ones.
class SimulatedCrash : public IoError {
 public:
  using IoError::IoError;
};

/// What a power loss does to changes that were not synced.
enum class PowerLossMode : uint8_t {
  /// Each file keeps none, a prefix, or arbitrary sectors of its changes; each directory change may survive.
  seeded,
  drop_all,
};

/// The contents of a disk: a value that can be inspected, edited and restored.
struct DiskImage {
  std::set<std::filesystem::path> directories;
  std::map<std::filesystem::path, Bytes> files;
  /// With them, the image is a snapshot of the block device. A file without an entry is restored as a copy.
  std::map<std::filesystem::path, InodeIdentity> identities;
};

/// An in-memory disk that distinguishes written from durable state. It needs no Simulator, and is not thread-safe.
/// "/" and "." always exist. An operation is a call that changes or syncs the disk; reads are not counted.
class SimulatedFileSystem final : public FileSystem {
 public:
  explicit SimulatedFileSystem(uint64_t seed = 0) : random_(seed) {}

  std::unique_ptr<File> open_file(const std::filesystem::path& path, OpenMode mode) override;
  bool exists(const std::filesystem::path& path) const override;
  std::vector<std::string> list_directory(const std::filesystem::path& directory) const override;
  uint64_t get_available_size(const std::filesystem::path& /*directory*/) const override {
    return capacity_ ? *capacity_ - std::min(*capacity_, get_used_size()) : UINT64_MAX;
  }
  void create_directories(const std::filesystem::path& directory) override;
  void rename_file(const std::filesystem::path& source, const std::filesystem::path& destination) override;
  void remove_file(const std::filesystem::path& path) override;
  void sync_directory(const std::filesystem::path& directory) override;

  /// Invalidates open files and disarms faults. Unsynced changes stay visible, and stay unsynced.
  void crash_process();
  /// As crash_process(), but as after a failed sync on Linux: unsynced writes stay visible until they are evicted from
  /// the cache, and no later sync makes them durable.
  void crash_after_failed_sync();
  /// As crash_process(), but unsynced changes are dropped or torn.
  void lose_power(PowerLossMode mode = PowerLossMode::seeded);

  /// After `successful_count` more operations, every call throws SimulatedCrash until crash_process() or lose_power().
  /// A write that is interrupted stores a prefix of its bytes.
  void arm_crash(uint64_t successful_count);
  /// After `successful_count` more operations, one operation throws IoError.
  void arm_io_error(uint64_t successful_count);
  void disarm_fault() { armed_fault_.reset(); }
  /// A write that would raise get_used_size() above `capacity` stores what fits and throws IoError.
  void set_capacity(std::optional<uint64_t> capacity) { capacity_ = capacity; }

  /// Inverts bit `bit_index` % 8 of byte `bit_index` / 8, durably.
  void flip_bit(const std::filesystem::path& path, uint64_t bit_index);
  /// Returns the affected file, or nothing if the disk holds no data.
  std::optional<std::filesystem::path> flip_random_bit();

  /// Copies the visible contents, including unsynced changes.
  DiskImage copy_image() const;
  /// As copy_image(), but as a file copy does: without the identities.
  DiskImage copy_files() const;
  /// Replaces the contents, durably, and invalidates open files.
  void restore_image(const DiskImage& image);
  void erase() { restore_image({}); }

  uint64_t get_used_size() const;
  /// Returns true if an armed fault or the capacity has ever failed an operation.
  bool has_injected_error() const { return has_injected_error_; }
  uint64_t get_operation_count() const { return operation_count_; }
  uint64_t get_sync_count() const { return sync_count_; }
  /// Returns what a power loss that drops all unsynced data would leave of the files whose paths start with
  /// `path_prefix`.
  DiskImage copy_durable_image(std::string_view path_prefix = {}) const;

 private:
  class OpenFile;
  struct Inode;
  using Entries = std::map<std::filesystem::path, std::shared_ptr<Inode>>;
  /// An atomic update of entries; a null inode removes its entry.
  struct DirectoryChange {
    std::filesystem::path directory;
    Entries entries;
  };
  struct ArmedFault {
    uint64_t operation_index = 0;
    bool is_crash = false;
  };

  void check_not_crashed() const;
  bool is_fault_due() const;
  void begin_operation(std::string_view name, const std::filesystem::path& path);
  bool is_directory(const std::filesystem::path& path) const;
  void check_directory(const std::filesystem::path& path) const;
  std::shared_ptr<Inode> get_inode(const std::filesystem::path& path) const;
  InodeIdentity allocate_identity();
  void change_directory(DirectoryChange change);
  static void apply_change(const DirectoryChange& change, Entries& entries);

  SeededRandom random_;
  std::set<std::filesystem::path> directories_;
  Entries entries_;
  Entries durable_entries_;
  std::vector<DirectoryChange> unsynced_changes_;
  std::optional<ArmedFault> armed_fault_;
  std::optional<uint64_t> capacity_;
  bool has_crashed_ = false;
  bool has_injected_error_ = false;
  uint64_t process_generation_ = 0;
  uint64_t operation_count_ = 0;
  uint64_t sync_count_ = 0;
  uint64_t last_inode_number_ = 0;
};

}  // namespace proofledger
