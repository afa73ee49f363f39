#include "backup/certified_end.hpp"

#include <ranges>
#include <set>
#include <thread>

#include "backup/file_copy.hpp"
#include "history/block_segment.hpp"
#include "net/host.hpp"
#include "storage/segment_scan.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr Duration poll_interval = 50ms;
/// Without a new certificate for this long, the node is stopped or its chain is halted.
constexpr Duration finality_timeout = 5s;
/// Bounds the wait on a chain that grows, but does not reach the end of the log.
constexpr Duration log_end_timeout = 60s;
constexpr Duration block_timeout = 2s;

std::map<Height, fs::path> list_block_files(const fs::path& data_directory) {
  return list_segment_files(get_native_file_system(), data_directory / "blocks", block_file_kind.extension);
}

fs::path get_offset_path(fs::path block_path) {
  return block_path.replace_extension(offset_file_kind.extension);
}

template <typename Visitor>
void visit_records(const fs::path& path, const Visitor& visit) {
  const auto log = open_record_file(get_native_file_system(), path);
  if (!log) return;
  uint64_t offset = RecordLog::first_record_offset;
  while (const auto record = log->find_next_record(offset)) {
    visit(*record);
    offset = record->end_offset;
  }
}

/// The synced part of a block file.
struct ListedBlocks {
  std::map<BlockKey, uint64_t> offsets;
  uint64_t committed_size = 0;
};

ListedBlocks read_listed_blocks(const fs::path& path) {
  ListedBlocks listed;
  visit_records(get_offset_path(path), [&](const Record& record) {
    const OffsetRecord commit = decode<OffsetRecord>(record.payload).value_or(OffsetRecord());
    for (const auto& [key, offset] : commit.blocks) listed.offsets[key] = offset;
    listed.committed_size = std::max(listed.committed_size, commit.committed_size);
  });
  return listed;
}

/// The blocks from the final one on, at one moment. It reads the parent of a block only if that can matter.
class StoredTail {
 public:
  StoredTail(const fs::path& data_directory, Height final_height) {
    const std::map<Height, fs::path> paths = list_block_files(data_directory);
    for (const auto& [first_height, path] : paths | std::views::reverse) {
      const std::shared_ptr<const RecordLog> log = open_shared_log(path);
      const ListedBlocks listed = read_listed_blocks(path);
      const uint64_t size = std::max<uint64_t>(listed.committed_size, RecordLog::first_record_offset);
      file_sizes_[first_height] = size;
      if (const auto record = log ? log->find_next_record(size) : std::nullopt)
        unlisted_offsets_[first_height] = record->offset;
      for (const auto& [key, offset] : listed.offsets) {
        if (log && key.height > final_height) blocks_[key] = {log, offset};
      }
      if (first_height <= final_height) break;
    }
  }

  bool is_empty() const { return blocks_.empty(); }
  /// Returns, by first height, where the blocks of this tail end in their files.
  const std::map<Height, uint64_t>& get_file_sizes() const { return file_sizes_; }

  /// Returns true if an intact block without an offset starts before `end`.
  bool has_unlisted_block(const BlockLogEnd& end) const {
    return std::ranges::any_of(end.file_sizes, [&](const auto& file) {
      const auto entry = unlisted_offsets_.find(file.first);
      return entry != unlisted_offsets_.end() && entry->second < file.second;
    });
  }

  /// Returns the height of the highest descendant of `ancestor`, or its own.
  Height find_descendant_height(const BlockKey& ancestor) {
    std::set<BlockKey> parents{ancestor};
    for (Height height = ancestor.height;; ++height) {
      std::set<BlockKey> children;
      for (auto entry = blocks_.lower_bound({.height = height + 1});
           entry != blocks_.end() && entry->first.height == height + 1; ++entry) {
        if (parents.contains(read_parent(entry->second))) children.insert(entry->first);
      }
      if (children.empty()) return height;
      parents = std::move(children);
    }
  }

 private:
  struct Entry {
    std::shared_ptr<const RecordLog> log;
    uint64_t offset = 0;
    std::optional<BlockKey> parent;
  };

  static std::shared_ptr<const RecordLog> open_shared_log(const fs::path& path) {
    auto log = open_record_file(get_native_file_system(), path);
    return log ? std::make_shared<const RecordLog>(std::move(*log)) : nullptr;
  }

  /// Returns an empty key if the block is unreadable.
  static BlockKey read_parent(Entry& entry) {
    if (entry.parent) return *entry.parent;
    const auto block = entry.log->read_record(entry.offset).and_then([&](const Record& record) {
      return decode_block_record(record.payload, entry.log->get_format_version());
    });
    return entry.parent.emplace(block ? (*block)->get_manifest().get_parent_key() : BlockKey());
  }

  std::map<BlockKey, Entry> blocks_;
  std::map<Height, uint64_t> file_sizes_;
  /// Of the first block that the offset file does not list, by the first height of its segment.
  std::map<Height, uint64_t> unlisted_offsets_;
};

StoredFinality scan_finality(const fs::path& data_directory) {
  return scan_stored_finality(get_native_file_system(), data_directory / "headers");
}

bool has_block_of_height(const fs::path& data_directory, Height height) {
  const std::map<Height, fs::path> paths = list_block_files(data_directory);
  const auto next = paths.upper_bound(height);
  if (next == paths.begin()) return height == 0;
  const std::map<BlockKey, uint64_t> offsets = read_listed_blocks(std::prev(next)->second).offsets;
  return !offsets.empty() && offsets.rbegin()->first.height >= height;
}

bool has_recent_certificate(const fs::path& data_directory) {
  std::error_code error;
  const auto write_time = fs::last_write_time(data_directory / finality_copy_path, error);
  return !error && std::chrono::abs(fs::file_time_type::clock::now() - write_time) < finality_timeout;
}

/// Removes the records that satisfy `is_removable`, and moves the later ones down. Returns the offset of the first
/// removed one, if there is one.
template <typename Predicate>
std::optional<uint64_t> remove_records(const fs::path& path, const Predicate& is_removable) {
  FileSystem& file_system = get_native_file_system();
  const auto identity = read_file_identity(*file_system.open_file(path, OpenMode::read_only));
  if (!identity) return std::nullopt;
  // The other links belong to earlier backups.
  if (fs::hard_link_count(path) > 1) FileCopier(0).copy_file(*file_system.open_file(path, OpenMode::read_only), path);
  RecordLog log = RecordLog::open(file_system, path, OpenMode::read_write_create, *identity).value();
  std::optional<uint64_t> first_offset;
  uint64_t read_offset = RecordLog::first_record_offset;
  uint64_t write_offset = 0;
  while (const auto record = log.find_next_record(read_offset)) {
    read_offset = record->end_offset;
    if (is_removable(*record)) {
      if (!first_offset) first_offset = write_offset = record->offset;
    } else if (first_offset) {
      log.write_record(write_offset, record->payload);
      write_offset += record->end_offset - record->offset;
    }
  }
  if (!first_offset) return std::nullopt;
  log.truncate(write_offset);
  log.sync();
  return first_offset;
}

}  // namespace

std::optional<BlockLogEnd> wait_for_final_log_end(const fs::path& data_directory) try {
  BlockLogEnd end;
  for (const auto& [first_height, path] : list_block_files(data_directory)) {
    // The size of a file that the node has removed meanwhile is the maximum, so none of its blocks is cut off.
    std::error_code error;
    end.file_sizes[first_height] = fs::file_size(path, error);
  }
  // A scan can find a header without its certificate, and descendants are searched from the certificate.
  const StoredFinality initial = scan_finality(data_directory);
  const Height initial_height =
      initial.certificate ? initial.certificate->vote.justify_tip.height : initial.header_height;
  const auto deadline = std::chrono::steady_clock::now() + log_end_timeout;
  const auto wait_for_next_poll = [&] {
    if (!has_recent_certificate(data_directory) || std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(poll_interval);
    return true;
  };
  // A running node lists a block after its sync. A stopped node may have attested an unlisted block, because a power
  // loss drops unsynced offsets. So no block that is already stored may count as a later one.
  StoredTail tail(data_directory, initial_height);
  while (tail.has_unlisted_block(end)) {
    if (!wait_for_next_poll()) return std::nullopt;
    tail = StoredTail(data_directory, initial_height);
  }
  for (const auto& [first_height, size] : tail.get_file_sizes()) end.file_sizes[first_height] = size;
  while (true) {
    const StoredFinality finality = scan_finality(data_directory);
    if (!finality.certificate && tail.is_empty()) return end;
    if (finality.certificate) {
      const BlockReference& final_block = finality.certificate->vote.justify_tip;
      end.height = tail.find_descendant_height({final_block.height, final_block.ordering_id});
      if (end.height <= finality.header_height) return end;
    }
    if (!wait_for_next_poll()) return std::nullopt;
  }
} catch (const IoError&) {
  return std::nullopt;
}

void wait_for_stored_block(const fs::path& data_directory, Height height) try {
  const auto deadline = std::chrono::steady_clock::now() + block_timeout;
  while (has_recent_certificate(data_directory) && !has_block_of_height(data_directory, height) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(poll_interval);
  }
} catch (const IoError&) {
  // The copy reports the unreadable file.
  return;
}

std::vector<fs::path> remove_later_blocks(const fs::path& data_directory, const BlockLogEnd& end, Height final_height) {
  std::vector<fs::path> changed_paths;
  for (const auto& [first_height, path] : list_block_files(data_directory)) {
    const fs::path offset_path = get_offset_path(path);
    const auto entry = end.file_sizes.find(first_height);
    if (entry == end.file_sizes.end() && first_height > final_height) {
      for (const fs::path& removed_path : {offset_path, path}) {
        if (fs::remove(removed_path)) changed_paths.push_back(removed_path);
      }
      continue;
    }
    const uint64_t size_min = entry == end.file_sizes.end() ? 0 : entry->second;
    if (fs::file_size(path) <= size_min) continue;
    // A holder can store a block before its parent.
    const auto size = remove_records(path, [&](const Record& record) {
      return record.offset >= size_min && Reader(record.payload).read<BlockRecordPrefix>().key.height > final_height;
    });
    if (!size) continue;
    changed_paths.push_back(path);
    // The next open of the segment lists the blocks that have moved.
    const auto offset_file_size = remove_records(offset_path, [&](const Record& record) {
      return decode<OffsetRecord>(record.payload).value_or(OffsetRecord()).committed_size > *size;
    });
    if (offset_file_size) changed_paths.push_back(offset_path);
  }
  return changed_paths;
}

}  // namespace proofledger
