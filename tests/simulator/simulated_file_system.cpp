#include "simulator/simulated_file_system.hpp"

#include "base/assert.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr size_t sector_size = 512;

fs::path normalize_path(const fs::path& path) {
  fs::path normal = path.lexically_normal();
  if (!normal.has_filename()) normal = normal.parent_path();
  return normal == "." ? fs::path() : normal;
}

/// A write, or with no bytes a truncation to `offset`.
struct FileChange {
  uint64_t offset = 0;
  Bytes bytes;
};

void apply_file_change(uint64_t offset, ByteSpan bytes, Bytes& contents) {
  if (bytes.empty() || contents.size() < offset + bytes.size()) contents.resize(offset + bytes.size());
  std::copy(bytes.begin(), bytes.end(), contents.begin() + static_cast<ptrdiff_t>(offset));
}

void apply_random_prefix(const std::vector<FileChange>& changes, SeededRandom& random, Bytes& contents) {
  const size_t torn_index = random.draw_index(changes.size() + 1);
  for (size_t index = 0; index < changes.size() && index <= torn_index; ++index) {
    ByteSpan bytes = changes[index].bytes;
    if (index == torn_index) {
      bytes = bytes.first(random.draw_index(bytes.size() + 1));
      if (bytes.empty()) break;
    }
    apply_file_change(changes[index].offset, bytes, contents);
  }
}

void apply_random_sectors(const std::vector<FileChange>& changes, SeededRandom& random, Bytes& contents) {
  for (const auto& [offset, bytes] : changes) {
    // The file's size can reach the disk without its data.
    if ((bytes.empty() || contents.size() < offset + bytes.size()) && random.draw_chance(50)) {
      contents.resize(offset + bytes.size());
    }
    for (size_t start = 0; start < bytes.size();) {
      const size_t size = std::min(bytes.size() - start, sector_size - (offset + start) % sector_size);
      if (random.draw_chance(60)) apply_file_change(offset + start, ByteSpan(bytes).subspan(start, size), contents);
      start += size;
    }
  }
}

}  // namespace

struct SimulatedFileSystem::Inode {
  InodeIdentity identity;
  Bytes contents;
  Bytes durable_contents;
  std::vector<FileChange> unsynced_changes;
  /// `contents` has bytes of a failed sync, which no later sync writes.
  bool has_abandoned_writes = false;

  void change(uint64_t offset, ByteSpan bytes) {
    apply_file_change(offset, bytes, contents);
    unsynced_changes.push_back({offset, Bytes(bytes.begin(), bytes.end())});
  }

  void sync() {
    for (const auto& [offset, bytes] : unsynced_changes) apply_file_change(offset, bytes, durable_contents);
    unsynced_changes.clear();
  }

  void abandon_writes() {
    has_abandoned_writes |= !unsynced_changes.empty();
    unsynced_changes.clear();
  }

  /// The file keeps its size, with zeros where nothing was written.
  void evict_abandoned_writes() {
    if (!std::exchange(has_abandoned_writes, false)) return;
    const size_t size = contents.size();
    contents = durable_contents;
    for (const auto& [offset, bytes] : unsynced_changes) apply_file_change(offset, bytes, contents);
    contents.resize(size);
  }

  void lose_power(PowerLossMode mode, SeededRandom& random) {
    evict_abandoned_writes();
    if (unsynced_changes.empty()) return;
    if (mode == PowerLossMode::seeded && random.draw_chance(75)) {
      (random.draw_chance(50) ? apply_random_prefix : apply_random_sectors)(unsynced_changes, random, durable_contents);
    }
    unsynced_changes.clear();
    contents = durable_contents;
  }
};

class SimulatedFileSystem::OpenFile final : public File {
 public:
  OpenFile(SimulatedFileSystem& disk, fs::path path, OpenMode mode)
      : disk_(disk),
        path_(std::move(path)),
        inode_(disk.get_inode(path_)),
        mode_(mode),
        process_generation_(disk.process_generation_) {}

  uint64_t get_size() const override {
    check_open();
    return inode_->contents.size();
  }

  InodeIdentity get_identity() const override {
    check_open();
    return inode_->identity;
  }

  bool is_at_path() const override {
    check_open();
    const auto entry = disk_.entries_.find(path_);
    return entry != disk_.entries_.end() && entry->second == inode_;
  }

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    if (offset >= get_size()) return 0;
    const size_t size = std::min(output.size(), inode_->contents.size() - offset);
    std::copy_n(inode_->contents.data() + offset, size, output.data());
    return size;
  }

  void write_at(uint64_t offset, ByteSpan bytes) override {
    check_writable();
    const size_t fitting_size = get_fitting_size(offset, bytes.size());
    const size_t stored_size = disk_.is_fault_due() ? disk_.random_.draw_index(fitting_size + 1) : fitting_size;
    if (stored_size != 0) inode_->change(offset, bytes.first(stored_size));
    disk_.begin_operation("write", path_);
    if (fitting_size == bytes.size()) return;
    disk_.has_injected_error_ = true;
    throw IoError(fmt::format("write {}: no space left on device", path_.string()));
  }

  void truncate(uint64_t size) override {
    check_writable();
    disk_.begin_operation("truncate", path_);
    inode_->change(size, {});
  }

  void sync() override {
    check_open();
    disk_.begin_operation("sync", path_);
    ++disk_.sync_count_;
    inode_->sync();
  }

  void evict_from_cache(uint64_t /*offset*/, uint64_t /*size*/) override { inode_->evict_abandoned_writes(); }

 private:
  void check_open() const {
    disk_.check_not_crashed();
    if (process_generation_ != disk_.process_generation_) {
      throw SimulatedCrash(fmt::format("{} was opened before a crash", path_.string()));
    }
  }

  void check_writable() const {
    check_open();
    if (mode_ == OpenMode::read_only) throw IoError(fmt::format("{} is open read-only", path_.string()));
  }

  size_t get_fitting_size(uint64_t offset, size_t size) const {
    if (!disk_.capacity_) return size;
    const uint64_t free_size = *disk_.capacity_ - std::min(*disk_.capacity_, disk_.get_used_size());
    const uint64_t end_max = inode_->contents.size() + free_size;
    return std::min(size, end_max - std::min(end_max, offset));
  }

  SimulatedFileSystem& disk_;
  fs::path path_;
  std::shared_ptr<Inode> inode_;
  OpenMode mode_;
  uint64_t process_generation_;
};

std::unique_ptr<File> SimulatedFileSystem::open_file(const fs::path& path, OpenMode mode) {
  const fs::path normal = normalize_path(path);
  if (mode == OpenMode::read_write_create && !exists(normal)) {
    check_directory(normal.parent_path());
    begin_operation("create", normal);
    change_directory({normal.parent_path(), {{normal, std::make_shared<Inode>(Inode{allocate_identity()})}}});
  }
  return std::make_unique<OpenFile>(*this, normal, mode);
}

bool SimulatedFileSystem::exists(const fs::path& path) const {
  check_not_crashed();
  const fs::path normal = normalize_path(path);
  return entries_.contains(normal) || is_directory(normal);
}

std::vector<std::string> SimulatedFileSystem::list_directory(const fs::path& directory) const {
  const fs::path normal = normalize_path(directory);
  check_directory(normal);
  std::vector<std::string> names;
  const auto add_if_child = [&](const fs::path& path) {
    if (path.parent_path() == normal) names.push_back(path.filename());
  };
  for (const fs::path& path : directories_) add_if_child(path);
  for (const auto& [path, inode] : entries_) add_if_child(path);
  std::ranges::sort(names);
  return names;
}

void SimulatedFileSystem::create_directories(const fs::path& directory) {
  check_not_crashed();
  const fs::path normal = normalize_path(directory);
  if (is_directory(normal)) return;
  if (entries_.contains(normal)) throw IoError(fmt::format("{} is not a directory", normal.string()));
  create_directories(normal.parent_path());
  begin_operation("create directory", normal);
  directories_.insert(normal);
}

void SimulatedFileSystem::rename_file(const fs::path& source, const fs::path& destination) {
  const fs::path normal_destination = normalize_path(destination);
  Entries entries{{normalize_path(source), nullptr}};
  entries[normal_destination] = get_inode(source);
  check_directory(normal_destination.parent_path());
  begin_operation("rename", source);
  change_directory({normal_destination.parent_path(), std::move(entries)});
}

void SimulatedFileSystem::remove_file(const fs::path& path) {
  const fs::path normal = normalize_path(path);
  get_inode(normal);
  begin_operation("remove", normal);
  change_directory({normal.parent_path(), {{normal, nullptr}}});
}

void SimulatedFileSystem::sync_directory(const fs::path& directory) {
  const fs::path normal = normalize_path(directory);
  check_directory(normal);
  begin_operation("sync directory", normal);
  ++sync_count_;
  const auto is_synced = [&](const DirectoryChange& change) { return change.directory == normal; };
  for (const DirectoryChange& change : unsynced_changes_) {
    if (is_synced(change)) apply_change(change, durable_entries_);
  }
  std::erase_if(unsynced_changes_, is_synced);
}

void SimulatedFileSystem::crash_process() {
  ++process_generation_;
  has_crashed_ = false;
  disarm_fault();
}

void SimulatedFileSystem::crash_after_failed_sync() {
  crash_process();
  for (const auto& [path, inode] : entries_) inode->abandon_writes();
}

void SimulatedFileSystem::lose_power(PowerLossMode mode) {
  crash_process();
  for (const DirectoryChange& change : unsynced_changes_) {
    if (mode == PowerLossMode::seeded && random_.draw_chance(50)) apply_change(change, durable_entries_);
  }
  unsynced_changes_.clear();
  entries_ = durable_entries_;
  for (const auto& [path, inode] : entries_) inode->lose_power(mode, random_);
}

void SimulatedFileSystem::arm_crash(uint64_t successful_count) {
  armed_fault_ = {.operation_index = operation_count_ + successful_count, .is_crash = true};
}

void SimulatedFileSystem::arm_io_error(uint64_t successful_count) {
  armed_fault_ = {.operation_index = operation_count_ + successful_count, .is_crash = false};
}

void SimulatedFileSystem::flip_bit(const fs::path& path, uint64_t bit_index) {
  const auto inode = get_inode(path);
  const uint64_t byte_index = bit_index / 8;
  PROOFLEDGER_ASSERT(byte_index < inode->contents.size(), "bit_index {} is outside {}", bit_index, path.string());
  for (Bytes* contents : {&inode->contents, &inode->durable_contents}) {
    if (byte_index < contents->size()) (*contents)[byte_index] ^= static_cast<uint8_t>(1U << (bit_index % 8));
  }
}

std::optional<fs::path> SimulatedFileSystem::flip_random_bit() {
  std::vector<fs::path> candidates;
  for (const auto& [path, inode] : entries_) {
    if (!inode->contents.empty()) candidates.push_back(path);
  }
  if (candidates.empty()) return std::nullopt;
  const fs::path& path = random_.draw_element(candidates);
  flip_bit(path, random_.draw_index(8 * get_inode(path)->contents.size()));
  return path;
}

DiskImage SimulatedFileSystem::copy_image() const {
  DiskImage image = copy_files();
  for (const auto& [path, inode] : entries_) image.identities[path] = inode->identity;
  return image;
}

DiskImage SimulatedFileSystem::copy_files() const {
  DiskImage image{.directories = directories_};
  for (const auto& [path, inode] : entries_) image.files[path] = inode->contents;
  return image;
}

DiskImage SimulatedFileSystem::copy_durable_image(std::string_view path_prefix) const {
  DiskImage image{.directories = directories_};
  for (const auto& [path, inode] : durable_entries_) {
    if (!path.native().starts_with(path_prefix)) continue;
    image.files[path] = inode->durable_contents;
    image.identities[path] = inode->identity;
  }
  return image;
}

void SimulatedFileSystem::restore_image(const DiskImage& image) {
  crash_process();
  directories_ = image.directories;
  unsynced_changes_.clear();
  entries_.clear();
  for (const auto& [path, identity] : image.identities) {
    last_inode_number_ = std::max(last_inode_number_, identity.inode_number);
  }
  for (const auto& [path, contents] : image.files) {
    const auto identity = image.identities.find(path);
    entries_[path] = std::make_shared<Inode>(
        Inode{identity == image.identities.end() ? allocate_identity() : identity->second, contents, contents});
  }
  durable_entries_ = entries_;
}

uint64_t SimulatedFileSystem::get_used_size() const {
  uint64_t used_size = 0;
  for (const auto& [path, inode] : entries_) used_size += inode->contents.size();
  return used_size;
}

void SimulatedFileSystem::check_not_crashed() const {
  if (has_crashed_) throw SimulatedCrash("the process has crashed");
}

bool SimulatedFileSystem::is_fault_due() const {
  return armed_fault_ && armed_fault_->operation_index == operation_count_;
}

void SimulatedFileSystem::begin_operation(std::string_view name, const fs::path& path) {
  const bool must_fail = is_fault_due();
  ++operation_count_;
  if (!must_fail) return;
  has_injected_error_ = true;
  has_crashed_ = armed_fault_->is_crash;
  if (has_crashed_) throw SimulatedCrash(fmt::format("{} {}: simulated crash", name, path.string()));
  throw IoError(fmt::format("{} {}: simulated input/output error", name, path.string()));
}

bool SimulatedFileSystem::is_directory(const fs::path& path) const {
  return !path.has_relative_path() || directories_.contains(path);
}

void SimulatedFileSystem::check_directory(const fs::path& path) const {
  check_not_crashed();
  if (!is_directory(path)) throw IoError(fmt::format("{}: no such directory", path.string()));
}

std::shared_ptr<SimulatedFileSystem::Inode> SimulatedFileSystem::get_inode(const fs::path& path) const {
  check_not_crashed();
  const auto entry = entries_.find(normalize_path(path));
  if (entry == entries_.end()) throw IoError(fmt::format("{}: no such file", path.string()));
  return entry->second;
}

InodeIdentity SimulatedFileSystem::allocate_identity() {
  return {.inode_number = ++last_inode_number_};
}

void SimulatedFileSystem::change_directory(DirectoryChange change) {
  apply_change(change, entries_);
  unsynced_changes_.push_back(std::move(change));
}

void SimulatedFileSystem::apply_change(const DirectoryChange& change, Entries& entries) {
  for (const auto& [path, inode] : change.entries) {
    if (inode) {
      entries[path] = inode;
    } else {
      entries.erase(path);
    }
  }
}

}  // namespace proofledger
