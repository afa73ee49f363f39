#include "backup/inventory.hpp"

#include <set>

#include "backup/file_scan.hpp"
#include "chain/handover.hpp"
#include "history/block_segment.hpp"
#include "history/block_store.hpp"
#include "history/snapshot.hpp"
#include "net/host.hpp"
#include "node/directory_identity.hpp"
#include "objects/offloaded_height_file.hpp"
#include "storage/header_segment.hpp"
#include "storage/pruned_height_file.hpp"
#include "storage/segment_scan.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// Returns nothing if the record file is missing, or its header is corrupt.
std::optional<Hash> read_chain_id(const fs::path& path) {
  FileSystem& file_system = get_native_file_system();
  if (!file_system.exists(path)) return std::nullopt;
  const auto identity = read_file_identity(*file_system.open_file(path, OpenMode::read_only));
  return identity ? std::optional(identity->chain_id) : std::nullopt;
}

/// The keys of the intact records of one store, of which one segment at a time is in memory.
struct SegmentKeys {
  std::map<Height, fs::path> unread_paths;
  std::function<std::set<BlockKey>(const fs::path&)> read_keys;
  std::set<BlockKey> keys;

  const BlockKey* find_key(Height height) const {
    const auto key = keys.lower_bound({.height = height});
    return key != keys.end() && key->height == height ? &*key : nullptr;
  }
};

class InventoryReader {
 public:
  InventoryReader(const fs::path& backup_directory, BackupManifest manifest)
      : data_directory_(backup_directory / backup_data_name), unread_files_(std::move(manifest)) {
    unread_files_.erase(std::string(backup_key_name));
    for (auto& [path, file] : unread_files_) {
      if (file.source_version != unreadable_source_version) continue;
      unreadable_paths_.insert(path);
      // The source may also have been changing.
      file.source_version = {};
    }
  }

  BackupInventory read_inventory() && {
    read_handovers();
    const StoredFinality finality = scan_stored_finality(file_system_, data_directory_ / "headers");
    // Certificates are copied after the headers of their segment, so those of a running node can be ahead.
    inventory_.final_height =
        std::max(inventory_.final_height, requires_certified_headers() ? finality.height : finality.header_height);
    if (const auto copy = read_finality_copy(file_system_, data_directory_)) {
      inventory_.final_height = std::max(inventory_.final_height, copy->height);
    }
    // Its slots are overwritten in place, so they can have torn and leftover frames. A start writes the file again.
    unread_files_.erase(backup_data_name / std::filesystem::path(finality_copy_path));
    inventory_.missing_handover_count = finality.epoch - std::min(finality.epoch, inventory_.epoch);
    inventory_.pruned_height = read_stored_pruned_height(data_directory_ / "headers");
    if (const auto chain_id = read_chain_id(data_directory_ / offloaded_height_file_name))
      inventory_.offloaded_height = read_offloaded_height(file_system_, data_directory_, *chain_id).value_or(0);
    for (const Height height : list_snapshots(file_system_, data_directory_ / "snapshots")) {
      inventory_.final_height = std::max(inventory_.final_height, height);
      if (read_file(get_snapshot_path(data_directory_ / "snapshots", height), [](const Record&) {})) {
        inventory_.snapshot_height = std::max(inventory_.snapshot_height, height);
      }
    }
    check_heights();
    while (!unread_files_.empty()) {
      read_file(data_directory_.parent_path() / unread_files_.begin()->first, [](const Record&) {});
    }
    std::set<std::string> corrupt_paths(inventory_.corrupt_paths.begin(), inventory_.corrupt_paths.end());
    // A scan finds the filler of an unreadable page only in a file whose format it knows.
    corrupt_paths.merge(unreadable_paths_);
    for (const auto& [key, path] : damaged_block_paths_) {
      if (key.height > inventory_.pruned_height) corrupt_paths.insert(path);
    }
    inventory_.corrupt_paths.assign(corrupt_paths.begin(), corrupt_paths.end());
    return std::move(inventory_);
  }

 private:
  /// Returns false if the file is corrupt, or is not in the manifest and so would not be restored.
  bool read_file(const fs::path& path, const std::function<void(const Record&)>& visit) {
    const auto entry = unread_files_.extract(backup_data_name / path.lexically_relative(data_directory_));
    if (!entry) return false;
    const bool was_source_changing = entry.mapped().source_version == Hash{};
    if (scan_copied_file(path, was_source_changing, visit)) return true;
    inventory_.corrupt_paths.push_back(entry.key());
    return false;
  }

  void read_handovers() {
    const fs::path path = data_directory_ / "handovers";
    const bool was_source_changing = !was_source_stable(path);
    // The offset of the last intact hand-over, if it continues the chain.
    std::optional<uint64_t> last_epoch_offset;
    const bool is_intact = read_file(path, [&](const Record& record) {
      const auto handover = decode<Handover>(record.payload);
      if (!handover) return;
      if (handover->delta.epoch == inventory_.epoch) {
        ++inventory_.epoch;
        last_epoch_offset = record.offset;
      } else {
        last_epoch_offset.reset();
      }
      inventory_.final_height =
          std::max(inventory_.final_height, handover->finality.certificate.vote.justify_tip.height);
    });
    // A repair after a start appends the hand-over and its successors, and leaves the corrupt record in the file.
    if (!is_intact && last_epoch_offset && has_intact_end(path, *last_epoch_offset, was_source_changing)) {
      inventory_.corrupt_paths.pop_back();
    }
  }

  bool was_source_stable(const fs::path& path) const {
    const auto entry = unread_files_.find(backup_data_name / path.lexically_relative(data_directory_));
    return entry != unread_files_.end() && entry->second.source_version != Hash{};
  }

  /// Returns false if the node may have appended a certificate after the newest header file was copied.
  bool requires_certified_headers() const {
    const auto paths = list_segment_files(file_system_, data_directory_ / "headers", certificate_file_kind.extension);
    if (paths.empty()) return false;
    const fs::path& certificate_path = paths.rbegin()->second;
    const fs::path header_path = fs::path(certificate_path).replace_extension(header_file_kind.extension);
    return !fs::exists(header_path) || (was_source_stable(header_path) && was_source_stable(certificate_path));
  }

  /// Omits a header whose certificate is lost, because a replay stops there.
  std::set<BlockKey> read_header_keys(const fs::path& path) {
    std::map<uint64_t, Height> certified_heights;
    const size_t corrupt_path_count = inventory_.corrupt_paths.size();
    read_file(fs::path(path).replace_extension(certificate_file_kind.extension), [&](const Record& record) {
      if (const auto certificate = decode<QuorumCertificate>(record.payload)) {
        certified_heights[record.offset] = certificate->vote.justify_tip.height;
      }
    });
    // A repair appends a certificate, and leaves the corrupt one in the file.
    bool is_corruption_unreferenced = inventory_.corrupt_paths.size() > corrupt_path_count;
    std::set<BlockKey> keys;
    read_file(path, [&](const Record& record) {
      const auto entry = Reader(record.payload).read<HeaderRecord>();
      if (!entry.has_certificate() || certified_heights[entry.certificate_offset] == entry.header.height) {
        keys.insert({entry.header.height, entry.header.ordering_id});
      } else {
        is_corruption_unreferenced = false;
      }
    });
    if (is_corruption_unreferenced) {
      inventory_.corrupt_paths.erase(inventory_.corrupt_paths.begin() + static_cast<ptrdiff_t>(corrupt_path_count));
    }
    return keys;
  }

  std::set<BlockKey> read_block_keys(const fs::path& path) {
    std::set<BlockKey> keys;
    std::set<uint64_t> intact_offsets;
    read_file(path, [&](const Record& record) {
      keys.insert(Reader(record.payload).read<BlockRecordPrefix>().key);
      intact_offsets.insert(record.offset);
    });
    // A repair appends a block, and leaves the corrupt record in the file. The last listed offset of a key counts.
    std::set<BlockKey> damaged_keys;
    const bool are_offsets_intact =
        read_file(fs::path(path).replace_extension(offset_file_kind.extension), [&](const Record& record) {
          const auto commit = decode<OffsetRecord>(record.payload);
          if (!commit) return;
          for (const auto& [key, offset] : commit->blocks) {
            if (intact_offsets.contains(offset)) {
              damaged_keys.erase(key);
            } else {
              damaged_keys.insert(key);
            }
          }
        });
    const std::string backup_path = backup_data_name / path.lexically_relative(data_directory_);
    // Only the listed records count: no node reads or repairs other bytes, and the scan takes zeros for padding.
    if (are_offsets_intact && open_record_file(file_system_, path)) std::erase(inventory_.corrupt_paths, backup_path);
    for (const BlockKey& key : damaged_keys) damaged_block_paths_.emplace(key, backup_path);
    return keys;
  }

  /// Reads the segment that covers `height`, which must not fall between calls.
  static void load_segment(SegmentKeys& store, Height height) {
    while (!store.unread_paths.empty() && store.unread_paths.begin()->first <= height) {
      store.keys = store.read_keys(store.unread_paths.begin()->second);
      store.unread_paths.erase(store.unread_paths.begin());
    }
  }

  /// No node reads or repairs a block that has lost to `final_key`.
  void forget_abandoned_blocks(const BlockKey& final_key) {
    for (auto entry = damaged_block_paths_.lower_bound({.height = final_key.height});
         entry != damaged_block_paths_.end() && entry->first.height == final_key.height;) {
      entry = entry->first == final_key ? std::next(entry) : damaged_block_paths_.erase(entry);
    }
  }

  void check_heights() {
    constexpr uint64_t segment_height_count = BlockStore::default_segment_height_count;
    const std::optional<NodeRole> role = read_directory_role(file_system_, data_directory_);
    const bool is_holder = role == NodeRole::producer ||
                           std::ranges::any_of(std::array{"blocks", "index", "snapshots"},
                                               [this](const char* name) { return fs::exists(data_directory_ / name); });
    inventory_.is_role_unknown = !is_holder && role != NodeRole::validator;
    SegmentKeys headers{list_segment_files(file_system_, data_directory_ / "headers", header_file_kind.extension),
                        std::bind_front(&InventoryReader::read_header_keys, this)};
    SegmentKeys blocks{list_segment_files(file_system_, data_directory_ / "blocks", block_file_kind.extension),
                       std::bind_front(&InventoryReader::read_block_keys, this)};
    // The highest height of the segments that are counted as missing.
    Height counted_height = 0;
    if (is_holder) {
      inventory_.is_snapshot_missing = inventory_.snapshot_height < inventory_.pruned_height;
      inventory_.missing_segment_count = (inventory_.pruned_height + segment_height_count - 1) / segment_height_count;
      counted_height = inventory_.missing_segment_count * segment_height_count;
    }
    for (Height height = inventory_.pruned_height + 1; height <= inventory_.final_height; ++height) {
      load_segment(headers, height);
      load_segment(blocks, height);
      const BlockKey* final_key = headers.find_key(height);
      if (final_key == nullptr) {
        ++inventory_.missing_header_count;
      } else {
        forget_abandoned_blocks(*final_key);
      }
      const bool has_block =
          final_key != nullptr ? blocks.keys.contains(*final_key) : blocks.find_key(height) != nullptr;
      if (!is_holder || has_block) continue;
      if (++inventory_.missing_block_count == 1) inventory_.first_missing_block_height = height;
      inventory_.last_missing_block_height = height;
      if (height <= counted_height) continue;
      ++inventory_.missing_segment_count;
      counted_height = (height + segment_height_count - 1) / segment_height_count * segment_height_count;
    }
  }

  FileSystem& file_system_ = get_native_file_system();
  const fs::path data_directory_;
  BackupManifest unread_files_;
  std::set<std::string> unreadable_paths_;
  /// The backup path of each block whose last listed record is not intact.
  std::map<BlockKey, std::string> damaged_block_paths_;
  BackupInventory inventory_;
};

}  // namespace

BackupInventory read_backup_inventory(const fs::path& backup_directory, const BackupManifest& manifest) {
  return InventoryReader(backup_directory, manifest).read_inventory();
}

Height read_stored_pruned_height(const fs::path& directory) {
  const auto chain_id = read_chain_id(directory / pruned_height_file_name);
  return chain_id ? read_pruned_height(get_native_file_system(), directory, *chain_id).value_or(0) : 0;
}

}  // namespace proofledger
