#include "backup/backup.hpp"

#include <sys/stat.h>

#include <set>
#include <thread>

#include "backup/certified_end.hpp"
#include "backup/file_copy.hpp"
#include "backup/file_scan.hpp"
#include "chain/handover.hpp"
#include "files/path_resolution.hpp"
#include "history/block_segment.hpp"
#include "history/block_store.hpp"
#include "history/pruned_timestamps.hpp"
#include "history/snapshot.hpp"
#include "ids/id_page_file.hpp"
#include "net/host.hpp"
#include "node/data_directory_monitor.hpp"
#include "node/directory_identity.hpp"
#include "objects/offloaded_height_file.hpp"
#include "objects/token_shipper.hpp"
#include "storage/pruned_height_file.hpp"
#include "storage/segment_scan.hpp"
#include "storage/spare_copy.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr HashDomain version_domain("proofledger backup source");
constexpr unsigned pass_count_max = 20;
/// A file that changed more recently can change again without a new timestamp.
constexpr time_t timestamp_margin_seconds = 2;

/// Returns nothing if the file does not exist.
std::optional<struct stat> find_file_status(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) == 0) return status;
  if (errno == ENOENT) return std::nullopt;
  throw fs::filesystem_error("cannot stat", path, std::error_code(errno, std::generic_category()));
}

Hash compute_source_version(const struct stat& status) {
  if (status.st_ctim.tv_sec + timestamp_margin_seconds > std::time(nullptr)) return {};
  const std::array<uint64_t, 4> fields{status.st_ino, static_cast<uint64_t>(status.st_size),
                                       static_cast<uint64_t>(status.st_ctim.tv_sec),
                                       static_cast<uint64_t>(status.st_ctim.tv_nsec)};
  return hash_values(version_domain, fields);
}

/// Returns null if the node has removed the file.
std::unique_ptr<File> open_source(const fs::path& path) {
  try {
    return get_native_file_system().open_file(path, OpenMode::read_only);
  } catch (const IoError&) {
    if (fs::exists(path)) throw;
    return nullptr;
  }
}

Height read_last_header_height(const fs::path& data_directory) {
  return scan_stored_finality(get_native_file_system(), data_directory / "headers").header_height;
}

/// Returns nothing if the newest segment has an unreadable page. Its copy is then reported as corrupt.
std::optional<StoredFinality> scan_source_finality(const fs::path& data_directory) {
  try {
    return scan_stored_finality(get_native_file_system(), data_directory / "headers");
  } catch (const IoError&) {
    return std::nullopt;
  }
}

/// A running node writes a header soon after its certificate. If none follows within timestamp_margin_seconds, both
/// files get a source version, and the inventory counts the header as missing.
void wait_for_certified_headers(const fs::path& data_directory) {
  const auto initial_finality = scan_source_finality(data_directory);
  if (!initial_finality) return;
  constexpr Duration poll_interval = 100ms;
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::seconds(timestamp_margin_seconds) + poll_interval;
  while (scan_source_finality(data_directory).value_or(StoredFinality()).header_height < initial_finality->height &&
         std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(poll_interval);
}

/// Repeats passes over the data directory until the node has removed nothing that one of them needs. A pass copies only
/// what changed since the previous one, so passes get shorter.
class BackupWriter {
 public:
  BackupWriter(const BackupOptions& options, BackupManifest previous)
      : options_(options), previous_(std::move(previous)), copier_(options.bytes_per_second) {}

  Result<BackupReport> write_backup() && {
    DataDirectoryMonitor monitor(options_.data_directory);
    wait_for_certified_headers(options_.data_directory);
    const Height source_height = scan_source_finality(options_.data_directory).value_or(StoredFinality()).header_height;
    for (unsigned pass_count = 1;; ++pass_count) {
      const bool is_consistent = run_pass();
      if (const auto directory = monitor.find_deleted_directory()) {
        return make_error("data_directory_invalid", "{} was deleted, unmounted or replaced during the backup",
                          directory->string());
      }
      if (is_consistent) break;
      if (pass_count < pass_count_max) continue;
      return make_error("backup_too_slow", "the node replaced files during each of {} passes; raise --rate",
                        pass_count);
    }
    std::erase_if(report_.manifest, [&](const auto& entry) {
      return !current_paths_.contains(entry.first) && fs::remove(options_.output_directory / entry.first);
    });
    add_validator_identity();
    if (!options_.key_file.empty()) copy_key();
    for (const std::string& path : copied_paths_) {
      if (!report_.manifest.contains(path)) continue;
      PROOFLEDGER_RETURN_IF_ERROR(verify_backup_file(options_.output_directory / path, report_.manifest[path]));
    }
    report_.inventory = read_backup_inventory(options_.output_directory, report_.manifest);
    if (const Height height = read_last_header_height(options_.output_directory / backup_data_name);
        height < source_height) {
      return make_error("data_directory_invalid",
                        "{} had the final height {} when the backup started, but its copy has only {}",
                        options_.data_directory.string(), source_height, height);
    }
    write_backup_manifest(file_system_, options_.output_directory, report_.manifest);
    report_.copied_size = copier_.get_copied_size();
    return std::move(report_);
  }

 private:
  // A node makes the index and the headers durable before a snapshot, a block before its offset, a certificate before
  // its header, a header before its FinalityCopy, a hand-over before the headers of its next epoch, and the pruned
  // height before a removal. Each is copied after what depends on it, and the blocks after all that shows them as
  // final.
  bool run_pass() {
    current_paths_.clear();
    report_.excluded_paths.clear();
    if (!copy_snapshot() || !copy_index()) return false;
    copy_stable_blocks();
    const std::optional<BlockLogEnd> log_end = wait_for_final_log_end(options_.data_directory);
    copy_file(finality_copy_path);
    copy_segments("headers", ".headers", ".certificates");
    copy_other_files();
    copy_blocks(log_end);
    copy_file(offloaded_height_file_name);
    if (has_lost_replayed_segment() || has_handover_above_headers()) return false;
    const bool is_pruned = copy_file(fs::path("headers") / pruned_height_file_name);
    if (is_pruned) copy_file(pruned_timestamps_file_name);
    return !is_pruned || snapshot_height_ == 0 ||
           read_stored_pruned_height(options_.output_directory / get_backup_path("headers")) < snapshot_height_;
  }

  /// Copies the bulk of the blocks ahead of the headers, so that the backup ends at a recent certificate. Only
  /// copy_blocks() adds them to the pass.
  void copy_stable_blocks() {
    for (const fs::path& path : list_files("blocks")) {
      const auto status = find_file_status(options_.data_directory / path);
      if (path.extension() != block_file_kind.extension || !status || compute_source_version(*status) == Hash{})
        continue;
      copy_file(path);
      current_paths_.erase(get_backup_path(path));
    }
  }

  /// With `log_end`, it omits the blocks that the node has stored since then and that the copied files do not finalize.
  void copy_blocks(const std::optional<BlockLogEnd>& log_end) {
    const fs::path directory = options_.output_directory / backup_data_name;
    StoredFinality finality = scan_stored_finality(file_system_, directory / "headers");
    finality.merge_copy(read_finality_copy(file_system_, directory).value_or(FinalityCopy()));
    wait_for_stored_block(options_.data_directory, finality.height);
    copy_segments("blocks", ".offsets", ".blocks");
    if (!log_end) return;
    for (const fs::path& path : remove_later_blocks(directory, *log_end, finality.height)) {
      const std::string backup_path = get_backup_path(path.lexically_relative(directory));
      if (fs::exists(path)) {
        report_.manifest[backup_path] = hash_backup_file(path);
      } else {
        report_.manifest.erase(backup_path);
        current_paths_.erase(backup_path);
      }
    }
  }

  /// Returns true if the pass has a hand-over above its last header, and the node has the missing headers by now.
  bool has_handover_above_headers() const {
    if (!current_paths_.contains(get_backup_path("handovers"))) return false;
    const fs::path directory = options_.output_directory / backup_data_name;
    Height handover_height = 0;
    scan_copied_file(directory / "handovers", /*allows_truncated_end=*/true, [&](const Record& record) {
      if (const auto handover = decode<Handover>(record.payload))
        handover_height = std::max(handover_height, handover->finality.certificate.vote.justify_tip.height);
    });
    const Height source_height = scan_source_finality(options_.data_directory).value_or(StoredFinality()).header_height;
    return read_last_header_height(directory) < handover_height && handover_height <= source_height;
  }

  /// Returns true if the pass lacks a block segment that a start from its snapshot replays, and the node has a newer
  /// snapshot, below which sharding may have removed it. Without one, the source lacks the segment for good.
  bool has_lost_replayed_segment() const {
    const std::vector<Height> heights = list_snapshots(file_system_, options_.data_directory / "snapshots");
    if (heights.empty() || heights.front() <= snapshot_height_) return false;
    const fs::path directory = options_.output_directory / backup_data_name;
    Height next_height = snapshot_height_ + 1;
    for (const auto& [first_height, path] : list_segment_files(file_system_, directory / "blocks", ".blocks")) {
      if (first_height <= next_height && current_paths_.contains(get_backup_path(path.lexically_relative(directory)))) {
        next_height = std::max(next_height, first_height + BlockStore::default_segment_height_count);
      }
    }
    return next_height <= read_last_header_height(directory);
  }

  /// Copies the newest snapshot and, while the copy is corrupt, the one before it.
  bool copy_snapshot() {
    const std::vector<Height> heights = list_snapshots(file_system_, options_.data_directory / "snapshots");
    snapshot_height_ = heights.empty() ? 0 : heights.front();
    for (const Height height : heights) {
      const fs::path path = get_snapshot_path("snapshots", height);
      if (!copy_file(path) || !copy_id_pages(path)) return false;
      if (scan_copied_file(options_.output_directory / get_backup_path(path), false, [](const Record&) {})) break;
    }
    return true;
  }

  /// Copies the page files of the copied snapshot at `path`. Returns false if the node has removed one of them.
  bool copy_id_pages(const fs::path& path) {
    const auto reader = SnapshotReader::open(file_system_, options_.output_directory / get_backup_path(path));
    if (!reader) return true;
    // A node removes a snapshot before its pages. One that stays without them is corrupt.
    return std::ranges::all_of(reader->get_page_files(), [&](uint64_t number) {
      return copy_file(get_id_page_file_path("snapshots", number)) || fs::exists(options_.data_directory / path);
    });
  }

  // RocksDB removes a table only after its manifest has recorded that. So a listing has all the tables of a manifest
  // that was copied before it and has not grown since.
  bool copy_index() {
    const auto is_metadata = [](const fs::path& path) {
      return path.filename() == "CURRENT" || path.filename().string().starts_with("MANIFEST-");
    };
    for (const fs::path& path : list_files("index")) {
      if (is_metadata(path) && !copy_file(path)) return false;
    }
    const std::vector<fs::path> paths = list_files("index");
    const auto is_unchanged = [&](const fs::path& path) {
      const auto status = find_file_status(options_.data_directory / path);
      const std::string backup_path = get_backup_path(path);
      return status && current_paths_.contains(backup_path) &&
             std::cmp_equal(status->st_size, report_.manifest[backup_path].size);
    };
    return std::ranges::all_of(paths, [&](const fs::path& path) { return !is_metadata(path) || is_unchanged(path); }) &&
           std::ranges::all_of(paths, [&](const fs::path& path) {
             return (path.extension() != ".sst" && path.extension() != ".log" && path.filename() != "CORRUPT") ||
                    copy_file(path);
           });
  }

  void copy_segments(const fs::path& directory, std::string_view first_extension, std::string_view second_extension) {
    for (const fs::path& path : list_files(directory)) {
      if (path.extension() == second_extension &&
          !fs::exists((options_.data_directory / path).replace_extension(first_extension))) {
        copy_file(path);
      }
      if (path.extension() != first_extension) continue;
      const bool is_copied = copy_file(path);
      copy_file(fs::path(path).replace_extension(second_extension));
      if (is_copied) clear_outdated_version(path);
    }
  }

  /// Records that the source of `path` has changed since its copy, so files that were copied later can be ahead of it.
  void clear_outdated_version(const fs::path& path) {
    const auto status = find_file_status(options_.data_directory / path);
    Hash& version = report_.manifest[get_backup_path(path)].source_version;
    if (status && version != unreadable_source_version && compute_source_version(*status) != version) version = {};
  }

  // A restored voting record would be out of date, and an operator may keep a key here. So only known content is
  // copied.
  void copy_other_files() {
    for (const std::string& name : file_system_.list_directory(options_.data_directory)) {
      if (name == "snapshots" || name == "index" || name == "headers" || name == "blocks" ||
          name == "voting-sequence" || name == "voting-token") {
        continue;
      }
      if (name == restore_staging_name) {
        report_.excluded_paths.push_back(name);
        continue;
      }
      for (const fs::path& path : list_files(name)) {
        if (path.string().starts_with("consensus/voting-")) continue;
        const auto file = open_source(options_.data_directory / path);
        if (!file || path.extension() == ".tmp" || path.extension() == spare_copy_extension) continue;
        if (name == "evidence" || name == "consensus" || name == "handovers" || name == "identity" ||
            name == "timestamps" || name == "rules-heights" || name == "unprovable-heights" ||
            name == latest_tokens_file_name || name == downloaded_tokens_directory_name ||
            name == pruned_timestamps_file_name || name == pruned_height_file_name ||
            (!name.starts_with("voting-") && read_file_identity(*file))) {
          copy_file(path);
        } else {
          report_.excluded_paths.push_back(path);
        }
      }
    }
  }

  /// Returns the sorted paths of the regular files at or below `path`. All are relative to the data directory.
  std::vector<fs::path> list_files(const fs::path& path) const {
    const fs::path source_path = options_.data_directory / path;
    if (fs::is_regular_file(source_path)) return {path};
    std::vector<fs::path> paths;
    if (!fs::is_directory(source_path) || path.filename() == "lost+found" || path.filename() == restore_staging_name)
      return paths;
    for (const std::string& name : file_system_.list_directory(source_path)) {
      std::ranges::move(list_files(path / name), std::back_inserter(paths));
    }
    return paths;
  }

  static std::string get_backup_path(const fs::path& path) { return backup_data_name / path; }

  /// Returns false if the file does not exist.
  bool copy_file(const fs::path& path) {
    const auto status = find_file_status(options_.data_directory / path);
    const auto source = open_source(options_.data_directory / path);
    if (!status || !source) return false;
    const Hash version = compute_source_version(*status);
    const std::string backup_path = get_backup_path(path);
    current_paths_.insert(backup_path);
    BackupFile& file = report_.manifest[backup_path];
    if (version != Hash{} && (file.source_version == version || link_previous_file(backup_path, version))) return true;
    // A repaired block leaves its unreadable record in the file. The inventory reports one that was not repaired.
    // Elsewhere, zeros would pass for padding.
    const bool is_block_file = path.extension() == block_file_kind.extension;
    UnreadablePages unreadable_pages{.fill_byte = is_block_file ? uint8_t{0} : uint8_t{0xFF}};
    file = copier_.copy_file(*source, options_.output_directory / backup_path, &unreadable_pages);
    if (unreadable_pages.count == 0) {
      file.source_version = version;
    } else {
      // The failure may be transient, so the copy does not get `version`, and no later backup links to it.
      if (is_block_file) restore_block_file_header(options_.output_directory / backup_path);
      file = hash_backup_file(options_.output_directory / backup_path);
      if (!is_block_file) file.source_version = unreadable_source_version;
      report_.unreadable_paths.insert(path);
    }
    copied_paths_.insert(backup_path);
    return true;
  }

  /// A node never rewrites an unreadable file header. The copy at `path` gets one with the identity of its offset file.
  void restore_block_file_header(const fs::path& path) const {
    const auto offset_file = open_source(fs::path(path).replace_extension(offset_file_kind.extension));
    auto identity = offset_file ? read_file_identity(*offset_file) : std::nullopt;
    if (!identity) return;
    identity->format = block_file_kind.format;
    auto log =
        RecordLog::open(file_system_, path, OpenMode::read_write_create, *identity, block_file_kind.oldest_version);
    if (log) log->sync();
  }

  /// Returns false if the previous backup lacks this version, has it damaged, or is on another file system.
  bool link_previous_file(const std::string& backup_path, const Hash& version) {
    const auto previous = previous_.find(backup_path);
    const fs::path target = options_.previous_directory / backup_path;
    if (previous == previous_.end() || previous->second.source_version != version ||
        !verify_backup_file(target, previous->second)) {
      return false;
    }
    const fs::path link = options_.output_directory / backup_path;
    file_system_.create_directories(link.parent_path());
    std::error_code error;
    fs::create_hard_link(target, link, error);
    if (error) return false;
    file_system_.sync_directory(link.parent_path());
    report_.manifest[backup_path] = previous->second;
    return true;
  }

  /// In a directory of version 0.2.0 or earlier, only the voting record shows a validator's role, and it is not copied.
  void add_validator_identity() {
    const std::string backup_path = get_backup_path("identity");
    if (report_.manifest.contains(backup_path) || !fs::exists(options_.data_directory / "voting-record")) return;
    const fs::path directory = options_.output_directory / backup_data_name;
    const auto header_paths = list_segment_files(file_system_, directory / "headers", ".headers");
    if (header_paths.empty()) return;
    const auto identity =
        read_file_identity(*file_system_.open_file(header_paths.begin()->second, OpenMode::read_only));
    if (!identity) return;
    store_directory_identity(file_system_, directory, identity->chain_id, NodeRole::validator);
    report_.manifest[backup_path] = hash_backup_file(options_.output_directory / backup_path);
  }

  void copy_key() {
    const fs::path path = options_.output_directory / backup_key_name;
    report_.manifest[std::string(backup_key_name)] =
        copier_.copy_file(*file_system_.open_file(options_.key_file, OpenMode::read_only), path);
    fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
    copied_paths_.emplace(backup_key_name);
  }

  const BackupOptions& options_;
  FileSystem& file_system_ = get_native_file_system();
  BackupManifest previous_;
  FileCopier copier_;
  BackupReport report_;
  /// Of the newest snapshot in the current pass, or 0.
  Height snapshot_height_ = 0;
  /// The backup paths that the current pass has visited.
  std::set<std::string> current_paths_;
  std::set<std::string> copied_paths_;
};

/// Returns true if the canonical `path` is inside `directory`, or inside the target of a link below it.
bool contains_path(const fs::path& directory, const fs::path& path, std::set<fs::path>& visited_directories) {
  // A running node may remove a subdirectory at any time.
  std::error_code error;
  const fs::path target = fs::canonical(directory, error);
  if (error || !visited_directories.insert(target).second) return false;
  if (*path.lexically_relative(target).begin() != "..") return true;
  return std::ranges::any_of(fs::directory_iterator(directory, error), [&](const fs::directory_entry& entry) {
    return entry.is_directory(error) && contains_path(entry.path(), path, visited_directories);
  });
}

Status check_options(const BackupOptions& options) {
  if (!fs::is_directory(options.data_directory / "headers")) {
    return make_error("data_directory_invalid",
                      "{} is not the data directory of a producer or validator: it has no headers",
                      options.data_directory.string());
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(options.data_directory)) {
    if (entry.is_symlink() && !fs::exists(entry.path())) {
      return make_error("data_directory_invalid", "{} is a link to a missing path; is its volume mounted?",
                        entry.path().string());
    }
  }
  if (!options.key_file.empty() && !fs::is_regular_file(options.key_file)) {
    return make_error("key_file_invalid", "key file {} does not exist", options.key_file.string());
  }
  const fs::path output_path = resolve_path(options.output_directory);
  if (std::set<fs::path> visited_directories; contains_path(options.data_directory, output_path, visited_directories)) {
    return make_error("output_invalid",
                      "output directory {} is inside the data directory or the target of a link in it",
                      options.output_directory.string());
  }
  return check_output_is_empty(options.output_directory);
}

/// An erased node's backup lacks nothing below its own final height, and so would be complete.
Status check_source_covers_previous(const BackupOptions& options) {
  if (options.previous_directory.empty()) return {};
  const Height previous_height = read_last_header_height(options.previous_directory / backup_data_name);
  const auto finality = scan_source_finality(options.data_directory);
  if (!finality || finality->header_height >= previous_height) return {};
  return make_error("data_directory_invalid",
                    "{} has the final height {}, below the {} of --previous {}. Keep that backup, and wait until the "
                    "node has caught up",
                    options.data_directory.string(), finality->header_height, previous_height,
                    options.previous_directory.string());
}

}  // namespace

Status check_output_is_empty(const fs::path& output_directory) {
  const fs::path path = resolve_path(output_directory);
  if (!fs::exists(path) || (fs::is_directory(path) && fs::is_empty(path))) return {};
  return make_error("output_invalid", "output directory {} exists and is not empty", output_directory.string());
}

void create_output_directory(const fs::path& output_directory) {
  get_native_file_system().create_directories(output_directory);
  fs::permissions(output_directory, fs::perms::owner_all);
}

Result<BackupReport> create_backup(const BackupOptions& options) {
  PROOFLEDGER_RETURN_IF_ERROR(check_options(options));
  Result<BackupManifest> previous;
  if (!options.previous_directory.empty())
    previous = read_backup_manifest(get_native_file_system(), options.previous_directory);
  PROOFLEDGER_RETURN_IF_ERROR(previous);
  PROOFLEDGER_RETURN_IF_ERROR(check_source_covers_previous(options));
  create_output_directory(options.output_directory);
  return BackupWriter(options, std::move(*previous)).write_backup();
}

}  // namespace proofledger
