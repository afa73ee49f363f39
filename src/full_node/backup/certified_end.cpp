#include "backup/certified_end.hpp"

#include <ranges>
#include <thread>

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

Height read_highest_block_height(const fs::path& data_directory) {
  const std::map<Height, fs::path> paths = list_block_files(data_directory);
  Height height = 0;
  for (const fs::path& path : paths | std::views::values | std::views::reverse) {
    visit_records(get_offset_path(path), [&](const Record& record) {
      const OffsetRecord commit = decode<OffsetRecord>(record.payload).value_or(OffsetRecord());
      for (const BlockOffset& block : commit.blocks) height = std::max(height, block.key.height);
    });
    if (height != 0) break;
  }
  return height;
}

bool has_recent_certificate(const fs::path& data_directory) {
  std::error_code error;
  const auto write_time = fs::last_write_time(data_directory / finality_copy_path, error);
  return !error && std::chrono::abs(fs::file_time_type::clock::now() - write_time) < finality_timeout;
}

/// Returns the offset of the first of the records that end the file and all satisfy `is_removable`, if there is one.
template <typename Predicate>
std::optional<uint64_t> find_removable_suffix(const fs::path& path, const Predicate& is_removable) {
  std::optional<uint64_t> offset;
  visit_records(path, [&](const Record& record) {
    offset = is_removable(record) ? std::optional(offset.value_or(record.offset)) : std::nullopt;
  });
  return offset;
}

void truncate_file(const fs::path& path, uint64_t size) {
  const auto file = get_native_file_system().open_file(path, OpenMode::read_write_create);
  file->truncate(size);
  file->sync();
}

}  // namespace

std::optional<BlockLogEnd> wait_for_final_log_end(const fs::path& data_directory) try {
  BlockLogEnd end;
  for (const auto& [first_height, path] : list_block_files(data_directory)) {
    // The size of a file that the node has removed meanwhile is the maximum, so none of its blocks is cut off.
    std::error_code error;
    end.file_sizes[first_height] = fs::file_size(path, error);
  }
  end.height = read_highest_block_height(data_directory);
  while (scan_stored_finality(get_native_file_system(), data_directory / "headers").header_height < end.height) {
    if (!has_recent_certificate(data_directory)) return std::nullopt;
    std::this_thread::sleep_for(poll_interval);
  }
  return end;
} catch (const IoError&) {
  return std::nullopt;
}

void wait_for_stored_block(const fs::path& data_directory, Height height) try {
  const auto deadline = std::chrono::steady_clock::now() + block_timeout;
  while (has_recent_certificate(data_directory) && read_highest_block_height(data_directory) < height &&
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
    const auto size = find_removable_suffix(path, [&](const Record& record) {
      return record.offset >= size_min && Reader(record.payload).read<BlockRecordPrefix>().key.height > final_height;
    });
    if (!size) continue;
    truncate_file(changed_paths.emplace_back(path), *size);
    const auto offset_file_size = find_removable_suffix(offset_path, [&](const Record& record) {
      return decode<OffsetRecord>(record.payload).value_or(OffsetRecord()).committed_size > *size;
    });
    if (offset_file_size) truncate_file(changed_paths.emplace_back(offset_path), *offset_file_size);
  }
  return changed_paths;
}

}  // namespace proofledger
